package raft

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// election is a voter's state while it knows no leader. It is reset for each term.
type election struct {
	// candidacyAt is when this voter starts to ask for pre-votes.
	candidacyAt clock.Instant
	// abstainUntil is when it starts to grant them.
	abstainUntil clock.Instant

	isPreVoting  bool
	resendAt     clock.Instant
	isCandidate  bool
	failureCount int
	// voteWritten delays a candidate's requests, or a voter's grant, until the vote is durable.
	// Otherwise a crash could let it vote, or lead, twice in one term.
	voteWritten barrier
	ballots     [MaxVoters]ballot
}

// ballot is the state of an election with respect to one peer.
type ballot struct {
	preVoteExpiresAt clock.Instant
	hasGrantedVote   bool
	// answer is this voter's last answer to the peer's pre-vote request.
	answer     NoticeKind
	answeredAt clock.Instant
}

func (r *Replica) canLead() bool {
	return r.phase == PhaseVerified && !r.health.IsIneligible && r.getDiskDelay() < maxCandidateDiskDelay
}

// canCampaign also admits an unfit voter that keeps refusing pre-votes for its longer log. In a bare majority no other voter can win.
// As the leader it replicates that log, and then transfers.
func (r *Replica) canCampaign() bool {
	isBlocked := func(id VoterID) bool {
		ballot := &r.election.ballots[id]
		return ballot.answer == NoticeDeclinedLogBehind && r.now.Sub(ballot.answeredAt) <= preVoteLifetime
	}
	return r.canLead() || r.phase == PhaseVerified && !r.health.IsFeatureLevelUnknown && r.getDiskDelay() < maxCandidateDiskDelay &&
		r.now.Sub(r.following.contactAt) >= unfitCandidacyDelay && r.countPeers(isBlocked) > 0
}

// awaitLeader abstains from pre-votes for delay, and then asks for pre-votes in rank order.
func (r *Replica) awaitLeader(delay time.Duration) {
	r.election.abstainUntil = r.now.Add(delay)
	r.postponeCandidacy(delay)
}

func (r *Replica) postponeCandidacy(delay time.Duration) {
	r.election.isPreVoting = false
	r.election.candidacyAt = r.now.Add(delay + time.Duration(r.following.rank)*rankDelay)
}

// endLostCandidacy ends a campaign once a peer has committed a batch of its term, which only the winner can have written.
// A candidate that cannot hear the winner would otherwise refuse the batches of its catch-up until the next term.
func (r *Replica) endLostCandidacy() {
	if e := &r.election; e.isCandidate && e.voteWritten == 0 && r.GetCatchUpTarget().Term >= r.state.Term {
		e.isCandidate = false
	}
}

func (r *Replica) tickElection() {
	r.endLostCandidacy()
	e := &r.election
	if r.following.leader != NoVoter || e.voteWritten != 0 || !r.canCampaign() {
		return
	}
	if !e.isPreVoting && r.now >= e.candidacyAt && (!r.IsBlockedFromMajority() || r.now.Sub(e.candidacyAt) >= blockedCandidacyDelay) {
		e.isPreVoting, e.candidacyAt, e.resendAt = true, r.now, r.now
		r.addNotice(NoticePreVoteStarted, NoVoter)
	}
	if r.now < e.resendAt {
		return
	}
	e.resendAt = r.now.Add(resendInterval)
	if e.isCandidate {
		r.broadcastMessage(Message{Kind: KindVote})
	}
	if e.isPreVoting {
		// The other voters get their own evidence within milliseconds, so early retries are quick.
		e.resendAt = r.now.Add(min(resendInterval, r.now.Sub(e.candidacyAt)/4))
		r.broadcastMessage(Message{Kind: KindPreVote, Rank: r.following.rank})
		r.countPreVotes()
	}
}

func (r *Replica) handlePreVote(message *Message) {
	e := &r.election
	// Of two equal voters that ask at the same moment, exactly one must yield.
	hasPrecedence := e.isPreVoting && r.now.Sub(e.candidacyAt) < yieldDelay && message.Last == r.log.getLast() &&
		(r.following.rank < message.Rank || r.following.rank == message.Rank && r.config.Self < message.From)
	var answer NoticeKind
	switch {
	case r.leading != nil || r.following.leader != NoVoter:
		answer = NoticeDeclinedLeaderLive
	case message.Last.IsBehind(r.log.getLast()):
		answer = NoticeDeclinedLogBehind
	case r.phase != PhaseVerified || r.now < e.abstainUntil || hasPrecedence:
		return
	default:
		answer = NoticePreVoteGranted
		r.sendMessage(message.From, Message{Kind: KindPreVoteReply, Flags: FlagGranted})
	}
	ballot := &e.ballots[message.From]
	// A peer that asks again after an interval has a new suspicion, whose refusal gets its own notice.
	isNewRefusal := answer != NoticePreVoteGranted && r.now.Sub(ballot.answeredAt) > preVoteLifetime
	ballot.answeredAt = r.now
	if ballot.answer != answer || isNewRefusal {
		ballot.answer = answer
		r.addNotice(answer, message.From)
		// Deferring only once keeps a candidate that reaches no majority from blocking this one.
		if answer == NoticePreVoteGranted {
			r.postponeCandidacy(yieldDelay)
		}
	}
}

func (r *Replica) handlePreVoteReply(message *Message) {
	if r.election.isPreVoting && message.Flags.Has(FlagGranted) {
		r.election.ballots[message.From].preVoteExpiresAt = r.now.Add(preVoteLifetime)
		r.countPreVotes()
	}
}

func (r *Replica) countPreVotes() {
	if r.canCampaign() && r.isMajorityWithSelf(func(id VoterID) bool { return r.now < r.election.ballots[id].preVoteExpiresAt }) {
		r.startCampaign()
	}
}

func (r *Replica) startCampaign() {
	r.enterTerm(r.state.Term + 1)
	r.election.isCandidate = true
	r.castVote(r.config.Self)
	r.addNotice(NoticeCampaignStarted, NoVoter)
}

func (r *Replica) castVote(candidate VoterID) {
	r.state.HasVoted, r.state.VotedFor = true, candidate
	r.election.voteWritten = r.persistState()
	r.election.isPreVoting, r.election.abstainUntil = false, clock.Never
}

// releaseVote acts on a vote once it is durable.
func (r *Replica) releaseVote() {
	e := &r.election
	if !r.isPassed(e.voteWritten) {
		return
	}
	timeout := electionBackoff.GetNthDelay(e.failureCount)
	e.voteWritten, e.failureCount = 0, e.failureCount+1
	r.awaitLeader(timeout)
	e.candidacyAt = e.candidacyAt.Add(time.Duration(r.config.Random.Int64N(int64(timeout / 2))))
	if e.isCandidate {
		e.resendAt = r.now.Add(resendInterval)
		r.broadcastMessage(Message{Kind: KindVote})
		r.countVotes()
	} else {
		r.sendMessage(r.state.VotedFor, Message{Kind: KindVoteReply, Flags: FlagGranted})
	}
}

// handleVote applies no leader stickiness: a campaign starts only after a majority of pre-votes
// or a resignation, and its higher term would depose the leader in any case.
func (r *Replica) handleVote(message *Message) {
	switch {
	case r.phase != PhaseVerified || message.Last.IsBehind(r.log.getLast()):
	case !r.state.HasVoted:
		r.castVote(message.From)
		r.addNotice(NoticeVoteGranted, message.From)
	case r.state.VotedFor == message.From && len(r.writes.pending) == 0:
		r.sendMessage(message.From, Message{Kind: KindVoteReply, Flags: FlagGranted})
	}
}

func (r *Replica) handleVoteReply(message *Message) {
	if r.election.isCandidate && message.Flags.Has(FlagGranted) {
		r.election.ballots[message.From].hasGrantedVote = true
		r.countVotes()
	}
}

func (r *Replica) countVotes() {
	if r.isMajorityWithSelf(func(id VoterID) bool { return r.election.ballots[id].hasGrantedVote }) {
		r.becomeLeader()
	}
}
