package feed

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// errSourcesFailed marks the errors after which a catch-up continues with a new pass.
var errSourcesFailed = errors.New("no source is available")

// CatchUp copies the committed batches that follow after from other members, and passes them to
// install in order. It needs no leader, and does not publish the batches.
//
// after must be committed. A former leader's log may end with batches that never committed;
// a copy that started above them would leave them in place.
//
// getTarget returns a log position that the cluster committed, and only batches whose checksum chain leads to it are
// installed. The copy is paced unless isUrgent returns true. isUrgent is called concurrently.
//
// CatchUp returns nil on reaching the target, and waits while no source supplies the batches. Its
// errors are install's, ctx's and feedplan.ErrHistoryMismatch. Only one call may run at a time.
func (l *Log) CatchUp(ctx context.Context, after event.LogPosition, getTarget func() event.LogPosition, isUrgent func() bool, install func([]event.Batch) error) error {
	defer l.catchUpProgress.Store(nil)
	c := &catchUp{log: l, getTarget: getTarget, isUrgent: isUrgent, install: install, logPosition: after, startTime: time.Now(), startOffset: after.EndOffset}
	var retryDelay time.Duration
	for ctx.Err() == nil {
		previousBytes := c.copiedBytes
		isDone, err := c.runPass(ctx)
		if c.copiedBytes > previousBytes {
			retryDelay = 0
		}
		switch {
		case errors.Is(err, errSourcesFailed):
			l.config.Logger.Debug("catch-up is waiting", "error", err)
			retryDelay = retryBackoff.GetDelay(retryDelay)
			notify.Sleep(ctx, retryDelay)
		case isDone || err != nil:
			l.logHistoryMismatch(err)
			return err
		}
	}
	return ctx.Err()
}

// GetCatchUpProgress returns nil unless CatchUp is copying. The result is immutable.
func (l *Log) GetCatchUpProgress() *service.CatchUpProgress { return l.catchUpProgress.Load() }

type catchUp struct {
	log       *Log
	getTarget func() event.LogPosition
	isUrgent  func() bool
	install   func([]event.Batch) error
	// logPosition is the last installed batch, and target the end of the current pass.
	logPosition, target event.LogPosition
	// anchor is at or after target. Requests do not call getTarget, which may wait for an install.
	anchor atomic.Pointer[event.LogPosition]

	startTime                      time.Time
	startOffset, startTargetOffset event.Offset
	copiedBytes                    int64
	leaderBytes                    atomic.Int64
	// sourceEndOffset is from the latest reply.
	sourceEndOffset atomic.Uint64
	isStarved       atomic.Bool
}

// runPass copies through the present target.
func (c *catchUp) runPass(ctx context.Context) (isDone bool, err error) {
	if c.target = c.getTarget(); c.target.Index <= c.logPosition.Index {
		return true, feedplan.CheckLogPositions(c.target, c.logPosition)
	}
	c.anchor.Store(new(c.target))
	if c.copiedBytes == 0 {
		c.startTime, c.startTargetOffset = time.Now(), c.target.EndOffset
	}
	c.publishProgress()
	passStartTime, previousBytes := time.Now(), c.copiedBytes
	if err := streamBatches(ctx, feedplan.NewReassembler(c.logPosition, c.target.Index, coldBatchBytes), c.fetchQuery, c.installBatches); err != nil {
		return false, err
	}
	return time.Since(passStartTime) < finalPassDuration || c.copiedBytes-previousBytes <= feedplan.ChunkBytes, nil
}

func (c *catchUp) getPriority() feedplan.Priority {
	switch {
	case c.isUrgent():
		return feedplan.PriorityUrgent
	case c.isStarved.Load():
		return feedplan.PriorityStarved
	default:
		return feedplan.PriorityCatchUp
	}
}

func (c *catchUp) fetchQuery(ctx context.Context, query feedplan.Query) ([]event.Batch, error) {
	result, err := c.log.fetcher.fetchChunk(ctx, fetchRequest{Query: query, priority: c.getPriority(), anchor: *c.anchor.Load()})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errSourcesFailed, err)
	}
	if result.source.IsLeader {
		c.leaderBytes.Add(int64(feedplan.CountBytes(result.batches)))
	}
	c.sourceEndOffset.Store(uint64(result.logPosition.EndOffset))
	return result.batches, nil
}

func (c *catchUp) installBatches(batches []event.Batch) error {
	logPosition, byteCount := feedplan.GetLastLogPosition(batches), feedplan.CountBytes(batches)
	if err := c.install(batches); err != nil {
		return err
	}
	// A pass can take hours, and sources have a recent anchor in memory.
	if anchor := c.getTarget(); anchor.Index >= c.target.Index {
		c.anchor.Store(&anchor)
	}
	c.logPosition = logPosition
	c.copiedBytes += int64(byteCount)
	c.publishProgress()
	return nil
}

func (c *catchUp) publishProgress() {
	progress := &service.CatchUpProgress{
		EndOffset:       c.logPosition.EndOffset,
		TargetEndOffset: max(c.target.EndOffset, event.Offset(c.sourceEndOffset.Load())),
		CopiedBytes:     c.copiedBytes,
		BytesFromLeader: c.leaderBytes.Load(),
	}
	if gainedEvents := float64(c.logPosition.EndOffset - c.startOffset); gainedEvents > 0 {
		growth := float64(progress.TargetEndOffset) - float64(c.startTargetOffset)
		c.isStarved.Store(gainedEvents < minGainFactor*growth)
		// While the log grows faster than the copy, the estimate covers the present backlog only.
		if growth < gainedEvents {
			gainedEvents -= growth
		}
		elapsedSeconds := time.Since(c.startTime).Seconds()
		progress.BytesPerSecond = float64(c.copiedBytes) / elapsedSeconds
		progress.RemainingSeconds = elapsedSeconds * float64(progress.TargetEndOffset-c.logPosition.EndOffset) / gainedEvents
	}
	c.log.catchUpProgress.Store(progress)
}
