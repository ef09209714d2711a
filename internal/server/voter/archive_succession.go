package voter

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// findSuccessors precedes the voter's first input, so that a cluster that was superseded while it was down acknowledges no append.
func (t *tieredLog) findSuccessors(ctx context.Context) {
	if clusterID := t.GetClusterID(); t.archiver != nil && !clusterID.IsZero() {
		t.archiver.GetSuccessors().FindSuccessors(ctx, clusterID)
	}
}

// getAppendRefusal implements sequencing.Config.GetAppendRefusal.
func (t *tieredLog) getAppendRefusal() error {
	if t.archiver == nil {
		return nil
	}
	return t.archiver.GetSuccessors().GetAppendRefusal()
}

// overrideSuccessor executes `quorlog cluster resume`.
func (t *tieredLog) overrideSuccessor(ctx context.Context, successorText string) error {
	successorID, err := event.ParseClusterID(successorText)
	switch {
	case err != nil:
		return problem.Errorf(problem.InvalidRequest, "--superseded-by: %v", err)
	case t.archiver == nil:
		return problem.Errorf(problem.InvalidRequest, "this voter has no --archive, so no cluster supersedes its own")
	}
	return t.archiver.GetSuccessors().OverrideSuccessor(ctx, successorID)
}
