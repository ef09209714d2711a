package intake

import (
	"fmt"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/notify"
)

const (
	// maxQueuedBatchJobs is about the number of small appends that a sequencer holds.
	maxQueuedBatchJobs = 64 << 10
	// offsetsPerBucket is about the event count of a full batch.
	offsetsPerBucket = 1024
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

// batchQueue groups jobs into buckets of adjacent offsets, so that one read completes all jobs of its
// batch. It serves chains round-robin, so that a backlog delays only its sender, and a chain's buckets
// round-robin, so that parallel reads fetch different batches.
type batchQueue struct {
	wakeup notify.Signal

	mutex sync.Mutex
	// buckets has no empty value.
	buckets  map[event.Offset][]batchJob
	jobCount int
	// chainIDs holds the keys of bucketNumbers. Both are in the order of service, and may name
	// buckets whose jobs have been taken. isListed is the set of bucketNumbers' entries.
	chainIDs      []uint64
	bucketNumbers map[uint64][]event.Offset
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
		q.buckets, q.bucketNumbers, q.isListed = map[event.Offset][]batchJob{}, map[uint64][]event.Offset{}, map[chainBucket]bool{}
	}
	number := job.offset / offsetsPerBucket
	q.buckets[number] = append(q.buckets[number], job)
	q.jobCount++
	if key := (chainBucket{job.chainID, number}); !q.isListed[key] {
		if len(q.bucketNumbers[job.chainID]) == 0 {
			q.chainIDs = append(q.chainIDs, job.chainID)
		}
		q.isListed[key], q.bucketNumbers[job.chainID] = true, append(q.bucketNumbers[job.chainID], number)
	}
	return nil
}

// takeNextJob wakes another worker if it returns a job.
func (q *batchQueue) takeNextJob() (job batchJob, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.jobCount > 0 {
		chainID := q.chainIDs[0]
		q.chainIDs = q.chainIDs[1:]
		if job, exists = q.takeJobOfChainLocked(chainID); exists {
			q.chainIDs = append(q.chainIDs, chainID)
			q.wakeup.Notify()
			return job, true
		}
	}
	q.buckets, q.chainIDs, q.bucketNumbers, q.isListed = nil, nil, nil, nil
	return batchJob{}, false
}

func (q *batchQueue) takeJobOfChainLocked(chainID uint64) (job batchJob, exists bool) {
	numbers := q.bucketNumbers[chainID]
	for i, number := range numbers {
		jobs := q.buckets[number]
		if index := findLowestJob(jobs, chainID); index >= 0 {
			job, q.bucketNumbers[chainID] = jobs[index], append(numbers[i+1:], number)
			q.shrinkBucketLocked(number, slices.Delete(jobs, index, index+1))
			return job, true
		}
		delete(q.isListed, chainBucket{chainID, number})
	}
	delete(q.bucketNumbers, chainID)
	return batchJob{}, false
}

// findLowestJob returns the index of chainID's job with the lowest offset, or -1.
func findLowestJob(jobs []batchJob, chainID uint64) int {
	lowest := -1
	for i := range jobs {
		if jobs[i].chainID == chainID && (lowest < 0 || jobs[i].offset < jobs[lowest].offset) {
			lowest = i
		}
	}
	return lowest
}

// takeLaterJobs removes the jobs of offset's bucket from offset on.
func (q *batchQueue) takeLaterJobs(offset event.Offset) []batchJob {
	return q.takeJobsInRange(offset, (offset/offsetsPerBucket+1)*offsetsPerBucket)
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
