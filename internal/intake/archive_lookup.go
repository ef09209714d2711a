package intake

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// Lookups that wait for the archive total at most half of a sequencer's MaxInflightLookups.
	archiveWorkerCount      = 64
	maxQueuedArchiveLookups = 448
	// archiveQueueTimeout lets a burst of archived IDs wait for a working archive. It is also the
	// longest that a hung archive occupies a worker of the lookupPool.
	archiveQueueTimeout = 50 * time.Millisecond
)

var errArchiveQueueFull = fmt.Errorf("%d lookups are waiting for the archive", maxQueuedArchiveLookups)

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
	if _, isArchived := errors.AsType[archivedError](err); !isArchived {
		job.complete(result, err)
		return
	}
	select {
	case p.archiveJobs <- job:
	case <-time.After(archiveQueueTimeout):
		job.complete(dedup.Result{}, errArchiveQueueFull)
	}
}

func (p *lookupPool) serveArchiveJobs(ctx context.Context) {
	for {
		select {
		case job := <-p.archiveJobs:
			job.complete(p.lookUpWithArchive(ctx, job.requestID))
		case <-ctx.Done():
			return
		}
	}
}

func (p *lookupPool) lookUpWithArchive(ctx context.Context, requestID string) (dedup.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	for fetched := map[event.Offset]event.Batch{}; ; {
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
