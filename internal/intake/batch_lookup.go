package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/service"
)

// batchWorkerCount serve each batchQueue. It is the number of parallel reads that an archive.Reader permits.
const batchWorkerCount = 64

// ArchivedLog is implemented by a Log whose oldest events may be in an archive.
type ArchivedLog interface {
	// IsArchived does no I/O.
	IsArchived(offset event.Offset) bool
	// ReadArchivedBatchAt is one attempt of Log.ReadBatchAt.
	ReadArchivedBatchAt(ctx context.Context, offset event.Offset) (event.Batch, error)
}

// batchRequiredError interrupts a lookup that needs a batch. The batch is then read by a batch
// worker, outside the index's locks, so that a slow read delays no lookup of a new request ID.
type batchRequiredError struct{ offset event.Offset }

func (e batchRequiredError) Error() string {
	return fmt.Sprintf("the batch with offset %d has not been read", e.offset)
}

// lookUpInIndex fails with a batchRequiredError if it needs a batch that is neither cached nor in fetched.
func (p *lookupPool) lookUpInIndex(requestID string, fetched map[event.Offset]event.Batch) (dedup.Result, error) {
	defer p.indexer.requestMaintenanceIfDue()
	return p.indexer.index.Lookup(requestID, func(offset event.Offset) (event.Batch, error) {
		if batch := fetched[offset]; batch != nil {
			return batch, nil
		}
		return nil, batchRequiredError{offset}
	})
}

// findArchive returns nil unless offset is archived.
func (p *lookupPool) findArchive(offset event.Offset) ArchivedLog {
	if log, hasArchive := p.indexer.log.(ArchivedLog); hasArchive && log.IsArchived(offset) {
		return log
	}
	return nil
}

func (p *lookupPool) readBatch(ctx context.Context, offset event.Offset) (batch event.Batch, err error) {
	if archive := p.findArchive(offset); archive != nil {
		batch, err = archive.ReadArchivedBatchAt(ctx, offset)
	} else {
		batch, err = p.indexer.log.ReadBatchAt(ctx, offset)
	}
	if err != nil {
		return nil, fmt.Errorf("read the log at offset %d: %w", offset, err)
	}
	return batch, nil
}

// runJob completes job, or passes it to the batch workers.
func (p *lookupPool) runJob(job lookupJob) {
	result, err := p.lookUpInIndex(job.requestID, nil)
	if required, isRequired := errors.AsType[batchRequiredError](err); isRequired {
		queue := &p.localJobs
		if p.findArchive(required.offset) != nil {
			queue = &p.archiveJobs
		}
		job.reportDeferral()
		if err = queue.addJob(batchJob{job, required.offset}); err == nil {
			return
		}
	}
	job.complete(result, err)
}

func (p *lookupPool) serveBatchJobs(ctx context.Context, queue *batchQueue) {
	for ctx.Err() == nil {
		if job, exists := queue.takeNextJob(); exists {
			p.runBatchJob(ctx, queue, job)
		} else {
			notify.Wait(ctx, queue.wakeup)
		}
	}
}

// runBatchJob completes first, and every job in queue that needs the same batch.
func (p *lookupPool) runBatchJob(ctx context.Context, queue *batchQueue, first batchJob) {
	if original, exists := p.indexer.index.FindCached(first.requestID, first.offset); exists {
		first.complete(dedup.Result{IsFound: true, Original: original}, nil)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	batch, err := p.readBatch(ctx, first.offset)
	if err != nil {
		first.complete(dedup.Result{}, err)
		return
	}
	jobs := append(queue.takeJobsInRange(batch.FirstOffset(), batch.EndOffset()), first)
	p.indexer.index.OfferBatch(batch)
	for _, job := range confirmJobs(batch, jobs) {
		job.complete(p.lookUpWithReads(ctx, job.requestID, map[event.Offset]event.Batch{job.offset: batch}))
	}
}

// confirmJobs completes the jobs whose request ID is in batch, with one pass over its directory.
// The others have a hash collision or a damaged index entry, which only the index can tell apart.
func confirmJobs(batch event.Batch, jobs []batchJob) (unconfirmed []batchJob) {
	slices.SortFunc(jobs, func(a, b batchJob) int { return cmp.Compare(a.offset, b.offset) })
	for stored := range batch.Directory() {
		for ; len(jobs) > 0 && jobs[0].offset <= stored.Offset; jobs = jobs[1:] {
			if string(stored.RequestID) == jobs[0].requestID {
				jobs[0].complete(dedup.Result{IsFound: true, Original: dedup.NewOriginal(stored)}, nil)
			} else {
				unconfirmed = append(unconfirmed, jobs[0])
			}
		}
		if len(jobs) == 0 {
			break
		}
	}
	return append(unconfirmed, jobs...)
}

func (p *lookupPool) lookUpWithReads(ctx context.Context, requestID string, fetched map[event.Offset]event.Batch) (dedup.Result, error) {
	for {
		result, err := p.lookUpInIndex(requestID, fetched)
		required, isRequired := errors.AsType[batchRequiredError](err)
		if !isRequired {
			return result, err
		}
		if fetched[required.offset], err = p.readBatch(ctx, required.offset); err != nil {
			return dedup.Result{}, err
		}
	}
}
