package raft

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
)

// recovery lets a voter that may have lost votes and batches rejoin. A disk restored from
// an old image looks like a clean restart, so every start without a freshness marker runs it.
//
//  1. Ask a sufficient set of voters for this voter's highest incarnation, and choose a higher one.
//  2. Fence: a sufficient set of those same processes makes it durable, and each then reports
//     its term and the end of its log.
//  3. Adopt the highest term with its vote spent, and restore the log to the highest end (restore.go).
//
// A sufficient set intersects every quorum that counted the earlier incarnation in a voter that
// lost no state. If that voter answered the quorum before the fence, its report covers the vote
// or batch. If afterwards, its answer carried the new incarnation, which cancelled the old answer.
type recovery struct {
	attempt  uint64
	resendAt clock.Instant
	// isIntact is true when a marker or an operator attests that the disk lost nothing.
	isIntact bool
	// isTakeoverAttested is true when an operator attests that the previous machine is gone.
	isTakeoverAttested bool

	asked, fenced      [MaxVoters]report
	incarnationWritten barrier
	fenceDeadline      clock.Instant
	// fenceRequests holds, for each peer, the write that must be durable before its fence is answered.
	fenceRequests [MaxVoters]barrier

	restore restore
}

// report is one process's reply to an ask or a fence. The zero value is no reply.
type report struct {
	nonce Nonce
	flags Flags
	term  event.Term
	last  event.Tip
}

func newReport(message *Message) report {
	return report{nonce: message.Nonce, flags: message.Flags, term: message.Term, last: message.Last}
}

const (
	// fenceTimeout is multiplied by the attempt count, so that slow disks cannot starve recovery.
	fenceTimeout          = 500 * time.Millisecond
	maxFenceTimeoutFactor = 20
)

// AttestIntact records an operator's statement that this disk was not restored from an image.
// A majority of intact voters then suffices.
func (r *Replica) AttestIntact() { r.recovery.isIntact = true }

// AttestTakeover records an operator's statement that the machine which had this voter's name
// is permanently lost, with whatever only it stored.
func (r *Replica) AttestTakeover() { r.recovery.isTakeoverAttested = true }

func (r *Replica) isTrusted() bool {
	return r.phase == PhaseVerified || r.recovery.isIntact && !r.state.HasLostData
}

// isUnattestedTakeover reports whether this voter's latest incarnation belongs to another
// machine. That machine may only be partitioned, with the last copy of a committed batch, so this
// one must not substitute for it in a set of all voters.
func (r *Replica) isUnattestedTakeover() bool {
	return r.phase == PhaseAsking && !r.recovery.isTakeoverAttested &&
		r.announced != r.state.Vector[r.config.Self] && r.announced.Address != r.config.Address
}

// mergeVector adopts higher incarnations, and erases what was counted from the superseded ones.
func (r *Replica) mergeVector(vector *Vector) {
	hasChanged := false
	for _, id := range r.peerIDs {
		if !r.state.Vector[id].isBefore(vector[id]) {
			continue
		}
		r.state.Vector[id], hasChanged = vector[id], true
		r.contacts[id], r.election.ballots[id], r.recovery.fenced[id], r.recovery.fenceRequests[id] = contact{}, ballot{}, report{}, 0
		if r.phase == PhaseAsking {
			r.recovery.asked[id] = report{}
		}
		if r.leading != nil {
			r.resetProgress(id)
		}
	}
	if hasChanged {
		r.persistState()
	}
	if own := vector[r.config.Self]; r.announced.isBefore(own) {
		r.handleSupersession(own)
	}
}

// handleSupersession reacts to an incarnation of this voter that this disk never recorded.
func (r *Replica) handleSupersession(higher Incarnation) {
	stored := r.state.Vector[r.config.Self]
	r.announced = higher
	switch {
	case !stored.isBefore(higher):
		// The incarnation that is being written is higher still.
	case stored.Address == r.config.Address && higher.Address != r.config.Address:
		// Fencing in return would let two machines supersede each other indefinitely.
		r.leaveRoles()
		r.phase, r.state.IsRetired = PhaseRetired, true
		r.persistState()
	case r.phase == PhaseAsking:
		// An equal number proves no loss: an earlier process may have abandoned it before this disk
		// recovered. A false loss, beside a minority of true ones, would stop the cluster indefinitely.
		r.state.HasLostData = r.state.HasLostData || higher.Number > stored.Number
		r.persistState()
	default:
		r.recovery.isIntact = false
		r.startAsking()
	}
}

func (r *Replica) startAsking() {
	r.leaveRoles()
	r.phase = PhaseAsking
	r.recovery.attempt++
	r.recovery.asked, r.recovery.fenced = [MaxVoters]report{}, [MaxVoters]report{}
	r.persistState()
	r.sendRecoveryRequests()
	r.finishAsking()
}

func (r *Replica) tickRecovery() {
	switch {
	case r.phase == PhaseFencing && r.now >= r.recovery.fenceDeadline:
		r.startAsking()
	case r.now >= r.recovery.resendAt:
		r.sendRecoveryRequests()
	}
}

func (r *Replica) sendRecoveryRequests() {
	r.recovery.resendAt = r.now.Add(resendInterval)
	if r.phase == PhaseAsking {
		r.broadcastMessage(Message{Kind: KindAsk, Round: r.recovery.attempt})
	} else if r.recovery.incarnationWritten == 0 {
		r.broadcastMessage(Message{Kind: KindFence})
	}
}

// hasTrustedMajority reports whether a majority of all voters has replied and lost no state.
func (r *Replica) hasTrustedMajority(reports *[MaxVoters]report) bool {
	count := r.countPeers(func(id VoterID) bool { return reports[id].flags.Has(FlagTrusted) })
	if r.isTrusted() {
		count++
	}
	return count >= r.majority
}

func (r *Replica) wasProvisional() bool { return r.state.Vector[r.config.Self].Nonce == 0 }

// hasLostMajority counts a provisional ID as a loss if the cluster has a batch: it has then had
// an election, and no bootstrap follows one.
func (r *Replica) hasLostMajority(reports *[MaxVoters]report) bool {
	hasBatch := r.log.getLastIndex() > 0 || r.countPeers(func(id VoterID) bool { return reports[id].last.Index > 0 }) > 0
	count := r.countPeers(func(id VoterID) bool { return reports[id].flags.Has(FlagLostData | flagIf(hasBatch, FlagProvisional)) })
	if r.state.HasLostData || hasBatch && r.wasProvisional() {
		count++
	}
	return count >= r.majority
}

// isSufficient accepts a trusted majority, or all voters: while only a minority of disks is
// lost, every earlier quorum then includes an intact one.
func (r *Replica) isSufficient(reports *[MaxVoters]report) bool {
	isComplete := r.countPeers(func(id VoterID) bool { return reports[id].nonce == 0 }) == 0
	return r.hasTrustedMajority(reports) || isComplete && !r.hasLostMajority(reports) && !r.isUnattestedTakeover()
}

func (r *Replica) handleAsk(message *Message) {
	if !r.isUnattestedTakeover() {
		r.replyToProcess(message, Message{Kind: KindAskReply, Round: message.Round, RequesterNonce: message.Nonce})
	}
}

func (r *Replica) handleAskReply(message *Message) {
	if r.phase == PhaseAsking && message.RequesterNonce == r.nonce && message.Round == r.recovery.attempt {
		r.recovery.asked[message.From] = newReport(message)
		r.finishAsking()
	}
}

func (r *Replica) finishAsking() {
	if r.isSufficient(&r.recovery.asked) {
		r.phase = PhaseFencing
		number := max(r.announced.Number, r.state.Vector[r.config.Self].Number) + 1
		r.state.Vector[r.config.Self] = Incarnation{Number: number, Nonce: r.nonce, Address: r.config.Address}
		r.recovery.incarnationWritten, r.recovery.fenceDeadline = r.persistState(), clock.Never
	}
}

// announceIncarnation starts the fence once the new incarnation is durable here. Announced
// earlier, a crash would leave a disk that looks rolled back.
func (r *Replica) announceIncarnation() {
	if r.isPassed(r.recovery.incarnationWritten) {
		r.recovery.incarnationWritten, r.announced = 0, r.state.Vector[r.config.Self]
		r.recovery.fenceDeadline = r.now.Add(fenceTimeout * time.Duration(min(r.recovery.attempt, maxFenceTimeoutFactor)))
		r.sendRecoveryRequests()
		r.finishFencing()
	}
}

// handleFence answers once the merged vector and every batch accepted so far are durable.
func (r *Replica) handleFence(message *Message) {
	if !r.isUnattestedTakeover() && r.recovery.fenceRequests[message.From] == 0 {
		r.recovery.fenceRequests[message.From] = r.persistState()
	}
}

func (r *Replica) releaseFenceReplies() {
	for _, id := range r.peerIDs {
		if r.isPassed(r.recovery.fenceRequests[id]) {
			r.recovery.fenceRequests[id] = 0
			r.sendMessage(id, Message{Kind: KindFenceReply})
		}
	}
}

// handleFenceReply counts only processes that answered the ask. They all ran at one moment
// between the two steps, so the limit on simultaneously lost disks applies to their reports.
func (r *Replica) handleFenceReply(message *Message) {
	self := r.config.Self
	if r.phase == PhaseFencing && message.Vector[self] == r.state.Vector[self] && message.Nonce == r.recovery.asked[message.From].nonce {
		r.recovery.fenced[message.From] = newReport(message)
		r.finishFencing()
	}
}

func (r *Replica) finishFencing() {
	if !r.isSufficient(&r.recovery.fenced) {
		return
	}
	target := r.log.getLast()
	term := max(r.state.Term, target.Term)
	for _, reply := range r.recovery.fenced {
		term = max(term, reply.term)
		if target.IsBehind(reply.last) {
			target = reply.last
		}
	}
	r.enterTerm(term)
	r.state.HasVoted, r.state.VotedFor = true, NoVoter
	r.phase = PhaseRestoring
	r.recovery.restore = restore{target: target, termWritten: r.persistState(), cursor: r.log.getLast(), sourceSeenAt: r.now}
}
