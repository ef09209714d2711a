package raft

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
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
//
// A trusted majority of other voters suffices for an empty disk. The voter then relies on nothing
// that only its own disk states, because that may come from a copy of the cluster.
type recovery struct {
	attempt  uint64
	resendAt clock.Instant
	// isIntact is true from an operator's attestation until this voter learns of a higher incarnation of itself.
	isIntact bool
	// isAttested is the same, but stays true under an untrusted process's incarnation. It ends when this voter is verified.
	isAttested bool
	// confirmedVector holds the highest incarnations that trusted peers, or their owners, have stated to this process.
	confirmedVector Vector

	asked, fenced      [MaxVoters]report
	incarnationWritten barrier
	fenceDeadline      clock.Instant
	// hasMissedFence is true for a peer that answered the ask of an attempt that timed out, until it reports.
	hasMissedFence [MaxVoters]bool
	// askDeadline ends the wait, after such an attempt, for the replies of all peers in contact.
	askDeadline clock.Instant
	// fenceRequests holds, for each peer, the write that must be durable before its fence is answered.
	fenceRequests [MaxVoters]barrier

	restore restore
}

// report is one process's reply to an ask or a fence. The zero value is no reply.
type report struct {
	nonce        Nonce
	flags        Flags
	term         event.Term
	last, commit event.LogPosition
	// isDisputed is true if this voter's disk has a higher incarnation of the sender.
	isDisputed  bool
	receivedAt  clock.Instant
	epoch       Epoch
	knownEpochs []Epoch
}

func (r *Replica) newReport(message *Message) report {
	return report{
		nonce: message.Nonce, flags: message.Flags, term: message.Term, last: message.Last, commit: message.Commit, receivedAt: r.now,
		epoch: message.Epoch, knownEpochs: message.KnownEpochs,
		isDisputed: message.Vector[message.From].isBefore(r.state.Vector[message.From]),
	}
}

// AttestIntact records an operator's statement that this disk was not restored from an image.
// A majority of intact voters then suffices.
func (r *Replica) AttestIntact() {
	wasTrusted := r.isTrusted()
	// The incarnation of an untrusted process wins ties, so it must not complete a fence that counts this disk.
	r.recovery.isIntact, r.recovery.isAttested = true, true
	// The other voters of this majority may not have run since an attested epoch began.
	if r.state.Epochs.Current.isAttested() && !r.isEpochConfirmed() || r.awaitsOriginProof() {
		r.confirmEpoch()
	} else if r.phase == PhaseFencing && !wasTrusted {
		r.startAsking()
	}
}

// IsAttested is the Config.IsAttested of a Replica that succeeds this one.
func (r *Replica) IsAttested() bool {
	return r.recovery.isAttested && r.phase != PhaseVerified && r.isTrusted()
}

// isTrusted requires witnesses of a complete epoch even with an attestation. A majority of intact voters has them.
func (r *Replica) isTrusted() bool {
	return r.phase == PhaseVerified || r.recovery.isIntact && r.mayBeIntact() && r.isEpochConfirmed() && !r.isFromOldRelease()
}

// isFromOldRelease is true for a log of v0.1.0 or v0.2.0. Their replacements took no new generation, so this
// directory may have outranked one without hearing of it.
func (r *Replica) isFromOldRelease() bool {
	return !r.hasEpoch() && r.health.FeatureLevel < wire.FeatureLevel3
}

// hasAnnouncedIncarnation reports whether this process states an incarnation of its own.
func (r *Replica) hasAnnouncedIncarnation() bool {
	return r.isFenced() || r.phase == PhaseFencing && r.recovery.incarnationWritten == 0
}

// mayBeIntact is false if this disk has lost data, or lacks an incarnation of this voter that a peer has reported.
func (r *Replica) mayBeIntact() bool {
	return !r.state.HasLostData && !r.state.IsSuperseded && !r.isLearner() &&
		(r.wasProvisional() || !r.state.Vector[r.config.Self].isBefore(r.announced))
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
	// A peer that has stopped answering may no longer be trusted.
	r.discardReports(&r.recovery.asked, func(id VoterID) bool {
		return r.phase == PhaseAsking && r.now.Sub(r.recovery.asked[id].receivedAt) > PauseTimeout
	})
	switch {
	case r.phase == PhaseFencing && r.now >= r.recovery.fenceDeadline:
		for _, id := range r.peerIDs {
			r.recovery.hasMissedFence[id] = r.recovery.asked[id].nonce != 0 && r.recovery.fenced[id].nonce == 0
		}
		r.recovery.askDeadline = r.now.Add(fenceTimeout)
		r.startAsking()
	case r.now >= r.recovery.resendAt:
		// An untrusted peer answers no fence while another voter is down, so a miss is evidence only while attempts continue.
		if r.phase == PhaseAsking && r.now >= r.recovery.askDeadline && !r.isSufficient(r.recovery.asked) {
			r.recovery.hasMissedFence = [MaxVoters]bool{}
		}
		r.sendRecoveryRequests()
	}
}

func (r *Replica) sendRecoveryRequests() {
	r.recovery.resendAt = r.now.Add(resendInterval)
	switch {
	case !r.isEpochConfirmed():
		r.sendEpochQueries()
	case r.phase == PhaseAsking:
		r.broadcastMessage(Message{Kind: KindIncarnationQuery, Round: r.recovery.attempt})
	case r.recovery.incarnationWritten == 0:
		r.broadcastMessage(Message{Kind: KindFence})
	}
}

// hasTrustedPeers reports whether the other voters that have replied and lost no state are a majority of all.
func (r *Replica) hasTrustedPeers(reports *[MaxVoters]report) bool {
	return r.countPeers(func(id VoterID) bool { return reports[id].flags.Has(FlagTrusted) }) >= r.majority
}

// hasTrustedMajority reports whether a majority of all voters has replied and lost no state.
func (r *Replica) hasTrustedMajority(reports *[MaxVoters]report) bool {
	count := r.countPeers(func(id VoterID) bool { return reports[id].flags.Has(FlagTrusted) })
	if r.isTrusted() {
		count++
	}
	return count >= r.majority
}

// countsAsLost is true for a superseded disk too, if the higher incarnation was verified. Below wire.FeatureLevel4 no voter records that,
// and a clone of that level starts no epoch. The disk may then be intact, so an operator can attest that.
func (r *Replica) countsAsLost() bool {
	isImage := r.state.IsSuperseded && (r.state.LacksVerifiedIncarnation || !r.hasEpoch())
	return r.state.HasLostData || isImage && !r.recovery.isAttested
}

func (r *Replica) wasProvisional() bool { return r.state.Vector[r.config.Self].Nonce == 0 }

// hasLostMajority counts a provisional ID as a loss if the cluster has a batch: it has then had
// an election, and no bootstrap follows one.
func (r *Replica) hasLostMajority(reports *[MaxVoters]report) bool {
	hasBatch := r.log.getLastIndex() > 0 || r.countPeers(func(id VoterID) bool { return reports[id].last.Index > 0 }) > 0
	count := r.countPeers(func(id VoterID) bool { return reports[id].flags.Has(FlagLostData | flagIf(hasBatch, FlagProvisional)) })
	if r.countsAsLost() || hasBatch && r.wasProvisional() {
		count++
	}
	return count >= r.majority
}

// isSufficient accepts a trusted majority, or all voters: while only a minority of disks is
// lost, every earlier quorum then includes an intact one.
func (r *Replica) isSufficient(reports [MaxVoters]report) bool {
	if r.hasTrustedPeers(&reports) {
		return true
	}
	r.discardReports(&reports, func(id VoterID) bool { return reports[id].isDisputed })
	isComplete := r.countPeers(func(id VoterID) bool { return reports[id].nonce == 0 || !r.isInContact(id) }) == 0
	return r.hasTrustedMajority(&reports) || isComplete && !r.hasLostMajority(&reports) && r.mayReport()
}

func (r *Replica) discardReports(reports *[MaxVoters]report, isDiscarded func(VoterID) bool) {
	for _, id := range r.peerIDs {
		if isDiscarded(id) {
			reports[id] = report{}
		}
	}
}

// mayReport reports whether this voter may be part of a set of all voters. Beside a peer with
// another history it may not: an empty voter could not tell which of the two to copy.
func (r *Replica) mayReport() bool {
	return r.isTrusted() || !r.health.HasDivergedPeer && r.countPeers(r.isContradicted) == 0
}

func (r *Replica) handleAsk(message *Message) {
	if r.mayReport() {
		r.replyToProcess(message, Message{Kind: KindIncarnationQueryReply, Round: message.Round, RequesterNonce: message.Nonce})
	}
}

func (r *Replica) handleAskReply(message *Message) {
	if r.phase == PhaseAsking && message.RequesterNonce == r.nonce && message.Round == r.recovery.attempt {
		r.recovery.asked[message.From] = r.newReport(message)
		r.finishAsking()
	}
}

func (r *Replica) finishAsking() {
	replies := &r.recovery.asked
	if r.isLearner() || !r.isSufficient(*replies) || r.isAheadOfTrustedPeers(replies) || r.awaitsAskReply() {
		return
	}
	// The incarnation of an untrusted process wins ties, so this process must not become trusted under it.
	r.phase, r.recovery.isIntact = PhaseFencing, r.isTrusted()
	r.state.Vector[r.config.Self] = r.chooseIncarnation()
	r.recovery.incarnationWritten, r.recovery.fenceDeadline = r.persistState(), clock.Never
}

// awaitsAskReply keeps a peer with a full or stalled disk, which answers every ask first and no fence, from excluding a slower peer from each attempt.
func (r *Replica) awaitsAskReply() bool {
	return r.now < r.recovery.askDeadline && r.countPeers(func(id VoterID) bool { return r.isInContact(id) && r.recovery.asked[id].nonce == 0 }) > 0
}

// untrustedNonceBit makes an incarnation win a tie against that of a process which counts its own disk.
const untrustedNonceBit Nonce = 1 << 63

// chooseIncarnation keeps a trusted process below every replacement: it loses ties, and it takes only one number.
// Otherwise it could supersede a replacement without hearing of it, and count a disk that lacks what the replacement acknowledged.
func (r *Replica) chooseIncarnation() Incarnation {
	stored := r.state.Vector[r.config.Self]
	chosen := Incarnation{Number: max(r.announced.Number, stored.Number) + r.getNumberIncrement(), Nonce: r.nonce | untrustedNonceBit, Address: r.config.Address}
	if r.isTrusted() {
		if chosen.Nonce &^= untrustedNonceBit; chosen.Nonce == stored.Nonce {
			return stored
		}
	}
	return chosen
}

// getNumberIncrement lets a lost directory take the next generation by itself below wire.FeatureLevel4, where no leader assigns one.
// That puts it above the incarnations that the previous directory stored without completing their fences. Otherwise:
//
//  1. X stores an incarnation, and loses power before its fence.
//  2. A replacement recovers with a lower one, acknowledges batches, and stops.
//  3. X returns, finds no higher incarnation, and counts its own disk after a true attestation.
func (r *Replica) getNumberIncrement() uint64 {
	if !r.hasEpoch() && (r.state.HasLostData || r.state.IsSuperseded) {
		return 1 << generationShift
	}
	return 1
}

// announceIncarnation starts the fence once the new incarnation is durable here. Announced
// earlier, a crash would leave a disk that looks rolled back.
func (r *Replica) announceIncarnation() {
	if r.isPassed(r.recovery.incarnationWritten) {
		r.recovery.incarnationWritten, r.announced, r.isAnnouncedReported = 0, r.state.Vector[r.config.Self], false
		r.recovery.fenceDeadline = r.now.Add(fenceTimeout * time.Duration(min(r.recovery.attempt, maxFenceTimeoutFactor)))
		r.sendRecoveryRequests()
		r.finishFencing()
	}
}

// handleFence answers once the merged vector and every batch accepted so far are durable.
// An untrusted reply counts only in a set of all voters, so it can wait until each had a chance to contradict it.
func (r *Replica) handleFence(message *Message) {
	if r.mayReport() && (r.isTrusted() || r.countPeers(r.isInContact) == len(r.peerIDs)) && r.recovery.fenceRequests[message.From] == 0 {
		r.storeRequesterEpoch(message)
		r.recovery.fenceRequests[message.From] = r.persistState()
	}
}

func (r *Replica) releaseFenceReplies() {
	for _, id := range r.peerIDs {
		if r.isPassed(r.recovery.fenceRequests[id]) {
			r.recovery.fenceRequests[id] = 0
			r.sendMessage(id, Message{Kind: KindFenceReply, KnownEpochs: r.state.Epochs.listKnown()})
		}
	}
}

// handleFenceReply counts only processes that answered the ask. They all ran at one moment
// between the two steps, so the limit on simultaneously lost disks applies to their reports.
func (r *Replica) handleFenceReply(message *Message) {
	self := r.config.Self
	if r.phase == PhaseFencing && message.Vector[self] == r.state.Vector[self] && message.Nonce == r.recovery.asked[message.From].nonce {
		r.recovery.fenced[message.From], r.recovery.hasMissedFence[message.From] = r.newReport(message), false
		r.finishFencing()
	}
}

func (r *Replica) finishFencing() {
	if !r.isSufficient(r.recovery.fenced) {
		return
	}
	if r.isAheadOfTrustedPeers(&r.recovery.fenced) {
		r.startAsking()
		return
	}
	replies, own := r.recovery.fenced, r.log.getLast()
	target := own
	if r.hasTrustedPeers(&replies) {
		r.discardReports(&replies, func(id VoterID) bool { return !replies[id].flags.Has(FlagTrusted) })
		for _, id := range r.peerIDs {
			r.state.Vector[id] = r.recovery.confirmedVector[id]
		}
	}
	r.updateEpochs(&replies)
	term := max(r.state.Term, own.Term)
	for _, reply := range replies {
		term = max(term, reply.term)
		if target.IsBehind(reply.last) {
			target = reply.last
		}
	}
	r.enterTerm(term)
	r.state.HasVoted, r.state.VotedFor = true, NoVoter
	r.phase, r.recovery.hasMissedFence = PhaseRestoring, [MaxVoters]bool{}
	r.recovery.restore = restore{target: target, termWritten: r.persistState(), cursor: own, sourceSeenAt: r.now}
}
