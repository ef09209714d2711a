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

// archiveWorkerCount is the number of parallel reads that an archive.Reader permits.
const archiveWorkerCount = 64

// ArchivedLog is implemented by a Log whose oldest events may be in an archive.
type ArchivedLog interface {
	// IsArchived does no I/O.
	IsArchived(offset event.Offset) bool
	// ReadArchivedBatchAt is one attempt of Log.ReadBatchAt.
	ReadArchivedBatchAt(ctx context.Context, offset event.Offset) (event.Batch, error)
}

// archivedError interrupts a lookup that needs an archived batch. The batch is then read by an
// archive worker, outside the index's locks, so that an outage delays no other lookup.
type archivedError struct {
	log    ArchivedLog
	offset event.Offset
}

func (e archivedError) Error() string { return fmt.Sprintf("offset %d is archived", e.offset) }

// lookUpLocally fails with an archivedError if it needs an archived batch that fetched lacks.
func (p *lookupPool) lookUpLocally(ctx context.Context, requestID string, fetched map[event.Offset]event.Batch) (dedup.Result, error) {
	defer p.indexer.requestMaintenanceIfDue()
	return p.indexer.index.Lookup(requestID, func(offset event.Offset) (event.Batch, error) {
		if batch := fetched[offset]; batch != nil {
			return batch, nil
		}
		if log, hasArchive := p.indexer.log.(ArchivedLog); hasArchive && log.IsArchived(offset) {
			return nil, archivedError{log: log, offset: offset}
		}
		ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
		defer cancel()
		return p.indexer.log.ReadBatchAt(ctx, offset)
	})
}

// runJob completes job, or passes it to the archive workers.
func (p *lookupPool) runJob(ctx context.Context, job lookupJob) {
	result, err := p.lookUpLocally(ctx, job.requestID, nil)
	if archived, isArchived := errors.AsType[archivedError](err); isArchived {
		job.reportDeferral()
		if err = p.archiveJobs.addJob(archiveJob{job, archived}); err == nil {
			return
		}
	}
	job.complete(result, err)
}

func (p *lookupPool) serveArchiveJobs(ctx context.Context) {
	for ctx.Err() == nil {
		if job, exists := p.archiveJobs.takeNextJob(); exists {
			p.runArchiveJob(ctx, job)
		} else {
			notify.Wait(ctx, p.archiveJobs.wakeup)
		}
	}
}

// runArchiveJob completes first, and every queued job that needs the same batch.
func (p *lookupPool) runArchiveJob(ctx context.Context, first archiveJob) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	batch, err := first.log.ReadArchivedBatchAt(ctx, first.offset)
	if err != nil {
		first.complete(dedup.Result{}, err)
		return
	}
	jobs := append(p.archiveJobs.takeJobsInRange(batch.FirstOffset(), batch.EndOffset()), first)
	slices.SortFunc(jobs, func(a, b archiveJob) int { return cmp.Compare(a.offset, b.offset) })
	// unconfirmed have a hash collision or a damaged index entry, which only the index can tell apart.
	var unconfirmed []archiveJob
	for stored := range batch.Directory() {
		for ; len(jobs) > 0 && jobs[0].offset <= stored.Offset; jobs = jobs[1:] {
			if string(stored.RequestID) == jobs[0].requestID {
				jobs[0].complete(dedup.Result{IsFound: true, Original: dedup.NewOriginal(stored)}, nil)
			} else {
				unconfirmed = append(unconfirmed, jobs[0])
			}
		}
	}
	for _, job := range append(unconfirmed, jobs...) {
		job.complete(p.lookUpWithArchive(ctx, job.requestID, map[event.Offset]event.Batch{job.offset: batch}))
	}
}

func (p *lookupPool) lookUpWithArchive(ctx context.Context, requestID string, fetched map[event.Offset]event.Batch) (dedup.Result, error) {
	for {
		result, err := p.lookUpLocally(ctx, requestID, fetched)
		archived, isArchived := errors.AsType[archivedError](err)
		if !isArchived {
			return result, err
		}
		if fetched[archived.offset], err = archived.log.ReadArchivedBatchAt(ctx, archived.offset); err != nil {
			return dedup.Result{}, err
		}
	}
}
