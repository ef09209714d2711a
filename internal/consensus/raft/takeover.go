package raft

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// takeover decides when a process may take its name from another data directory. The owner of a
// name is the process that fenced its highest incarnation.
//
//  1. While other voters hear the owner, their replies to an ask do not count, so two running
//     processes never alternate.
//  2. A process at another address first copies what is committed, so it retires no voter whose
//     data it lacks.
//  3. A process that finds its own name with a new owner retires until it is restarted.
//
// These rules only delay a fence, so no safety argument depends on them.
type takeover struct {
	// isAttested is true when an operator attests that the previous owner is gone.
	isAttested bool
	// attestedIncarnation is the highest incarnation of this voter that is known to precede the attestation.
	attestedIncarnation Incarnation
	// quarantinedIncarnation is the highest incarnation of this voter in the messages that were quarantined without an attestation.
	quarantinedIncarnation Incarnation
	// isContactPending is true from the attestation of a retired process, which hears no peer, until it hears a majority.
	isContactPending bool
	// isOriginAttested is true when the attestation answered WaitReasonUnprovenOrigin.
	isOriginAttested bool
	// isNoReplacementAttested is true when the attestation answered WaitReasonInterruptedRecovery; see expireNoReplacementAttestation.
	isNoReplacementAttested bool
	// inUseSince is when a majority began to report the owner, or clock.Never.
	inUseSince clock.Instant
	// earliestClaimAt delays the fence of a process that has waited for an owner.
	earliestClaimAt clock.Instant
	// disputedUntil is in the future while a peer's messages are quarantined; see isQuarantined.
	disputedUntil clock.Instant
	// copyIndex, unless 0, is the commit index that the log must reach before the fence.
	copyIndex event.Index
}

// AttestTakeover records an operator's statement that the other process with this voter's name
// is permanently lost, with whatever only it stored. It also vouches for the origin of this directory
// only if that is what the voter waits for, because the operator has not been asked about it otherwise.
// An answer to WaitReasonInterruptedRecovery states that no other process exists, so it takes the name from none.
func (r *Replica) AttestTakeover() {
	waitReason, _ := r.FindWaitReason()
	if waitReason == WaitReasonInterruptedRecovery {
		r.takeover.isNoReplacementAttested = true
		return
	}
	r.takeover.isAttested, r.takeover.isOriginAttested = true, r.takeover.isOriginAttested || waitReason == WaitReasonUnprovenOrigin
	r.takeover.attestedIncarnation, r.takeover.isContactPending = r.announced, r.phase == PhaseRetired
	if r.phase == PhaseRetired {
		r.startAsking()
	}
}

// recordQuarantinedIncarnation lets the next attestation cover stated, which this voter adopts only afterwards.
func (t *takeover) recordQuarantinedIncarnation(stated Incarnation) {
	if !t.isAttested && t.quarantinedIncarnation.isBefore(stated) {
		t.quarantinedIncarnation = stated
	}
}

// limitAttestation ends the attestation if the process with the incarnation reported may have started after it.
func (t *takeover) limitAttestation(reported Incarnation) {
	if reported != t.quarantinedIncarnation && t.attestedIncarnation.isBefore(reported) {
		t.isAttested = false
	}
}

// expireTakeoverAttestation precedes each message from sender. While this voter heard no majority, a replacement can have
// recovered below an incarnation whose fence never completed, which hides it from limitAttestation.
// A disk that lost data counts as lost even with the attestation, so it keeps that.
func (r *Replica) expireTakeoverAttestation(sender VoterID) {
	switch t := &r.takeover; {
	case !t.isAttested || r.state.HasLostData || r.isFenced():
	case r.isMajorityWithSelf(r.IsHeard):
		t.isContactPending = false
	case !t.isContactPending && !r.IsHeard(sender):
		t.isAttested = false
	}
}

// ReportDisconnect tells the replica that a connection to process nonce of voter id has ended, so that
// its successor need not wait for the name. The next message of that process cancels the report.
func (r *Replica) ReportDisconnect(id VoterID, nonce Nonce) {
	if r.contacts[id].nonce == nonce {
		r.contacts[id].flags &^= FlagOwner
	}
}

// isOwner reports whether this process has announced an incarnation of its own.
func (r *Replica) isOwner() bool {
	return r.isFenced() || r.phase == PhaseFencing && r.recovery.incarnationWritten == 0
}

// isNameInUse reports whether another process owns the sender's name and is running. An owner that
// is still recovering yields to a sender with a longer log.
func (r *Replica) isNameInUse(message *Message) bool {
	owner := &r.contacts[message.From]
	return r.isInContact(message.From) && owner.flags.Has(FlagOwner) && owner.nonce != message.Nonce && !message.Flags.Has(FlagOwner) &&
		(owner.flags.Has(FlagTrusted) || !owner.last.IsBehind(message.Last)) &&
		(message.Kind == KindIncarnationQuery || !r.state.Vector[message.From].isBefore(message.Vector[message.From]))
}

func (r *Replica) reportsNameInUse(id VoterID) bool {
	return r.phase == PhaseAsking && !r.takeover.isAttested && r.recovery.asked[id].flags.Has(FlagNameInUse)
}

// isUnattestedTakeover reports whether this voter's latest incarnation belongs to another
// machine. That machine may only be partitioned, with the last copy of a committed batch, so this
// one must not substitute for it in a set of all voters.
func (r *Replica) isUnattestedTakeover() bool {
	return r.phase == PhaseAsking && (!r.takeover.isOriginAttested && r.lacksProvenance() || !r.takeover.isAttested &&
		(r.now < r.takeover.disputedUntil || r.announced != r.state.Vector[r.config.Self] && r.announced.Address != r.config.Address))
}

// isCopyingFirst reports whether this voter pulls committed batches before its fence.
func (r *Replica) isCopyingFirst() bool {
	return r.phase == PhaseAsking && !r.isTrusted() && r.hasTrustedPeers(&r.recovery.asked) &&
		(r.announced.Address != r.config.Address || r.isAheadOfTrustedPeers(&r.recovery.asked))
}

// deferClaim reports whether the name became free only recently, or the log still lacks what was committed then.
func (r *Replica) deferClaim() bool {
	t := &r.takeover
	if r.now < t.earliestClaimAt && !t.isAttested {
		return true
	}
	if !r.isCopyingFirst() {
		return false
	}
	if t.copyIndex == 0 {
		for _, reply := range r.recovery.asked {
			if reply.flags.Has(FlagTrusted) {
				t.copyIndex = max(t.copyIndex, reply.commit.Index)
			}
		}
	}
	return r.log.commitIndex < t.copyIndex
}

func (r *Replica) isDisplaced() bool {
	return r.phase == PhaseRetired || r.phase == PhaseAsking && r.now < r.takeover.earliestClaimAt
}

func (r *Replica) tickTakeover() {
	t := &r.takeover
	// A peer that has stopped answering may no longer hear the owner, or be trusted.
	r.discardReports(&r.recovery.asked, func(id VoterID) bool {
		return r.phase == PhaseAsking && r.now.Sub(r.recovery.asked[id].receivedAt) > PauseTimeout
	})
	if r.countPeers(r.reportsNameInUse) < r.majority {
		t.inUseSince = clock.Never
		return
	}
	if t.inUseSince = min(t.inUseSince, r.now); r.now.Sub(t.inUseSince) < displacementDelay {
		return
	}
	t.earliestClaimAt = r.now.Add(displacementDelay)
	if stored := r.state.Vector[r.config.Self]; stored.Nonce != 0 && stored != r.announced {
		r.phase = PhaseRetired
	}
}
