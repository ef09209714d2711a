package sequencing

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// indexer keeps the index current. Inserting and maintenance run on separate goroutines, so a
// stalled flush delays no insert until the memory tables are full.
type indexer struct {
	index     *dedup.Index
	log       Log
	scheduler *background.Scheduler
	logger    *slog.Logger

	maintenanceDue  notify.Signal
	maintenanceDone notify.Signal
	isInsertBlocked atomic.Bool
	// isSuspended keeps a discarded index from being rebuilt.
	isSuspended atomic.Bool
	// wasCurrent is true if the index has been current since it was opened or found damaged, and since the log caught up.
	wasCurrent atomic.Bool
	// firstStepDone is closed after the first step of maintenance, which loads the filters.
	firstStepDone chan struct{}
	// progress is notified after inserts.
	progress notify.Broadcast
	// cancelRead interrupts followLog's wait for a batch that an emptied index no longer expects.
	cancelRead atomic.Pointer[context.CancelFunc]
	// nextReadBytes belongs to followLog.
	nextReadBytes int
}

func newIndexer(index *dedup.Index, log Log, scheduler *background.Scheduler, logger *slog.Logger) *indexer {
	return &indexer{
		index: index, log: log, scheduler: scheduler, logger: logger, nextReadBytes: readBytes,
		maintenanceDue: notify.NewSignal(), maintenanceDone: notify.NewSignal(), firstStepDone: make(chan struct{}),
	}
}

func (x *indexer) requestMaintenanceIfDue() {
	if x.index.IsMaintenanceDue() {
		x.maintenanceDue.Notify()
	}
}

func (x *indexer) followLog(ctx context.Context) {
	for ctx.Err() == nil {
		readCtx, cancel := context.WithCancel(ctx)
		x.cancelRead.Store(&cancel)
		for readCtx.Err() == nil {
			x.insertNextBatches(readCtx)
		}
		cancel()
	}
}

func (x *indexer) insertNextBatches(ctx context.Context) {
	from := x.index.GetNextIndex()
	if x.isSuspended.Load() {
		notify.Sleep(ctx, readRetryDelay)
		return
	}
	isCold, startTime := x.log.IsCold(x.index.LogPosition().EndOffset), time.Now()
	batches, err := x.log.ReadBatches(ctx, from, x.nextReadBytes)
	if x.nextReadBytes = adaptReadBytes(x.nextReadBytes, time.Since(startTime)); !isCold || err != nil {
		x.nextReadBytes = readBytes
	}
	if err != nil && ctx.Err() == nil {
		x.logger.Warn("cannot read the log for the request ID index; retrying", "batch_index", from, "error", err)
		notify.Sleep(ctx, readRetryDelay)
	}
	for _, batch := range batches {
		for x.index.Insert(batch) != nil && ctx.Err() == nil {
			x.isInsertBlocked.Store(true)
			x.progress.Notify()
			x.maintenanceDue.Notify()
			notify.Wait(ctx, x.maintenanceDone)
		}
		x.isInsertBlocked.Store(false)
	}
	x.progress.Notify()
	x.requestMaintenanceIfDue()
}

// adaptReadBytes returns the size of the cold read after one of byteCount that took duration. With reads of readBytes,
// the latency of an archive could keep a rebuild slower than the log, whose local segments do not wait for it on a small disk.
func adaptReadBytes(byteCount int, duration time.Duration) int {
	switch {
	case duration > 2*maxGrowingReadDuration:
		return max(byteCount/2, readBytes)
	case duration >= minGrowingReadDuration && duration <= maxGrowingReadDuration:
		return min(byteCount*2, maxColdReadBytes)
	}
	return byteCount
}

func (x *indexer) maintainIndex(ctx context.Context) {
	finishFirstStep := sync.OnceFunc(func() { close(x.firstStepDone) })
	for ctx.Err() == nil {
		backlog, err := x.index.Maintain()
		finishFirstStep()
		x.maintenanceDone.Notify()
		switch {
		case errors.Is(err, dedup.ErrDamaged):
			x.wasCurrent.Store(false)
			if !x.isSuspended.Load() {
				x.logger.Warn("rebuilding the request ID index from the log", "error", err)
			}
			if cancel := x.cancelRead.Load(); cancel != nil {
				(*cancel)()
			}
		case err != nil:
			x.logger.Warn("cannot write the request ID index; retrying", "error", err)
			notify.Sleep(ctx, maintenanceRetryDelay)
		case backlog > 0:
			x.waitForNextStep(ctx, backlog)
		default:
			notify.Wait(ctx, x.maintenanceDue)
		}
	}
}

// waitForNextStep does not wait while inserts are blocked, because appends then wait for the flush.
func (x *indexer) waitForNextStep(ctx context.Context, backlog int) {
	step := background.Step{Class: background.ClassIndexWrite, ByteCount: dedup.StepBytes}
	if backlog > 1 {
		step.RequiredRate = math.Ldexp(backlogRate, min(backlog-2, maxRateDoublings))
	}
	if !x.isInsertBlocked.Load() {
		_ = x.scheduler.WaitForBudget(ctx, step) // It fails only when ctx ends.
	}
}
