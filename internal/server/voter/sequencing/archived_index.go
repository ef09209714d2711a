package sequencing

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

const (
	// archivedSearchCount reads of the archived index are in flight. At 50 ms each, they end maxQueuedArchivedSearches within the default deadline.
	archivedSearchCount       = 64
	maxQueuedArchivedSearches = 4096
)

var errArchivedSearchQueueFull = problem.Errorf(problem.Overloaded, "%d request ID lookups are waiting for the archive", maxQueuedArchivedSearches)

// deferToArchivedIndex takes a job whose request ID a summary does not rule out.
func (p *lookupPool) deferToArchivedIndex(job lookupJob) {
	job.reportDeferral()
	job.reportDeferral = func() {}
	select {
	case p.archivedSearches <- job:
	default:
		job.complete(dedup.Result{}, errArchivedSearchQueueFull)
	}
}

// serveArchivedSearches has its own workers, so that an outage of the archive delays no lookup of a new request ID.
func (p *lookupPool) serveArchivedSearches(ctx context.Context) {
	var workers errgroup.Group
	workers.SetLimit(archivedSearchCount)
	for {
		select {
		case job := <-p.archivedSearches:
			workers.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
				defer cancel()
				result, err := p.lookUpWithArchive(ctx, job.requestID, nil)
				// A client checks its last append when it reconnects, which an outage of the archive must not prevent.
				isUnread := err != nil && !errors.As(err, new(batchRequiredError))
				if isUnread && job.expectedOffset != nil && p.indexer.index.HasSummaryMatch(job.requestID, *job.expectedOffset) {
					result, err = dedup.Result{IsFound: true, Original: dedup.Original{Offset: *job.expectedOffset}}, nil
				}
				p.routeResult(job, result, err)
				return nil
			})
		case <-ctx.Done():
			_ = workers.Wait() // No worker fails.
			return
		}
	}
}

// lookUpWithArchive is lookUpInIndex that also reads the archived index.
func (p *lookupPool) lookUpWithArchive(ctx context.Context, requestID string, fetched fetchedBatches) (dedup.Result, error) {
	defer p.indexer.requestMaintenanceIfDue()
	return p.indexer.index.LookupWithArchive(ctx, requestID, fetched.getBatch)
}

// SetStart is dedup.Index.SetStart. It does not block.
func (p *Pipeline) SetStart(start event.LogPosition) {
	p.index.SetStart(start)
	p.indexer.requestMaintenanceIfDue()
}

// SetArchivedIndex is dedup.Index.SetArchivedIndex. It does nothing between DiscardIndex and ResumeIndexing.
func (p *Pipeline) SetArchivedIndex(index dedup.ArchivedIndex, logBase event.LogPosition) {
	if !p.indexer.isSuspended.Load() {
		p.index.SetArchivedIndex(index, logBase)
		p.indexer.requestMaintenanceIfDue()
	}
}

// DownloadSummary is dedup.Index.DownloadSummary.
func (p *Pipeline) DownloadSummary(ctx context.Context, store dedup.ObjectReader) (isDownloaded bool, _ error) {
	defer p.indexer.requestMaintenanceIfDue()
	return p.index.DownloadSummary(ctx, store)
}

// ScrubSummaries is dedup.Index.ScrubSummaries.
func (p *Pipeline) ScrubSummaries(waitForTurn func() error) error {
	defer p.indexer.requestMaintenanceIfDue()
	return p.index.ScrubSummaries(waitForTurn)
}

// LacksSummaries returns dedup.Index.LacksSummaries.
func (p *Pipeline) LacksSummaries() bool { return p.index.LacksSummaries() }

// TakeArchivedDamage returns dedup.Index.TakeArchivedDamage.
func (p *Pipeline) TakeArchivedDamage() *dedup.ArchivedDamageError {
	return p.index.TakeArchivedDamage()
}
