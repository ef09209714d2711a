package sequencing

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

var errLookupQueueFull = problem.Errorf(problem.Overloaded, "%d request ID lookups are waiting for the disk", maxQueuedLookups)

type lookupJob struct {
	requestID string
	// chainID names the sender, or is 0.
	chainID uint64
	// reportDeferral precedes complete if the lookup needs a batch of the log. Neither may block.
	reportDeferral func()
	complete       func(dedup.Result, error)
	// reportUnreadableHit, unless nil, is called between those two if the batch is archived and its read fails or is late.
	reportUnreadableHit func()
	// expectedOffset, unless nil, lets a hit at that offset complete the job without a read of the archive.
	expectedOffset *event.Offset
}

// lookupPool runs the lookups that may read the disk or the log.
type lookupPool struct {
	indexer *indexer
	jobs    chan lookupJob
	// takeSlot admits one worker to jobs. Each job would otherwise wake a worker of its own.
	takeSlot chan struct{}
	resends  *resendQueue
	results  *resultQueue
	// The queues are separate, so that an outage of the archive delays no local read, and pacing
	// delays no read from memory, which answers the resends after a failover.
	recentJobs, localJobs, archiveJobs batchQueue
	archivedSearches                   chan lookupJob
}

func newLookupPool(indexer *indexer) *lookupPool {
	return &lookupPool{
		indexer: indexer, jobs: make(chan lookupJob, maxQueuedLookups), takeSlot: make(chan struct{}, 1), resends: newResendQueue(), results: newResultQueue(),
		recentJobs: batchQueue{wakeup: notify.NewSignal()}, localJobs: batchQueue{wakeup: notify.NewSignal()}, archiveJobs: batchQueue{wakeup: notify.NewSignal()},
		archivedSearches: make(chan lookupJob, maxQueuedArchivedSearches),
	}
}

// getDiskWorkerCount bounds the searches, and the local reads, of resent backlogs. A read of the disk holds
// one of the runtime's threads until that is handed over, and each step of a commit waits behind the ready workers.
func getDiskWorkerCount() int { return min(4*runtime.GOMAXPROCS(0), batchWorkerCount) }

// addJob never blocks. Unless it fails or the Pipeline stops, a worker calls job.complete.
func (p *lookupPool) addJob(job lookupJob) error {
	if p.resends.deferJob(job) {
		return nil
	}
	select {
	case p.jobs <- job:
		return nil
	default:
		return errLookupQueueFull
	}
}

// serveResends searches the index for resent backlogs, as the scheduler allows.
func (p *lookupPool) serveResends(ctx context.Context) {
	var workers errgroup.Group
	workers.SetLimit(getDiskWorkerCount())
	for ctx.Err() == nil {
		if jobs := p.resends.takeJobs(); len(jobs) == 0 {
			notify.Wait(ctx, p.resends.wakeup)
		} else if p.indexer.scheduler.WaitForBudget(ctx, background.Step{Class: background.ClassResendSearch, ByteCount: len(jobs) * searchBytes}) == nil {
			for index := range jobs {
				p.results.interceptResult(&jobs[index])
			}
			workers.Go(func() error {
				for _, job := range jobs {
					p.runJob(job)
				}
				return nil
			})
		}
	}
	_ = workers.Wait() // No worker fails.
}

// serveResults passes the results of serveResends to the sequencer, as the scheduler allows.
func (p *lookupPool) serveResults(ctx context.Context) {
	for ctx.Err() == nil {
		if results := p.results.takeResults(); len(results) == 0 {
			notify.Wait(ctx, p.results.wakeup)
		} else if p.indexer.scheduler.WaitForBudget(ctx, background.Step{Class: background.ClassResendReply, ByteCount: len(results) * searchBytes}) == nil {
			for _, queued := range results {
				queued.deliver(queued.result, queued.err)
			}
		}
	}
}

// serveJobs starts the reads of a group of jobs together, and then waits for the disk about once.
func (p *lookupPool) serveJobs(ctx context.Context) {
	for jobs := p.takeJobs(ctx, nil); len(jobs) > 0; jobs = p.takeJobs(ctx, jobs[:0]) {
		for _, job := range jobs[1:] {
			p.indexer.index.StartReads(job.requestID)
		}
		for _, job := range jobs {
			// The job's chain may have been recognized since addJob.
			if !p.resends.deferJob(job) {
				p.runJob(job)
			}
		}
		clear(jobs)
	}
}

// takeJobs waits for a job, and appends it and those behind it to jobs. It appends none once ctx has ended.
func (p *lookupPool) takeJobs(ctx context.Context, jobs []lookupJob) []lookupJob {
	p.takeSlot <- struct{}{}
	defer func() { <-p.takeSlot }()
	select {
	case job := <-p.jobs:
		jobs = append(jobs, job)
	case <-ctx.Done():
		return jobs
	}
	for len(p.jobs) > 0 && len(jobs) < lookupGroupSize && !p.indexer.index.IsLoadingFilters() {
		jobs = append(jobs, <-p.jobs)
	}
	return jobs
}
