package intake

import (
	"context"

	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/notify"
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
	// chainID names the sender, or is 0.
	chainID uint64
	// reportDeferral precedes complete if the lookup needs a batch of the log. Neither may block.
	reportDeferral func()
	complete       func(dedup.Result, error)
}

// lookupPool runs the lookups that may read the disk or the log.
type lookupPool struct {
	indexer *indexer
	jobs    chan lookupJob
	// The queues are separate, so that an outage of the archive delays no local read.
	localJobs, archiveJobs batchQueue
}

func newLookupPool(indexer *indexer) *lookupPool {
	return &lookupPool{
		indexer: indexer, jobs: make(chan lookupJob, maxQueuedLookups),
		localJobs: batchQueue{wakeup: notify.NewSignal()}, archiveJobs: batchQueue{wakeup: notify.NewSignal()},
	}
}

// addJob never blocks. Unless it fails or the Pipeline stops, a worker calls job.complete.
func (p *lookupPool) addJob(job lookupJob) error {
	select {
	case p.jobs <- job:
		return nil
	default:
		return errLookupQueueFull
	}
}

func (p *lookupPool) serveJobs(ctx context.Context) {
	for {
		select {
		case job := <-p.jobs:
			p.runJob(job)
		case <-ctx.Done():
			return
		}
	}
}
