package voter

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/memory/ballast"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/state/cursor"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/state/setting"
)

// statusReporter explains a voter's state to operators, and takes their attestations.
type statusReporter struct {
	host      *member.Host
	consensus *consensus
	storage   *storage
	directory *directoryIdentity
}

func (r *statusReporter) getStatus() service.Status {
	c := r.consensus
	status, leadership := r.host.GetBaseStatus(), c.getLeadership()
	status.SetLeadership(leadership)
	status.EndOffset, status.WaitingFor, status.CatchUp = leadership.Commit.EndOffset, []string{}, c.log.GetCatchUpProgress()
	r.addReplicaStatus(&status)
	status.Warnings = append(status.Warnings, r.directory.listWarnings(r.host.Config, c.isVerified())...)
	c.tieredLog.addArchiveStatus(&status)
	c.creation.addStatus(&status)
	if status.Settings = setting.ListLocal(c.state); status.State == service.StateLeader {
		status.Warnings = append(status.Warnings, listZoneWarnings(c.listVoterZones(), c.listLeaderZones())...)
	}
	status.CommitLatency = metrics.SummarizeDurations(c.listCommitDurations())
	// A rolling restart continues once this voter is ready, and may then make it the leader. Without
	// filters it would read the disk several times for each append, and page faults would stall its commits.
	isWarmingUp := c.pipeline.IsLoadingFilters() || c.pipeline.IsRebuildingIndex() || c.pipeline.LacksSummaries() || ballast.IsPrefaultingPeak()
	status.IsReady = status.IsReady && status.HasQuorum && leadership.Commit.Index > 0 && status.State != service.StateRecovering && !isWarmingUp
	if isWarmingUp {
		status.Warnings = append(status.Warnings, service.WarmUpWarning)
	}
	damageWarnings := r.listDamageWarnings()
	status.Warnings, status.IsDamaged = append(status.Warnings, damageWarnings...), len(damageWarnings) > 0
	status.Warnings = append(status.Warnings, listIndexMemoryWarnings(c.pipeline.GetIndexReadCost(), c.memoryLimitBytes)...)
	status.Warnings = append(status.Warnings, c.wallClocks.listWarnings(leadership.Commit.Timestamp)...)
	r.storage.addDiskStatus(&status, r.host.Config.DataDirectory)
	c.forker.addStatus(&status)
	return status
}

func (r *statusReporter) listDamageWarnings() (warnings []string) {
	if damage := r.storage.store.ListDamage(); len(damage) > 0 {
		warnings = append(warnings, fmt.Sprintf("%d ranges of stored batches %s, first %s; they are repaired once a member that has them is reachable", len(damage), service.DamageWarningPart, damage[0]))
	}
	if failures := r.storage.store.Log().ListOpenFailures(); len(failures) > 0 {
		warnings = append(warnings, fmt.Sprintf("%d segments %s and cannot be opened or repaired, first: %v; stop this voter and repair its file system, or replace its disk", len(failures), service.DamageWarningPart, failures[0]))
	}
	warnings = append(warnings, r.consensus.state.ListDamageWarnings()...)
	if err := r.consensus.log.CheckDivergence(); err != nil {
		warnings = append(warnings, problem.Convert(err, problem.Lagging).Detail)
	}
	return warnings
}

func (r *statusReporter) addCursorStatus(status *service.Status) {
	state := r.consensus.state
	status.Cursors = cursor.SelectForStatus(cursor.DescribeEntries(state.List(logstate.CursorPrefix)))
	_ = cursor.LimitPartitionLags(context.Background(), status.Cursors, state) // The replica never fails.
	status.Warnings = slices.Concat(status.Warnings, state.ListCursorWarnings(), state.ListVersionWarnings())
}

func (c *consensus) listCommitDurations() []time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.commitTimer.ListRecentDurations(clock.Now())
}

func (c *consensus) isRecoveringLocked() bool {
	return c.node.Summary.Phase != raft.PhaseVerified || c.node.Summary.CatchUp != raft.CatchUpNone
}

func (r *statusReporter) addReplicaStatus(status *service.Status) {
	c := r.consensus
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch summary := &c.node.Summary; {
	case c.isRecoveringLocked():
		status.State = service.StateRecovering
	case summary.IsServing:
		status.State = service.StateLeader
	case summary.IsCandidate || summary.Leader == c.self:
		status.State = service.StateCandidate
	default:
		status.State = service.StateReplica
	}
	c.addWaitReasonLocked(status)
	c.addCommitBlockersLocked(status)
	c.addSlowVotersLocked(status)
	status.Assignments, status.Learners = c.listAssignments(), c.mesh.listLearnersLocked()
	status.Voters = status.Assignments.ListEndpoints()
}
