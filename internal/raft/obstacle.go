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
	// ObstacleRetired means that another machine has this voter's name.
	ObstacleRetired
	// ObstacleFounderLogs means that the voters of a new cluster were not all restored to the same batch.
	ObstacleFounderLogs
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
