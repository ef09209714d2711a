package sequencing

import (
	"sync"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// resendQueue holds the lookups of chains that resend a backlog, until their turn to search the
// index. It serves the chains round-robin.
type resendQueue struct {
	wakeup notify.Signal

	mutex        sync.Mutex
	resendCounts map[uint64]int
	jobs         chain.FairQueue[lookupJob]
}

func newResendQueue() *resendQueue {
	return &resendQueue{wakeup: notify.NewSignal(), resendCounts: map[uint64]int{}}
}

// recordSearch records whether a search for an append of chainID found an old one.
func (q *resendQueue) recordSearch(chainID uint64, isOld bool) {
	if chainID == 0 {
		return // The appends without a chain have many senders.
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.resendCounts) >= maxTrackedChains {
		clear(q.resendCounts)
	}
	if isOld {
		q.resendCounts[chainID]++
	} else {
		delete(q.resendCounts, chainID)
	}
}

// deferJob takes job and reports its deferral, if its chain resends a backlog and the queue has room.
func (q *resendQueue) deferJob(job lookupJob) (isTaken bool) {
	if job.chainID == 0 {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.resendCounts[job.chainID] < minResendCount || q.jobs.GetCount() >= maxQueuedBatchJobs {
		return false
	}
	job.reportDeferral()
	job.reportDeferral = func() {}
	q.jobs.Add(job.chainID, job)
	q.wakeup.Notify()
	return true
}

// takeJobs returns up to resendStepJobs of the next chain.
func (q *resendQueue) takeJobs() []lookupJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.jobs.TakeElements(resendStepJobs)
}
