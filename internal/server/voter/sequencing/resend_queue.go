package sequencing

import (
	"sync"

	"github.com/quorlog/quorlog/internal/base/notify"
)

// resendQueue holds the lookups of chains that resend a backlog, until their turn to search the
// index. It serves the chains round-robin.
type resendQueue struct {
	wakeup notify.Signal

	mutex        sync.Mutex
	resendCounts map[uint64]int
	// chainIDs holds the keys of jobs in the order of service. jobs has no empty value.
	chainIDs []uint64
	jobs     map[uint64][]lookupJob
	jobCount int
}

func newResendQueue() *resendQueue {
	return &resendQueue{wakeup: notify.NewSignal(), resendCounts: map[uint64]int{}, jobs: map[uint64][]lookupJob{}}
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
	if q.resendCounts[job.chainID] < minResendCount || q.jobCount >= maxQueuedBatchJobs {
		return false
	}
	job.reportDeferral()
	job.reportDeferral = func() {}
	if len(q.jobs[job.chainID]) == 0 {
		q.chainIDs = append(q.chainIDs, job.chainID)
	}
	q.jobs[job.chainID], q.jobCount = append(q.jobs[job.chainID], job), q.jobCount+1
	q.wakeup.Notify()
	return true
}

// takeJobs returns up to resendStepJobs of the next chain.
func (q *resendQueue) takeJobs() (taken []lookupJob) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.jobCount == 0 {
		return nil
	}
	chainID := q.chainIDs[0]
	jobs := q.jobs[chainID]
	taken = jobs[:min(len(jobs), resendStepJobs)]
	if q.chainIDs, q.jobCount = q.chainIDs[1:], q.jobCount-len(taken); len(taken) == len(jobs) {
		delete(q.jobs, chainID)
	} else {
		q.chainIDs, q.jobs[chainID] = append(q.chainIDs, chainID), jobs[len(taken):]
	}
	return taken
}
