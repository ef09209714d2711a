package voter

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

var errSuccessionIncomplete = problem.Errorf(problem.NoQuorum, "this cluster confirms no write, because the command that formed it ended before it had superseded "+
	"its parent; repeat `quorlog cluster create` or `quorlog cluster fork` with the voters' release")

// findSuccessors precedes the voter's first input, so that a cluster that was superseded while it was down confirms no write.
func (t *tieredLog) findSuccessors(ctx context.Context) {
	if clusterID := t.GetClusterID(); !clusterID.IsZero() {
		t.successors.WaitForFirstListing(ctx, clusterID, func() bool { return t.host.IsServedByOtherVoters(ctx, clusterID) })
	}
}

// getAppendRefusal returns nil also if only the leader can tell, which then decides in checkClientWrite.
func (t *tieredLog) getAppendRefusal() error {
	if err := t.checkClientWrite(); !errors.Is(err, problem.NotLeader) {
		return err
	}
	return nil
}

// checkClientWrite implements sequencing.Config.GetAppendRefusal.
func (t *tieredLog) checkClientWrite() error {
	if err := t.successors.GetAppendRefusal(); err != nil {
		return err
	}
	_, err := t.checkSuccession()
	return err
}

// checkSuccession fails with errSuccessionIncomplete and this cluster's lineage while it has yet to supersede its parent, and with
// sequencer.ErrNotLeader while this voter cannot tell. It takes no lock of the consensus, because appends call it.
func (t *tieredLog) checkSuccession() (archive.Lineage, error) {
	if t.archiver == nil || t.isSuccessionComplete.Load() {
		return archive.Lineage{}, nil
	}
	c := t.consensus
	// Only the state of a leader that has applied a batch of its term is certain to have the lineage.
	isLeader, hasForkLineage, term := c.pipeline.IsLeader(), c.forker.hasCommittedLineage(), c.log.LogPosition().Term
	clusterID := t.host.Identity.ClusterID()
	entry, applied := c.state.GetWithPosition(archive.LineageKey)
	lineage, _ := archive.DecodeLineage(entry.Value) // A cluster that v0.3.0 restored has none.
	switch _, hasParent := clusterID.GetRestoreOffset(); {
	case clusterID.IsZero() || !hasForkLineage:
		return lineage, sequencer.ErrNotLeader
	case !hasParent || lineage.ClusterID == clusterID:
	case !isLeader || applied.Term < term:
		return lineage, sequencer.ErrNotLeader
	case lineage.AwaitsSuccession(applied.EndOffset):
		return lineage, errSuccessionIncomplete
	}
	t.isSuccessionComplete.Store(true)
	return lineage, nil
}

// completeSuccession returns nil once this cluster confirms writes. Without needsProof it also does if that is left to another leader.
func (t *tieredLog) completeSuccession(ctx context.Context, acceptsLoss, needsProof bool) error {
	for deadline := time.Now().Add(successionLeaderTimeout); ; {
		lineage, err := t.checkSuccession()
		leadership := t.GetLeadership()
		switch {
		case err == nil:
			return nil
		case !errors.Is(err, problem.NotLeader):
			if err := t.archiver.CompleteSuccession(ctx, lineage, acceptsLoss); err != nil {
				return problem.Convert(err, problem.InvalidRequest)
			}
			return nil
		case leadership.HasQuorum && leadership.Leader != t.host.Config.Name, time.Now().After(deadline), !notify.Sleep(ctx, forkPollInterval):
			if needsProof {
				return problem.Errorf(problem.Lagging, "this voter does not lead the new cluster; repeat the command")
			}
			return nil
		}
	}
}

// submitControlRecord refuses a client's write of the replicated state, and a trim, wherever an append is refused. The cluster's own records pass,
// because it still uploads its log and replaces voters, and so do those that only advance the log's time for a read.
func (c *consensus) submitControlRecord(record event.ControlRecord) error {
	isOwn := strings.HasPrefix(record.Key, logstate.ArchivePrefix) || strings.HasPrefix(record.Key, logstate.VoterPrefix) || logstate.IsTimeAdvance(record.StateWrite)
	if (!isOwn || record.Key == logstate.TrimKey) && c.pipeline.IsLeader() {
		if err := c.tieredLog.checkClientWrite(); err != nil {
			return err
		}
	}
	return c.pipeline.SubmitControlRecord(record)
}

// addSuccessionStatus explains why this cluster refuses writes.
func (t *tieredLog) addSuccessionStatus(status *service.Status) {
	if err := t.getAppendRefusal(); err != nil {
		status.Warnings = append(status.Warnings, problem.Convert(err, problem.Superseded).Detail)
	}
}

// overrideSuccessor executes `quorlog cluster resume`.
func (t *tieredLog) overrideSuccessor(ctx context.Context, successorText string) error {
	successorID, err := event.ParseClusterID(successorText)
	if err != nil {
		return problem.Errorf(problem.InvalidRequest, "--superseded-by: %v", err)
	}
	return t.successors.OverrideSuccessor(ctx, successorID)
}
