package raft

import "github.com/quorlog/quorlog/internal/base/event"

// GetCatchUpTarget returns the highest log position that this voter knows its cluster to have committed.
// The driver gives InstallCommitted only batches whose checksum chain leads to it.
//
// It is the leader's, or without a leader that of a trusted peer. A peer that has proven nothing
// about its disk counts only once the trusted ones have no more, and only if the restore awaits it.
func (r *Replica) GetCatchUpTarget() event.LogPosition {
	target := r.log.getCommit()
	raiseTarget := func(isEligible func(VoterID) bool) {
		for _, id := range r.peerIDs {
			if commit := r.contacts[id].commit; r.isInContact(id) && isEligible(id) && commit.Index > target.Index {
				target = commit
			}
		}
	}
	switch leader := r.following.leader; {
	case r.leading != nil:
	case leader != NoVoter:
		raiseTarget(func(id VoterID) bool { return id == leader })
	default:
		raiseTarget(func(id VoterID) bool { return r.contacts[id].flags.Has(FlagTrusted) })
		if r.phase == PhaseRestoring && target == r.log.getCommit() {
			raiseTarget(func(id VoterID) bool { return r.recovery.fenced[id].nonce != 0 })
		}
	}
	return target
}

// commitStoredBatches is the catch-up, without a leader, of batches that this log already has. The trusted
// peer that knows them to be committed may have only damaged copies, and may have the only log that can win
// an election. It cannot lead until it has repaired them, and voters serve only committed batches.
func (r *Replica) commitStoredBatches() {
	if r.following.leader != NoVoter || r.getCatchUp() == CatchUpNone {
		return
	}
	for _, id := range r.peerIDs {
		if peer := &r.contacts[id]; r.isInContact(id) && peer.flags.Has(FlagTrusted) && r.log.contains(peer.commit) {
			r.commitThrough(peer.commit.Index)
		}
	}
}
