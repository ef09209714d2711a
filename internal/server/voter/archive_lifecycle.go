package voter

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

var errCheckingArchive = errors.New("this voter has no data, and is checking that the archive holds no earlier log")

// holdBootstrap keeps a voter without data from forming a cluster until releaseBootstrap has checked
// the archive. It can join an existing cluster meanwhile. The replica has had no input yet.
func (t *tieredLog) holdBootstrap(image raft.DiskImage) {
	if t.archiver != nil && !image.State.IsEstablished && image.RestoredFrom.IsZero() {
		t.bootstrapWaitReason.Store(&errCheckingArchive)
		t.consensus.replica.HoldBootstrap(clock.Now(), true)
	}
}

func (t *tieredLog) releaseBootstrap(ctx context.Context) {
	c := t.consensus
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The listing of a large archive takes minutes, and a voter that has joined a cluster does not need it.
	go func() {
		defer cancel()
		_, _ = c.waitUntil(ctx, func(s *raft.Summary) bool { return s.Phase != raft.PhaseBootstrapping }) // It fails only when ctx ends.
	}()
	for isRunning := t.bootstrapWaitReason.Load() != nil; isRunning; isRunning = notify.Sleep(ctx, newClusterCheckInterval) {
		err := t.archiver.CheckNewCluster(ctx)
		if err == nil {
			t.bootstrapWaitReason.Store(nil)
			c.applyInput(func(now clock.Instant) { c.replica.HoldBootstrap(now, false) })
			return
		}
		// A replaced voter normally joins its cluster before the second check.
		if t.bootstrapWaitReason.Swap(&err) != &errCheckingArchive && ctx.Err() == nil {
			t.logWaitReasonOnce.Do(func() { c.logger.Warn("waiting for a cluster", "cause", err) })
		}
	}
}

// hasSuccessor reports whether another voter leads and has committed in its term, and so knows of every
// commit that this one does. When all voters stop, the last leader has none.
func (c *consensus) hasSuccessor(s *raft.Summary) bool {
	return s.Leader != raft.NoVoter && s.Leader != c.self && s.Commit.Term == s.Term
}

// waitForSuccessor spares a leader that has just transferred the final upload.
func (t *tieredLog) waitForSuccessor(ctx context.Context) {
	if c := t.consensus; t.archiver != nil {
		ctx, cancel := context.WithTimeout(ctx, successorCommitTimeout)
		defer cancel()
		_, _ = c.waitUntil(ctx, func(s *raft.Summary) bool { return s.Leader == raft.NoVoter || s.Leader == c.self || c.hasSuccessor(s) }) // uploadBeforeExit checks again.
	}
}

// uploadBeforeExit completes the archive, unless the cluster continues without this voter. The
// voter no longer acknowledges appends.
func (t *tieredLog) uploadBeforeExit() {
	c := t.consensus
	summary := c.getSummary()
	if t.archiver == nil || c.hasSuccessor(&summary) || t.GetClusterID().IsZero() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), finalUploadTimeout)
	defer cancel()
	// No context interrupts a write to a hung mount.
	result := make(chan error, 1)
	go func() { result <- t.archiver.UploadRemainder(ctx, summary.Commit) }()
	var err error
	select {
	case err = <-result:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		c.logger.Warn("stopping with events that the archive may lack; keep the data directory", "end_offset", summary.Commit.EndOffset, "error", err)
	}
}
