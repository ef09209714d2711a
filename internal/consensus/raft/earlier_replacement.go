package raft

import "github.com/quorlog/quorlog/internal/base/wire"

// earlierReplacement is the evidence of a replacement that ran a release before wire.FeatureLevel3. Those raise an incarnation's
// number by 1, so the replaced directory may hold a higher incarnation whose fence never completed; see getNumberIncrement.
// A peer that missed a move of this directory states the same, so the evidence only prevents an attestation.
type earlierReplacement struct {
	// overtaken has, for each peer, an incarnation that may be such a replacement's and that this process has erased from its vector.
	overtaken Vector
	// isOwnFenceComplete is true if this process started with a marker, or has been verified.
	isOwnFenceComplete bool
	// isReported is true from a peer's statement of such an incarnation of this voter until it is verified.
	isReported bool
	// mayHaveOutranked is true, until this voter is verified, if it started with DiskImage.IsIncarnationUnverified, or has stored an incarnation while untrusted.
	mayHaveOutranked bool
}

// mayHaveReplaced reports whether i may belong to a replacement of the directory that has the higher incarnation stored.
func (i Incarnation) mayHaveReplaced(stored Incarnation) bool {
	return i.Nonce != 0 && i.isBefore(stored) && i.Address != stored.Address && stored.Number-i.Number < movedIncrement/2
}

// mayBeReplaced is false once this log has wire.FeatureLevel3, because no earlier release has run since then.
func (r *Replica) mayBeReplaced() bool {
	isUnexcluded := r.earlierReplacement.mayHaveOutranked && !r.takeover.isNoReplacementAttested
	return (r.earlierReplacement.isReported || isUnexcluded) && r.health.FeatureLevel < wire.FeatureLevel3
}

// expireNoReplacementAttestation precedes each message from sender. The attestation describes the past, and a replacement
// can have recovered unnoticed while this voter heard no majority. A trusted voter that is past its ask has heard one since.
func (r *Replica) expireNoReplacementAttestation(sender VoterID) {
	if r.takeover.isNoReplacementAttested && !r.IsHeard(sender) && !r.isMajorityWithSelf(r.IsHeard) && (r.phase == PhaseAsking || !r.isTrusted()) {
		r.takeover.isNoReplacementAttested = false
	}
}

// findReplacementWaitReason requires mayBeReplaced.
func (r *Replica) findReplacementWaitReason() WaitReason {
	if r.earlierReplacement.isReported {
		return WaitReasonPossibleReplacement
	}
	return WaitReasonInterruptedRecovery
}

// recordIncompleteRecovery precedes the write of a new incarnation. That of a trusted process outranks no replacement; see chooseIncarnation.
func (r *Replica) recordIncompleteRecovery() {
	if !r.isTrusted() {
		r.earlierReplacement.mayHaveOutranked, r.recovery.isIntact = true, false
	}
}

// selectAskedIncarnation returns the entry for the sender of ask in the reply. The ask itself may have erased the replacement's.
func (r *Replica) selectAskedIncarnation(ask *Message) Incarnation {
	known, stated := r.state.Vector[ask.From], ask.Vector[ask.From]
	if overtaken := r.earlierReplacement.overtaken[ask.From]; overtaken.mayHaveReplaced(stated) && !stated.isBefore(known) {
		return overtaken
	}
	return known
}

// observeAskedIncarnation records the entry for this voter in a reply to its ask.
func (r *Replica) observeAskedIncarnation(stated Incarnation) {
	if e := &r.earlierReplacement; !e.isOwnFenceComplete && stated.mayHaveReplaced(r.state.Vector[r.config.Self]) {
		e.isReported = true
		r.recovery.isIntact = r.recovery.isIntact && !r.mayBeReplaced()
	}
}
