package intake

import (
	"context"

	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/problem"
)

const (
	// lookupWorkerCount sustains 70,000 lookups/s at a read latency of up to 3.6 ms.
	lookupWorkerCount = 256
	// startupWorkerCount of them run while the index loads its filters. Until then a lookup reads
	// every run, and all workers together would leave that load too little of the disk to finish.
	startupWorkerCount = 4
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
	indexer           *indexer
	jobs, archiveJobs chan lookupJob
}

func newLookupPool(indexer *indexer) *lookupPool {
	return &lookupPool{indexer: indexer, jobs: make(chan lookupJob, maxQueuedLookups), archiveJobs: make(chan lookupJob, maxQueuedArchiveLookups)}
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
	for {
		select {
		case job := <-p.jobs:
			p.runJob(ctx, job)
		case <-ctx.Done():
			return
		}
	}
}
