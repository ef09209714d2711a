package raft

import "github.com/quorlog/quorlog/internal/base/event"

// CatchUp says whether the driver should pull committed batches for Replica.InstallCommitted.
type CatchUp uint8

// The catch-up modes.
const (
	CatchUpNone CatchUp = iota
	// CatchUpPaced must not disturb the commit path.
	CatchUpPaced
	// CatchUpUrgent runs at full speed, because commits wait for it.
	CatchUpUrgent
)

// Summary is the state that the driver acts on after each input.
type Summary struct {
	Phase Phase
	Term  event.Term
	// Leader may be this voter, or NoVoter.
	Leader      VoterID
	IsCandidate bool
	// Generation is the highest that this voter knows of its slot.
	Generation Generation
	// IsInert is true for a learner that is not at its slot's address.
	IsInert bool
	Commit  event.LogPosition
	// StoredIndex ends the prefix that is both committed and durable here.
	StoredIndex  event.Index
	BacklogBytes int64
	CatchUp      CatchUp
	// IsCommitStalled is true while Leader hears a majority, but none has been able to commit for CommitStallTimeout.
	IsCommitStalled bool
	// IsLinkCongested is true while the leader uses forwarders.
	IsLinkCongested bool

	// IsServing is true once this voter leads and has committed its term's first batch. The
	// fields below are zero otherwise.
	IsServing      bool
	ConfirmedRound ReadRound
	IsTransferring bool
	// IsBacklogged asks the driver to propose nothing until the local disk has caught up.
	IsBacklogged       bool
	IsStorageExhausted bool
	// IsReserveExhausted asks the driver to propose only what can free space.
	IsReserveExhausted bool
}

// GetSummary returns the current Summary.
func (r *Replica) GetSummary() Summary {
	summary := Summary{
		Phase: r.phase, Term: r.state.Term, Leader: r.following.leader, Generation: r.announced.GetGeneration(), IsInert: r.isInert(),
		IsCandidate: r.election.isCandidate || r.election.isPreVoting,
		Commit:      r.log.getCommit(), StoredIndex: min(r.log.commitIndex, r.log.durableIndex),
		BacklogBytes: r.getBacklogBytes(), CatchUp: r.getCatchUp(), IsCommitStalled: r.isCommitStalled(), IsLinkCongested: r.isLinkCongested(),
	}
	if r.isLearner() {
		summary.Phase = PhaseLearning
	}
	if l := r.leading; l != nil {
		summary.Leader = r.config.Self
		if summary.IsServing = r.log.commitIndex >= l.firstIndex; summary.IsServing {
			summary.ConfirmedRound, summary.IsTransferring = l.confirmedRound, l.transfer.isActive
			summary.IsBacklogged, summary.IsStorageExhausted = r.isBacklogged(), r.isStorageExhausted(FlagStorageFull, r.health.IsStorageFull)
			summary.IsReserveExhausted = summary.IsStorageExhausted && r.isStorageExhausted(FlagReserveLow, r.health.IsReserveLow)
		}
	}
	return summary
}

// IsBootstrapping is a cheap test for PhaseBootstrapping.
func (r *Replica) IsBootstrapping() bool { return r.phase == PhaseBootstrapping }

// GetClusterID returns the cluster ID, or zero while it is provisional.
func (r *Replica) GetClusterID() event.ClusterID {
	if !r.state.IsEstablished {
		return event.ClusterID{}
	}
	return r.state.ClusterID
}

// GetVerifiedNonce returns the nonce of this voter's incarnation, or 0 unless it is verified. A copy of its directory is verified only with another.
func (r *Replica) GetVerifiedNonce() Nonce {
	if r.phase != PhaseVerified {
		return 0
	}
	return r.state.Vector[r.config.Self].Nonce
}
