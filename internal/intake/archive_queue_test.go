package intake

import (
	"context"
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/notify"
)

// countingArchive holds one batch.
type countingArchive struct {
	batch     event.Batch
	readCount int
}

func (*countingArchive) IsArchived(event.Offset) bool { return true }

func (a *countingArchive) ReadArchivedBatchAt(context.Context, event.Offset) (event.Batch, error) {
	a.readCount++
	return a.batch, nil
}

func TestOneArchiveReadCompletesAllLookupsOfItsBatch(t *testing.T) {
	const appendCount = 3 * offsetsPerBucket
	appends := make([]event.Append, appendCount)
	for i := range appends {
		appends[i], _ = event.NewAppend(fmt.Sprint(i), "", event.Event{Data: []byte("x")})
	}
	archive, pool := &countingArchive{batch: event.BuildBatch(event.Tip{}, 1, 0, 0, appends)}, newLookupPool(nil)
	completedCount := 0
	for i := range event.Offset(appendCount) {
		offset := i * 7 % appendCount
		complete := func(result dedup.Result, err error) {
			if completedCount++; err != nil || !result.IsFound || result.Original.Offset != offset {
				t.Errorf("the lookup of offset %d returned %+v, %v", offset, result, err)
			}
		}
		if err := pool.archiveJobs.addJob(archiveJob{lookupJob{requestID: fmt.Sprint(offset), complete: complete}, archivedError{archive, offset}}); err != nil {
			t.Fatal(err)
		}
	}
	for job, exists := pool.archiveJobs.takeNextJob(); exists; job, exists = pool.archiveJobs.takeNextJob() {
		pool.runArchiveJob(t.Context(), job)
	}
	if archive.readCount != 1 || completedCount != appendCount || pool.archiveJobs.jobCount != 0 {
		t.Errorf("%d reads completed %d lookups and left %d, expected 1, %d and 0", archive.readCount, completedCount, pool.archiveJobs.jobCount, appendCount)
	}
}

func TestArchiveQueueAlternatesBetweenBucketsAndIsBounded(t *testing.T) {
	queue := archiveQueue{wakeup: notify.NewSignal()}
	for offset := range event.Offset(maxQueuedArchiveLookups + 1) {
		if err := queue.addJob(archiveJob{archivedError: archivedError{offset: offset}}); (err != nil) != (offset == maxQueuedArchiveLookups) {
			t.Fatalf("adding job %d returned %v", offset, err)
		}
	}
	for number := range event.Offset(3) {
		if job, _ := queue.takeNextJob(); job.offset != number*offsetsPerBucket {
			t.Errorf("job %d has offset %d, expected %d", number, job.offset, number*offsetsPerBucket)
		}
	}
}
