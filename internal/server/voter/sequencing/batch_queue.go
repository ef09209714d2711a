package sequencing

import (
	"fmt"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

var errBatchQueueFull = fmt.Errorf("%d lookups are waiting to read the log", maxQueuedBatchJobs)

// batchJob is a lookup that needs the batch with offset.
type batchJob struct {
	lookupJob
	offset event.Offset
}

type chainBucket struct {
	chainID      uint64
	bucketNumber event.Offset
}

// batchQueue groups jobs into buckets of adjacent offsets, so that one read completes all jobs of a
// bucket. It serves chains round-robin, so that a backlog delays only its sender, and a chain's buckets
// oldest first, because its appends are answered in order, and would otherwise be released in bursts.
type batchQueue struct {
	wakeup notify.Signal

	mutex sync.Mutex
	// buckets has no empty value.
	buckets  map[event.Offset][]batchJob
	jobCount int
	// bucketNumbers may name buckets whose jobs have been taken. isListed is the set of its entries.
	bucketNumbers chain.FairQueue[event.Offset]
	isListed      map[chainBucket]bool
}

func (q *batchQueue) addJob(job batchJob) error {
	defer q.wakeup.Notify()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.jobCount >= maxQueuedBatchJobs {
		return errBatchQueueFull
	}
	if q.buckets == nil {
		q.buckets, q.isListed = map[event.Offset][]batchJob{}, map[chainBucket]bool{}
	}
	number := job.offset / offsetsPerBucket
	q.buckets[number] = append(q.buckets[number], job)
	q.jobCount++
	if key := (chainBucket{job.chainID, number}); !q.isListed[key] {
		q.isListed[key] = true
		q.bucketNumbers.Add(job.chainID, number)
	}
	return nil
}

// takeNextBucket removes all jobs of the next chain's oldest bucket. It returns nil if the queue is empty.
func (q *batchQueue) takeNextBucket() (taken []batchJob) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for taken == nil && q.bucketNumbers.GetCount() > 0 {
		q.bucketNumbers.TakeTurn(func(chainID uint64, number event.Offset) bool {
			delete(q.isListed, chainBucket{chainID, number})
			if jobs := q.buckets[number]; slices.ContainsFunc(jobs, func(job batchJob) bool { return job.chainID == chainID }) {
				taken = jobs
				q.shrinkBucketLocked(number, nil)
			}
			return taken == nil
		})
	}
	if taken == nil {
		q.buckets, q.isListed = nil, nil
	}
	return taken
}

// takeJobsInRange removes the jobs with firstOffset <= offset < endOffset.
func (q *batchQueue) takeJobsInRange(firstOffset, endOffset event.Offset) (taken []batchJob) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for number := firstOffset / offsetsPerBucket; number*offsetsPerBucket < endOffset; number++ {
		q.shrinkBucketLocked(number, slices.DeleteFunc(q.buckets[number], func(job batchJob) bool {
			isInRange := firstOffset <= job.offset && job.offset < endOffset
			if isInRange {
				taken = append(taken, job)
			}
			return isInRange
		}))
	}
	return taken
}

func (q *batchQueue) shrinkBucketLocked(number event.Offset, remaining []batchJob) {
	if q.jobCount -= len(q.buckets[number]) - len(remaining); len(remaining) == 0 {
		delete(q.buckets, number)
	} else {
		q.buckets[number] = remaining
	}
}
