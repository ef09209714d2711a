package sequencing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

func TestOneBatchConfirmsAllJobsInItsRange(t *testing.T) {
	const appendCount = 2*offsetsPerBucket + 100
	appends := make([]event.Append, appendCount)
	for i := range appends {
		appends[i], _ = event.NewAppend(fmt.Sprint(i), "", event.Event{Data: []byte("x")})
	}
	batch, queue := event.BuildBatch(event.LogPosition{}, 1, 0, 0, appends), batchQueue{wakeup: notify.NewSignal()}
	completedCount := 0
	addJob := func(requestID string, offset event.Offset) {
		complete := func(result dedup.Result, err error) {
			if completedCount++; err != nil || !result.IsFound || fmt.Sprint(result.Original.Offset) != requestID {
				t.Errorf("the lookup of %s returned %+v, %v", requestID, result, err)
			}
		}
		if err := queue.addJob(batchJob{lookupJob{requestID: requestID, complete: complete}, offset}); err != nil {
			t.Fatal(err)
		}
	}
	for offset := range event.Offset(appendCount) {
		addJob(fmt.Sprint(appendCount-1-offset), appendCount-1-offset)
	}
	addJob("collision", 7)
	addJob("next batch", appendCount)
	unconfirmed := confirmJobs(batch, queue.takeJobsInRange(batch.FirstOffset(), batch.EndOffset()))
	if completedCount != appendCount || len(unconfirmed) != 1 || unconfirmed[0].requestID != "collision" {
		t.Errorf("%d jobs are complete and %d unconfirmed, expected %d and the collision", completedCount, len(unconfirmed), appendCount)
	}
	if jobs := queue.takeNextBucket(); len(jobs) != 1 || jobs[0].requestID != "next batch" {
		t.Errorf("the remaining jobs are %v, expected that of the next batch", jobs)
	}
	if queue.takeNextBucket() != nil || queue.buckets != nil {
		t.Error("an empty queue returned a job or retains its buckets")
	}
}

func TestBatchQueueAlternatesBetweenChainsAndBucketsAndIsBounded(t *testing.T) {
	queue := batchQueue{wakeup: notify.NewSignal()}
	for offset := range event.Offset(maxQueuedBatchJobs + 1) {
		job := batchJob{offset: offset}
		if offset == maxQueuedBatchJobs-1 {
			job.chainID = 1
		}
		if err := queue.addJob(job); (err != nil) != (offset == maxQueuedBatchJobs) {
			t.Fatalf("adding job %d returned %v", offset, err)
		}
	}
	var offsets []event.Offset
	jobCount := 0
	for jobs := queue.takeNextBucket(); jobs != nil; jobs = queue.takeNextBucket() {
		offsets, jobCount = append(offsets, jobs[0].offset), jobCount+len(jobs)
	}
	if expected := []event.Offset{0, maxQueuedBatchJobs - offsetsPerBucket, offsetsPerBucket, 2 * offsetsPerBucket}; jobCount != maxQueuedBatchJobs || !slices.Equal(offsets[:4], expected) {
		t.Errorf("%d jobs are in buckets that start at %v, expected %d and %v", jobCount, offsets[:4], maxQueuedBatchJobs, expected)
	}
}
