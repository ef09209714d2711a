package raft

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// following is what a voter knows about the leader of its current term.
type following struct {
	// leader is NoVoter while none is known, or while this voter has evidence against it.
	leader    VoterID
	contactAt clock.Instant
	// hasResigned keeps a delayed message from reviving a leader that has stepped down.
	hasResigned bool
	// acceptedIndex ends the prefix of the log that is known to equal the leader's.
	acceptedIndex event.Index
	// acknowledgedIndex is the durable index that was last sent to the leader.
	acknowledgedIndex event.Index
	// heartbeatFlags and rank come from the last heartbeat.
	heartbeatFlags Flags
	rank           uint8
}

// SuspectLeader reports this voter's own evidence that the leader of term has failed. The voter
// then asks for and grants pre-votes until that leader's next message.
func (r *Replica) SuspectLeader(now clock.Instant, term event.Term) {
	r.advanceTime(now)
	if term == r.state.Term && r.following.leader != NoVoter {
		r.clearLeader(NoticeLeaderSuspected)
		r.tickElection()
	}
}

func (r *Replica) tickFollowing() {
	if r.following.leader != NoVoter && r.now.Sub(r.following.contactAt) >= PauseTimeout {
		r.clearLeader(NoticeLeaderSilent)
	}
}

func (r *Replica) clearLeader(reason NoticeKind) {
	r.addNotice(reason, r.following.leader)
	r.following.leader = NoVoter
	r.awaitLeader(0)
}

// recognizeLeader reports whether the sender still leads.
func (r *Replica) recognizeLeader(message *Message) bool {
	if r.leading != nil {
		panic("raft: two leaders in one term")
	}
	f := &r.following
	if f.hasResigned {
		return false
	}
	if f.leader == NoVoter {
		f.leader, r.election = message.From, election{}
		r.addNotice(NoticeLeaderRecognized, message.From)
	}
	f.contactAt = r.now
	return true
}

// followCommit commits as much of the leader's committed prefix as this log provably shares.
func (r *Replica) followCommit(message *Message) {
	f := &r.following
	if r.log.contains(message.Commit) {
		f.acceptedIndex = max(f.acceptedIndex, message.Commit.Index)
	}
	r.commitThrough(min(message.Commit.Index, f.acceptedIndex))
}

func (r *Replica) handleAppend(message *Message) {
	if !r.recognizeLeader(message) || r.isBacklogged() {
		return
	}
	end, ok := r.mergeBatches(message.Previous, message.Batches)
	if !ok {
		r.replyToLeader(KindAppendRejection, message.Round)
		return
	}
	r.following.acceptedIndex = max(r.following.acceptedIndex, end.Index)
	r.followCommit(message)
	r.acknowledgeDurable()
}

func (r *Replica) handleHeartbeat(message *Message) {
	if r.recognizeLeader(message) {
		r.following.heartbeatFlags, r.following.rank = message.Flags, message.Rank
		r.followCommit(message)
		r.replyToLeader(KindHeartbeatReply, message.Round)
	}
}

func (r *Replica) handleResign(message *Message) {
	if !r.recognizeLeader(message) {
		return
	}
	r.followCommit(message)
	r.clearLeader(NoticeLeaderResigned)
	r.following.hasResigned = true
	if message.Successor != NoVoter {
		r.addNotice(NoticeSuccessorNamed, message.Successor)
	}
	switch {
	case message.Successor == r.config.Self && r.canLead():
		r.startCampaign()
	case message.Successor != NoVoter:
		r.awaitLeader(successorTimeout)
	}
}

func (r *Replica) getDurableMatch() event.Index {
	return min(r.following.acceptedIndex, r.log.durableIndex)
}

func (r *Replica) acknowledgeDurable() {
	if r.following.leader != NoVoter && r.getDurableMatch() > r.following.acknowledgedIndex {
		r.replyToLeader(KindAppendReply, 0)
	}
}

func (r *Replica) replyToLeader(kind MessageKind, round uint64) {
	f := &r.following
	f.acknowledgedIndex = r.getDurableMatch()
	r.sendMessage(f.leader, Message{Kind: kind, Round: round, AcceptedIndex: f.acceptedIndex, DurableIndex: f.acknowledgedIndex})
}

// getCatchUp decides whether the driver should pull committed batches from other members.
func (r *Replica) getCatchUp() CatchUp {
	f := &r.following
	switch {
	case r.isCopyingFirst() && r.GetCatchUpTarget().Index > r.log.commitIndex:
		return CatchUpPaced
	case !r.isFenced() || r.leading != nil:
		return CatchUpNone
	case f.leader != NoVoter && f.heartbeatFlags.Has(FlagUrgent):
		return CatchUpUrgent
	case f.leader != NoVoter && f.heartbeatFlags.Has(FlagLagging):
		return CatchUpPaced
	case f.leader != NoVoter || r.GetCatchUpTarget().Index == r.log.commitIndex:
		return CatchUpNone
	case r.phase == PhaseRestoring:
		return CatchUpUrgent
	case r.now.Sub(f.contactAt) > PauseTimeout+electionTimeout:
		return CatchUpPaced // Only this voter's link to the leader is down.
	}
	return CatchUpNone
}
