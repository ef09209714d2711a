package voter

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

var errInstallRefused = errors.New("the replica no longer accepts pulled batches")

// runCatchUp pulls committed batches from other members whenever the replica asks for that.
func (c *consensus) runCatchUp(ctx context.Context) {
	for {
		summary, err := c.waitUntil(ctx, func(s *raft.Summary) bool { return s.CatchUp != raft.CatchUpNone })
		if err != nil {
			return
		}
		switch err := c.pullBatches(ctx, summary.Commit); {
		case err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, errInstallRefused):
			c.logger.Error("cannot copy committed batches; retrying", "after_index", summary.Commit.Index, "error", err)
			notify.Sleep(ctx, catchUpRetryDelay)
		case c.getSummary().Commit == summary.Commit:
			notify.Sleep(ctx, raft.HeartbeatInterval)
		}
	}
}

func (c *consensus) pullBatches(ctx context.Context, after event.LogPosition) error {
	isPullSuspended := c.tieredLog.isPullSuspended.Load
	if isPullSuspended() {
		return errInstallRefused
	}
	// An empty voter must not begin to pull the whole archive before its checkpoint is planned.
	if after.Index == 0 && !isContinuedByPeers(0, c.listPeerRanges(ctx)) {
		notify.Sleep(ctx, planInterval)
		return errInstallRefused
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_, _ = c.waitUntil(ctx, func(s *raft.Summary) bool { return s.CatchUp == raft.CatchUpNone || isPullSuspended() }) // Either result ends the pull.
	}()
	isUrgent := func() bool { return c.getSummary().CatchUp == raft.CatchUpUrgent }
	retention := retentionWaiter{isRemovalOverdue: c.tieredLog.isRemovalOverdue, getBase: c.tieredLog.Base}
	return c.log.CatchUp(ctx, after, c.getCatchUpTarget, isUrgent, func(batches []event.Batch) error {
		retention.waitForRemoval(ctx)
		if _, err := c.waitUntil(ctx, func(s *raft.Summary) bool { return s.BacklogBytes < catchUpBacklogBytes }); err != nil {
			return err
		}
		isInstalled := false
		if c.applyInput(func(now clock.Instant) { isInstalled = c.replica.InstallCommitted(now, batches) }); !isInstalled {
			return errInstallRefused
		}
		return nil
	})
}
