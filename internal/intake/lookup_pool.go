package intake

import (
	"context"

	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// lookupWorkerCount sustains 70,000 lookups/s at a read latency of up to 3.6 ms.
	lookupWorkerCount = 256
	// maxQueuedLookups exceeds what one sequencer and FindRequest submit, so the queue fills
	// only when reads hang through several terms.
	maxQueuedLookups = 4096
)

var errLookupQueueFull = problem.Errorf(problem.Overloaded, "%d request ID lookups are waiting for the disk", maxQueuedLookups)

type lookupJob struct {
	requestID string
	// complete must not block.
	complete func(dedup.Result, error)
}

// lookupPool runs the lookups that may read the disk or the log.
type lookupPool struct {
	indexer *indexer
	jobs    chan lookupJob
}

func newLookupPool(indexer *indexer) *lookupPool {
	return &lookupPool{indexer: indexer, jobs: make(chan lookupJob, maxQueuedLookups)}
}

// addJob never blocks. Unless it fails or the Pipeline stops, a worker calls complete.
func (p *lookupPool) addJob(requestID string, complete func(dedup.Result, error)) error {
	select {
	case p.jobs <- lookupJob{requestID: requestID, complete: complete}:
		return nil
	default:
		return errLookupQueueFull
	}
}

func (p *lookupPool) serveJobs(ctx context.Context) {
	readBatch := func(offset event.Offset) (event.Batch, error) {
		readCtx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
		defer cancel()
		return p.indexer.log.ReadBatchAt(readCtx, offset)
	}
	for {
		select {
		case job := <-p.jobs:
			job.complete(p.indexer.index.Lookup(job.requestID, readBatch))
			p.indexer.requestMaintenanceIfDue()
		case <-ctx.Done():
			return
		}
	}
}
