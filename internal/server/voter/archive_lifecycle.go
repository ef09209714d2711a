package voter

import (
	"context"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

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
