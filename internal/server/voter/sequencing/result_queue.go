package sequencing

import (
	"sync"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// resultQueue holds the results of resent backlogs until their turn, in the order of each chain. A
// chain's appends are answered in order, so one late lookup would otherwise release thousands of
// replies at once, and their sender would answer with as many appends. It serves the chains round-robin.
type resultQueue struct {
	wakeup notify.Signal

	mutex sync.Mutex
	// byChainID has no empty value. readyChainIDs holds the keys whose first result is complete.
	byChainID     map[uint64][]*queuedResult
	readyChainIDs []uint64
}

type queuedResult struct {
	deliver    func(dedup.Result, error)
	result     dedup.Result
	err        error
	isComplete bool
}

func newResultQueue() *resultQueue {
	return &resultQueue{wakeup: notify.NewSignal(), byChainID: map[uint64][]*queuedResult{}}
}

// interceptResult makes job.complete pass its result to the queue.
func (q *resultQueue) interceptResult(job *lookupJob) {
	queued, chainID := &queuedResult{deliver: job.complete}, job.chainID
	job.complete = func(result dedup.Result, err error) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if queued.result, queued.err, queued.isComplete = result, err, true; q.byChainID[chainID][0] == queued {
			q.readyChainIDs = append(q.readyChainIDs, chainID)
			q.wakeup.Notify()
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.byChainID[chainID] = append(q.byChainID[chainID], queued)
}

// takeResults returns up to resendStepJobs complete results of the next chain.
func (q *resultQueue) takeResults() (taken []*queuedResult) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.readyChainIDs) == 0 {
		return nil
	}
	chainID := q.readyChainIDs[0]
	results, count := q.byChainID[chainID], 0
	for count < min(len(results), resendStepJobs) && results[count].isComplete {
		count++
	}
	if q.readyChainIDs, q.byChainID[chainID] = q.readyChainIDs[1:], results[count:]; count == len(results) {
		delete(q.byChainID, chainID)
	} else if results[count].isComplete {
		q.readyChainIDs = append(q.readyChainIDs, chainID)
	}
	return results[:count]
}
