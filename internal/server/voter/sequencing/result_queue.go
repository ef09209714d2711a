package sequencing

import (
	"sync"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// resultQueue holds the results of resent backlogs until their turn, in the order of each chain. A
// chain's appends are answered in order, so one late lookup would otherwise release thousands of
// replies at once, and their sender would answer with as many appends. It serves the chains round-robin.
type resultQueue struct {
	wakeup notify.Signal

	mutex sync.Mutex
	// byChainID holds each chain's results from its first incomplete one, and ready the earlier ones.
	byChainID map[uint64][]*queuedResult
	ready     chain.FairQueue[*queuedResult]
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
		queued.result, queued.err, queued.isComplete = result, err, true
		q.releaseResultsLocked(chainID)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.byChainID[chainID] = append(q.byChainID[chainID], queued)
}

func (q *resultQueue) releaseResultsLocked(chainID uint64) {
	results := q.byChainID[chainID]
	for ; len(results) > 0 && results[0].isComplete; results = results[1:] {
		q.ready.Add(chainID, results[0])
		q.wakeup.Notify()
	}
	q.byChainID[chainID] = results
	if len(results) == 0 {
		delete(q.byChainID, chainID)
	}
}

// takeResults returns up to resendStepJobs complete results of the next chain.
func (q *resultQueue) takeResults() []*queuedResult {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.ready.TakeElements(resendStepJobs)
}
