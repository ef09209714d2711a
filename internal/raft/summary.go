package raft

import "github.com/quorlog/quorlog/internal/event"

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
	Commit      event.Tip
	// StoredIndex ends the prefix that is both committed and durable here.
	StoredIndex  event.Index
	BacklogBytes int64
	CatchUp      CatchUp

	// IsServing is true once this voter leads and has committed its term's first batch. The
	// fields below are zero otherwise.
	IsServing      bool
	ConfirmedRound ReadRound
	IsTransferring bool
	// IsBacklogged asks the driver to propose nothing until the local disk has caught up.
	IsBacklogged       bool
	IsStorageExhausted bool
}

// GetSummary returns the current Summary.
func (r *Replica) GetSummary() Summary {
	summary := Summary{
		Phase: r.phase, Term: r.state.Term, Leader: r.following.leader,
		IsCandidate: r.election.isCandidate || r.election.isPreVoting,
		Commit:      r.log.getCommit(), StoredIndex: min(r.log.commitIndex, r.log.durableIndex),
		BacklogBytes: r.getBacklogBytes(), CatchUp: r.getCatchUp(),
	}
	if l := r.leading; l != nil {
		summary.Leader = r.config.Self
		if summary.IsServing = r.log.commitIndex >= l.firstIndex; summary.IsServing {
			summary.ConfirmedRound, summary.IsTransferring = l.confirmedRound, l.transfer.isActive
			summary.IsBacklogged, summary.IsStorageExhausted = r.isBacklogged(), r.isStorageExhausted()
		}
	}
	return summary
}

// GetClusterID returns the cluster ID, or zero while it is provisional.
func (r *Replica) GetClusterID() event.ClusterID {
	if !r.state.IsEstablished {
		return event.ClusterID{}
	}
	return r.state.ClusterID
}

// GetAddress returns the address of a voter's highest known incarnation, or "" if none is known.
func (r *Replica) GetAddress(id VoterID) string { return r.state.Vector[id].Address }

// Obstacle is what keeps a voter from taking part in a working cluster.
type Obstacle uint8

// The obstacles.
const (
	ObstacleNone Obstacle = iota
	// ObstacleFounders means that a new cluster waits for all of its voters.
	ObstacleFounders
	// ObstacleNoEstablishedPeer means that this voter lost its state and no peer knows the cluster.
	ObstacleNoEstablishedPeer
	// ObstacleUnprovenDisk can be removed by the missing voters or by AttestIntact.
	ObstacleUnprovenDisk
	// ObstacleLostDisk can be removed only by the missing voters.
	ObstacleLostDisk
	// ObstacleTakeover can be removed by a verified majority or by AttestTakeover.
	ObstacleTakeover
	// ObstacleLostMajority means that committed batches may be gone for good.
	ObstacleLostMajority
	// ObstacleNoMajority means that too few verified voters are reachable to elect a leader.
	ObstacleNoMajority
	// ObstacleRetired means that another machine has this voter's name.
	ObstacleRetired
	// ObstacleFounderLogs means that the voters of a new cluster were not all restored to the same batch.
	ObstacleFounderLogs
)

// Diagnose returns the current obstacle and the voters whose absence causes it.
func (r *Replica) Diagnose() (obstacle Obstacle, missing []VoterID) {
	isMissing := func(id VoterID) bool {
		return !r.isInContact(id) || r.phase == PhaseAsking && r.recovery.asked[id].nonce == 0
	}
	isVoting := func(id VoterID) bool { return r.isInContact(id) && r.contacts[id].flags.Has(FlagTrusted) }
	switch {
	case r.phase == PhaseRetired:
		return ObstacleRetired, nil
	case r.phase == PhaseBootstrapping:
		obstacle, isMissing = ObstacleFounders, func(id VoterID) bool { return r.bootstrap.founders[id].Nonce == 0 }
		if r.state.HasLostData {
			obstacle = ObstacleNoEstablishedPeer
		} else if hasOtherLog := func(id VoterID) bool { return r.bootstrap.hasOtherLog[id] }; r.countPeers(hasOtherLog) > 0 {
			obstacle, isMissing = ObstacleFounderLogs, hasOtherLog
		}
	case r.phase == PhaseAsking && r.hasLostMajority(&r.recovery.asked):
		obstacle = ObstacleLostMajority
	case r.isUnattestedTakeover():
		obstacle = ObstacleTakeover
	case r.phase == PhaseAsking || r.lacksRestoreSource():
		if obstacle = ObstacleUnprovenDisk; r.state.HasLostData {
			obstacle = ObstacleLostDisk
		}
	case r.leading == nil && r.following.leader == NoVoter && !r.isMajorityWithSelf(isVoting):
		obstacle, isMissing = ObstacleNoMajority, func(id VoterID) bool { return !isVoting(id) }
	default:
		return ObstacleNone, nil
	}
	for _, id := range r.peerIDs {
		if isMissing(id) {
			missing = append(missing, id)
		}
	}
	return obstacle, missing
}
