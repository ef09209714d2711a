package intake

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/notify"
)

func TestOneBatchConfirmsAllJobsInItsRange(t *testing.T) {
	const appendCount = 2*offsetsPerBucket + 100
	appends := make([]event.Append, appendCount)
	for i := range appends {
		appends[i], _ = event.NewAppend(fmt.Sprint(i), "", event.Event{Data: []byte("x")})
	}
	batch, queue := event.BuildBatch(event.Tip{}, 1, 0, 0, appends), batchQueue{wakeup: notify.NewSignal()}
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
	if job, _ := queue.takeNextJob(); job.requestID != "next batch" {
		t.Errorf("the remaining job is %q, expected that of the next batch", job.requestID)
	}
	if _, exists := queue.takeNextJob(); exists || queue.buckets != nil {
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
	for job, exists := queue.takeNextJob(); exists; job, exists = queue.takeNextJob() {
		offsets = append(offsets, job.offset)
	}
	if expected := []event.Offset{0, maxQueuedBatchJobs - 1, offsetsPerBucket, 2 * offsetsPerBucket}; len(offsets) != maxQueuedBatchJobs || !slices.Equal(offsets[:4], expected) {
		t.Errorf("%d jobs start with offsets %v, expected %d that start with %v", len(offsets), offsets[:4], maxQueuedBatchJobs, expected)
	}
}
