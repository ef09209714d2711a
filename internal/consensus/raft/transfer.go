package raft

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// transfer hands leadership over once every proposed batch has committed, so that no append's
// outcome is left unknown. The driver proposes nothing while Summary.IsTransferring is true.
type transfer struct {
	isActive bool
	// successor is NoVoter unless one was named.
	successor VoterID
	// isSlowLeader lets the leader resign after maxSlowDrainDuration, with uncommitted batches.
	isSlowLeader bool
	// round is the first heartbeat round after the request.
	round     ReadRound
	startedAt clock.Instant
	retryAt   clock.Instant
	// fitAt is when the leader was last fit to lead.
	fitAt clock.Instant
}

func (t *transfer) discountPause(pause time.Duration) {
	t.startedAt, t.fitAt = t.startedAt.Add(pause), t.fitAt.Add(pause)
}

// StartSlowTransfer is StartTransfer for a leader that is measurably slower than successor.
func (r *Replica) StartSlowTransfer(now clock.Instant, successor VoterID) bool {
	if !r.CanSucceed(successor) || r.leading.transfer.isActive {
		return false
	}
	r.addNotice(NoticeLeaderSlow, successor)
	r.leading.transfer.isSlowLeader = r.StartTransfer(now, successor)
	return r.leading.transfer.isSlowLeader
}

// CanSucceed reports whether this voter leads, and the other voter id could take over.
func (r *Replica) CanSucceed(id VoterID) bool { return r.leading != nil && r.canSucceed(id) }

// SetSlowVoters lowers the rank of the marked voters, for as long as this voter leads.
func (r *Replica) SetSlowVoters(isSlow [MaxVoters]bool) {
	if r.leading != nil {
		r.leading.isSlow = isSlow
	}
}

// StartTransfer begins a transfer to successor, which is another voter, or to the best one if it
// is NoVoter. It returns false if this voter does not lead, or if no such voter could take over.
func (r *Replica) StartTransfer(now clock.Instant, successor VoterID) bool {
	r.advanceTime(now)
	if r.leading == nil || r.countPeers(r.canSucceed) == 0 || successor != NoVoter && !r.canSucceed(successor) {
		return false
	}
	t := &r.leading.transfer
	t.isActive, t.isSlowLeader, t.successor, t.startedAt, t.retryAt = true, false, successor, now, now.Add(transferRetryDelay)
	if t.round = r.heartbeatRound + 1; successor != NoVoter {
		r.broadcastHeartbeat()
	}
	r.finishTransfer()
	return true
}

func (r *Replica) canSucceed(id VoterID) bool {
	return r.isReplicating(id) && r.contacts[id].flags.Has(FlagCanLead)
}

// canVote reports whether a peer is verified and has a working disk.
func (r *Replica) canVote(id VoterID) bool {
	return r.canSucceed(id) ||
		r.isReplicating(id) && r.contacts[id].flags.Has(FlagTrusted) && r.leading.progress[id].durableIndex >= r.log.commitIndex
}

// rankSuccessors orders the other voters: a named successor, then those that can lead, with slow
// ones last, and otherwise the most complete log first.
func (r *Replica) rankSuccessors() []VoterID {
	getScore := func(id VoterID) event.Index {
		switch t := &r.leading.transfer; {
		case !r.canSucceed(id):
			return 0
		case t.isActive && t.successor == id:
			return math.MaxUint64
		case r.leading.isSlow[id]:
			return 1
		case r.GetForwarder(id) != NoVoter:
			return 2 // Its forwarder receives each batch first.
		}
		return 3 + r.leading.progress[id].durableIndex
	}
	return slices.SortedStableFunc(slices.Values(r.peerIDs), func(a, b VoterID) int { return cmp.Compare(getScore(b), getScore(a)) })
}

func (r *Replica) tickTransfer() {
	t := &r.leading.transfer
	if !r.health.IsIneligible {
		t.fitAt = r.now
	}
	if t.isActive {
		t.isActive = r.now.Sub(t.startedAt) < TransferTimeout
		r.finishTransfer()
		r.abandonDrain()
		return
	}
	switch {
	case r.now < t.retryAt || r.countPeers(r.canSucceed) == 0:
	case r.getDiskDelay() >= maxLeaderDiskDelay || r.isBacklogged():
		// This voter cannot make its vote durable, so the successor needs a majority without it.
		if r.countPeers(r.canVote) >= r.majority {
			r.addNotice(NoticeDiskStalled, NoVoter)
			r.StartTransfer(r.now, NoVoter)
		}
	case r.now.Sub(t.fitAt) >= maxLeaderUnfitDuration && r.isMajorityWithSelf(r.canVote):
		r.addNotice(NoticeIneligible, NoVoter)
		r.StartTransfer(r.now, NoVoter)
	}
}

func (r *Replica) finishTransfer() {
	if !r.leading.transfer.isActive || r.log.commitIndex < r.log.getLastIndex() {
		return
	}
	successor := r.leading.transfer.successor
	if successor == NoVoter {
		successor = r.rankSuccessors()[0]
	} else if r.leading.progress[successor].answeredRound < r.leading.transfer.round {
		return // It may have died just before the request, and resigning would then elect another voter.
	}
	if r.canSucceed(successor) && r.leading.progress[successor].durableIndex == r.log.commitIndex {
		r.addNotice(NoticeTransferred, successor)
		r.resignLeadership(successor)
	}
}

// abandonDrain ends the transfer of a slow leader with an election. The successor has the first rank, but
// wins only if its log is complete enough. The leader's own log is ahead, so it needs a majority of the others.
func (r *Replica) abandonDrain() {
	if r.leading == nil {
		return
	}
	t := &r.leading.transfer
	if t.isActive && t.isSlowLeader && r.now.Sub(t.startedAt) >= maxSlowDrainDuration &&
		r.canSucceed(t.successor) && r.leading.progress[t.successor].answeredRound >= t.round &&
		(r.countPeers(r.canSucceed) >= r.majority || r.IsBlockedFromMajority() && r.countPeers(r.canVote) >= r.majority) {
		r.addNotice(NoticeTransferred, t.successor)
		r.resignLeadership(NoVoter)
	}
}

func (r *Replica) resignLeadership(successor VoterID) {
	r.broadcastMessage(Message{Kind: KindResign, Successor: successor})
	r.leaveRoles()
	r.resignedTerm = r.state.Term
	r.postponeCandidacy(electionTimeout)
}
