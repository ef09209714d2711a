package intake

import (
	"fmt"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/notify"
)

const (
	// maxQueuedArchiveLookups is about the number of small appends that a sequencer holds.
	maxQueuedArchiveLookups = 64 << 10
	// offsetsPerBucket is about the event count of a full batch.
	offsetsPerBucket = 1024
)

var errArchiveQueueFull = fmt.Errorf("%d lookups are waiting for the archive", maxQueuedArchiveLookups)

// archiveJob is a lookup that needs the archived batch with offset.
type archiveJob struct {
	lookupJob
	archivedError
}

// archiveQueue groups jobs into buckets of adjacent offsets, so that one read completes all jobs
// of its batch. Buckets are served round-robin, so that parallel reads fetch different batches.
type archiveQueue struct {
	wakeup notify.Signal

	mutex sync.Mutex
	// bucketNumbers holds the keys of buckets in the order of service. A bucket may be empty.
	buckets       map[event.Offset][]archiveJob
	bucketNumbers []event.Offset
	jobCount      int
}

func (q *archiveQueue) addJob(job archiveJob) error {
	defer q.wakeup.Notify()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.jobCount >= maxQueuedArchiveLookups {
		return errArchiveQueueFull
	}
	if q.buckets == nil {
		q.buckets = map[event.Offset][]archiveJob{}
	}
	number := job.offset / offsetsPerBucket
	jobs, exists := q.buckets[number]
	if !exists {
		q.bucketNumbers = append(q.bucketNumbers, number)
	}
	q.buckets[number] = append(jobs, job)
	q.jobCount++
	return nil
}

// takeNextJob wakes another worker if it returns a job.
func (q *archiveQueue) takeNextJob() (job archiveJob, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.bucketNumbers) > 0 {
		number := q.bucketNumbers[0]
		q.bucketNumbers = q.bucketNumbers[1:]
		if jobs := q.buckets[number]; len(jobs) > 0 {
			job, jobs[0] = jobs[0], archiveJob{}
			q.buckets[number], q.bucketNumbers = jobs[1:], append(q.bucketNumbers, number)
			q.jobCount--
			q.wakeup.Notify()
			return job, true
		}
		delete(q.buckets, number)
	}
	q.buckets, q.bucketNumbers = nil, nil
	return archiveJob{}, false
}

// takeJobsInRange removes the jobs with firstOffset <= offset < endOffset.
func (q *archiveQueue) takeJobsInRange(firstOffset, endOffset event.Offset) (taken []archiveJob) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for number := firstOffset / offsetsPerBucket; number*offsetsPerBucket < endOffset; number++ {
		if jobs, exists := q.buckets[number]; exists {
			q.buckets[number] = slices.DeleteFunc(jobs, func(job archiveJob) bool {
				isInRange := firstOffset <= job.offset && job.offset < endOffset
				if isInRange {
					taken = append(taken, job)
				}
				return isInRange
			})
		}
	}
	q.jobCount -= len(taken)
	return taken
}
