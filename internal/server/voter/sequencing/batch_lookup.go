package sequencing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// ArchivedLog is implemented by a Log whose oldest events may be in an archive.
type ArchivedLog interface {
	// IsArchived does no I/O.
	IsArchived(offset event.Offset) bool
}

// batchRequiredError interrupts a lookup that needs a batch. The batch is then read by a batch
// worker, outside the index's locks, so that a slow read delays no lookup of a new request ID.
type batchRequiredError struct{ offset event.Offset }

func (e batchRequiredError) Error() string {
	return fmt.Sprintf("the batch with offset %d has not been read", e.offset)
}

// fetchedBatches has the batches that a lookup has required so far, by the offsets that it named.
type fetchedBatches map[event.Offset]event.Batch

func (f fetchedBatches) getBatch(offset event.Offset) (event.Batch, error) {
	if batch := f[offset]; batch != nil {
		return batch, nil
	}
	return nil, batchRequiredError{offset}
}

// lookUpInIndex fails with a batchRequiredError if it needs a batch that is neither cached nor in fetched.
func (p *lookupPool) lookUpInIndex(requestID string, fetched fetchedBatches) (dedup.Result, error) {
	defer p.indexer.requestMaintenanceIfDue()
	return p.indexer.index.Lookup(requestID, fetched.getBatch)
}

func (p *lookupPool) isArchived(offset event.Offset) bool {
	log, hasArchive := p.indexer.log.(ArchivedLog)
	return hasArchive && log.IsArchived(offset)
}

func (p *lookupPool) readBatches(ctx context.Context, from, end event.Offset) (batches []event.Batch, release func(), err error) {
	if batches, release, err = p.indexer.log.ReadForLookup(ctx, from, end); err != nil {
		return nil, nil, fmt.Errorf("read the log at offset %d: %w", from, err)
	}
	return batches, release, nil
}

func (p *lookupPool) runJob(job lookupJob) {
	if result, err := p.lookUpInIndex(job.requestID, nil); errors.Is(err, dedup.ErrArchiveRequired) {
		p.deferToArchivedIndex(job)
	} else {
		p.routeResult(job, result, err)
	}
}

// routeResult completes job with the result of its search, or passes it to the batch workers.
func (p *lookupPool) routeResult(job lookupJob, result dedup.Result, err error) {
	required, isRequired := errors.AsType[batchRequiredError](err)
	log := p.indexer.log
	isOld := isRequired && log.IsCold(required.offset) || result.IsFound && log.IsCold(result.Original.Offset)
	p.resends.recordSearch(job.chainID, isOld)
	if isRequired {
		queue := &p.recentJobs
		isArchived := p.isArchived(required.offset)
		if isArchived && job.expectedOffset != nil && *job.expectedOffset == required.offset {
			job.complete(dedup.Result{IsFound: true, Original: dedup.Original{Offset: required.offset}}, nil)
			return
		}
		job.reportDeferral()
		if isArchived {
			queue = &p.archiveJobs
			job.watchArchiveRead()
		} else if isOld {
			queue = &p.localJobs
		}
		if err = queue.addJob(batchJob{job, required.offset}); err == nil {
			return
		}
	}
	job.complete(result, err)
}

// watchArchiveRead calls reportUnreadableHit, unless that is nil, before a failure of the job, or after archiveReadTimeout.
func (j *lookupJob) watchArchiveRead() {
	report := j.reportUnreadableHit
	if report == nil {
		return
	}
	var once sync.Once
	complete := j.complete
	timer := time.AfterFunc(archiveReadTimeout, func() { once.Do(report) })
	j.complete = func(result dedup.Result, err error) {
		timer.Stop()
		// Do also waits for a report of the timer, so that none follows complete.
		once.Do(func() {
			if err != nil {
				report()
			}
		})
		complete(result, err)
	}
}

// serveBatchJobs starts the reads of queue one after another, so that a new job of another chain waits for only one turn.
func (p *lookupPool) serveBatchJobs(ctx context.Context, queue *batchQueue) {
	var workers errgroup.Group
	if queue == &p.localJobs {
		workers.SetLimit(getDiskWorkerCount())
	} else {
		workers.SetLimit(batchWorkerCount)
	}
	scheduler, step, isPaced := p.indexer.scheduler, background.Step{Class: background.ClassResendRead, ByteCount: minReadBytes}, queue != &p.recentJobs
	for ctx.Err() == nil {
		jobs := queue.takeNextBucket()
		if jobs == nil {
			notify.Wait(ctx, queue.wakeup)
		} else if jobs = slices.DeleteFunc(jobs, p.completeFromCache); len(jobs) > 0 && (!isPaced || scheduler.WaitForBudget(ctx, step) == nil) {
			workers.Go(func() error {
				if batchBytes := p.runBatchJobs(ctx, queue, jobs); isPaced {
					scheduler.CorrectCharge(step, max(batchBytes, minReadBytes))
				}
				return nil
			})
		}
	}
	_ = workers.Wait() // No worker fails.
}

func (p *lookupPool) completeFromCache(job batchJob) bool {
	original, isCached := p.indexer.index.FindCached(job.requestID, job.offset)
	if isCached {
		job.complete(dedup.Result{IsFound: true, Original: original}, nil)
	}
	return isCached
}

// runBatchJobs completes jobs, and those of queue that need the same batches. After maxStepBytes it
// returns the rest to queue.
func (p *lookupPool) runBatchJobs(ctx context.Context, queue *batchQueue, jobs []batchJob) (batchBytes int) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	var readErr error
	for slices.SortFunc(jobs, compareOffsets); len(jobs) > 0 && batchBytes < maxStepBytes; {
		batches, release, err := p.readBatches(ctx, jobs[0].offset, jobs[len(jobs)-1].offset+1)
		if readErr = err; readErr != nil {
			break
		}
		jobs = append(jobs, queue.takeJobsInRange(batches[0].FirstOffset(), feedplan.GetLastLogPosition(batches).EndOffset)...)
		jobs, batchBytes = p.completeJobs(ctx, batches, jobs), batchBytes+feedplan.CountBytes(batches)
		release()
	}
	for _, job := range jobs {
		err := readErr
		if err == nil {
			err = queue.addJob(job)
		}
		if err != nil {
			job.complete(dedup.Result{}, err)
		}
	}
	return batchBytes
}

// completeJobs returns, ordered by offset, the jobs that follow batches. No job precedes them.
func (p *lookupPool) completeJobs(ctx context.Context, batches []event.Batch, jobs []batchJob) []batchJob {
	slices.SortFunc(jobs, compareOffsets)
	for _, batch := range batches {
		jobCount := sort.Search(len(jobs), func(i int) bool { return jobs[i].offset >= batch.EndOffset() })
		if jobCount == 0 {
			continue
		}
		p.indexer.index.OfferBatch(batch)
		for _, job := range confirmJobs(batch, slices.DeleteFunc(jobs[:jobCount], p.completeFromCache)) {
			job.complete(p.lookUpWithReads(ctx, job.requestID, map[event.Offset]event.Batch{job.offset: batch}))
		}
		jobs = jobs[jobCount:]
	}
	return jobs
}

func compareOffsets(a, b batchJob) int { return cmp.Compare(a.offset, b.offset) }

// confirmJobs completes the jobs whose request ID is in batch, with one pass over its payloads.
// The others have a hash collision or a damaged index entry, which only the index can tell apart.
func confirmJobs(batch event.Batch, jobs []batchJob) (unconfirmed []batchJob) {
	if len(jobs) == 0 {
		return nil
	}
	slices.SortFunc(jobs, compareOffsets)
	err := dedup.VisitPayloads(batch, func(stored event.DirectoryEntry, payload []byte) {
		for ; len(jobs) > 0 && jobs[0].offset <= stored.Offset; jobs = jobs[1:] {
			if string(stored.RequestID) == jobs[0].requestID {
				jobs[0].complete(dedup.Result{IsFound: true, Original: dedup.NewOriginal(stored, payload)}, nil)
			} else {
				unconfirmed = append(unconfirmed, jobs[0])
			}
		}
	})
	if err != nil {
		for _, job := range jobs {
			job.complete(dedup.Result{}, err)
		}
		return unconfirmed
	}
	return append(unconfirmed, jobs...)
}

func (p *lookupPool) lookUpWithReads(ctx context.Context, requestID string, fetched map[event.Offset]event.Batch) (dedup.Result, error) {
	for {
		result, err := p.lookUpWithArchive(ctx, requestID, fetched)
		required, isRequired := errors.AsType[batchRequiredError](err)
		if !isRequired {
			return result, err
		}
		batches, _, err := p.readBatches(ctx, required.offset, required.offset+1)
		if err != nil {
			return dedup.Result{}, err
		}
		fetched[required.offset] = batches[0]
	}
}
