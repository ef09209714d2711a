package raft

import "github.com/quorlog/quorlog/internal/base/clock"

// IsInContact reports whether a message from voter id has arrived within PauseTimeout.
func (r *Replica) IsInContact(id VoterID) bool { return r.isInContact(id) }

// IsPathBlocked reports whether voter id is in contact, on a path that cannot carry appends.
func (r *Replica) IsPathBlocked(id VoterID) bool {
	return r.config.IsPathBlocked != nil && r.config.IsPathBlocked(id) && r.isInContact(id)
}

// IsBlockedFromMajority reports whether blocked paths keep this voter from exchanging appends with a majority.
// It then accepts no transfer, and becomes a candidate last. It still votes, and leads if no other voter can.
func (r *Replica) IsBlockedFromMajority() bool {
	isOpen := func(id VoterID) bool { return r.isInContact(id) && !r.IsPathBlocked(id) }
	blockedCount := r.countPeers(r.IsPathBlocked)
	if blockedCount == 0 || r.isMajorityWithSelf(isOpen) {
		return false
	}
	// If at least half of the paths work, the peers at the others have the fault. They still count if batches reach them.
	return blockedCount > r.countPeers(isOpen) ||
		!r.isMajorityWithSelf(func(id VoterID) bool { return r.isInContact(id) && !r.config.IsOutboundBlocked(id) })
}

// StartBlockedTransfer begins a transfer if this voter leads, IsBlockedFromMajority is true, and the other
// voters can elect a successor without it. Its batches may never commit, so it does not wait long for them.
func (r *Replica) StartBlockedTransfer(now clock.Instant) bool {
	if r.leading == nil || r.leading.transfer.isActive || !r.IsBlockedFromMajority() ||
		r.countPeers(r.canSucceed) == 0 || r.countPeers(r.canVote) < r.majority {
		return false
	}
	r.addNotice(NoticePathsBlocked, NoVoter)
	r.leading.transfer.isSlowLeader = r.StartTransfer(now, r.rankSuccessors()[0])
	return r.leading.transfer.isSlowLeader
}
