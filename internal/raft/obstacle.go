package raft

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
	// ObstacleRetired can be removed by a restart or by AttestTakeover.
	ObstacleRetired
	// ObstacleFounderLogs means that the voters of a new cluster were not all restored to the same batch.
	ObstacleFounderLogs
	// ObstacleNameInUse can be removed by stopping the owner of this voter's name, or by AttestTakeover.
	ObstacleNameInUse
	// ObstacleForeignDirectory means that this voter's directory was restored, and the running cluster did not start from it.
	ObstacleForeignDirectory
	// ObstacleUnconfirmedLog means that this voter's log is ahead of a trusted majority's.
	ObstacleUnconfirmedLog
	// ObstacleUnprovenOrigin means that this directory may come from a copy of the cluster. AttestTakeover removes it.
	ObstacleUnprovenOrigin
)

// FindObstacle returns the current obstacle and the voters whose absence causes it.
func (r *Replica) FindObstacle() (obstacle Obstacle, missing []VoterID) {
	isMissing := func(id VoterID) bool {
		return !r.isInContact(id) || r.phase == PhaseAsking && r.recovery.asked[id].nonce == 0
	}
	isVoting := func(id VoterID) bool { return r.isInContact(id) && r.contacts[id].flags.Has(FlagTrusted) }
	switch {
	case r.phase == PhaseRetired:
		return ObstacleRetired, nil
	case r.phase == PhaseBootstrapping:
		obstacle, isMissing = r.findBootstrapObstacle()
	case r.isDisplaced() || r.countPeers(r.reportsNameInUse) > 0:
		return ObstacleNameInUse, nil
	case r.phase == PhaseAsking && r.isAheadOfTrustedPeers(&r.recovery.asked) && r.getCatchUp() == CatchUpNone:
		return ObstacleUnconfirmedLog, nil
	case r.isCopyingFirst() && r.countPeers(isVoting) >= r.majority:
		return ObstacleNone, nil
	case r.isUnattestedTakeover():
		if obstacle = ObstacleTakeover; r.lacksProvenance() && r.announced == r.state.Vector[r.config.Self] {
			obstacle = ObstacleUnprovenOrigin
		}
	case r.phase == PhaseAsking && r.hasLostMajority(&r.recovery.asked):
		if obstacle = ObstacleLostMajority; r.countsAsLost() && !r.state.HasLostData {
			obstacle = ObstacleTakeover
		}
	case r.phase == PhaseAsking || r.lacksRestoreSource():
		if obstacle = ObstacleUnprovenDisk; r.state.HasLostData || r.state.IsSuperseded {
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

func (r *Replica) findBootstrapObstacle() (obstacle Obstacle, isMissing func(VoterID) bool) {
	b := &r.bootstrap
	isEstablished := func(id VoterID) bool { return !b.establishedIDs[id].IsZero() && !r.isForeignTo(b.establishedIDs[id]) }
	isMissing = func(id VoterID) bool { return b.founders[id].Nonce == 0 && !isEstablished(id) }
	hasOtherLog := func(id VoterID) bool { return b.hasOtherLog[id] }
	switch {
	case r.countPeers(func(id VoterID) bool { return r.isForeignTo(b.establishedIDs[id]) }) >= r.majority:
		return ObstacleForeignDirectory, func(VoterID) bool { return false }
	case r.countPeers(isEstablished) > 0:
		return ObstacleLostDisk, isMissing
	case r.state.HasLostData:
		return ObstacleNoEstablishedPeer, isMissing
	case r.countPeers(hasOtherLog) > 0:
		return ObstacleFounderLogs, hasOtherLog
	case b.isHeld && r.countPeers(isMissing) == 0:
		return ObstacleNone, isMissing // The driver reports why it holds the bootstrap.
	}
	return ObstacleFounders, isMissing
}
