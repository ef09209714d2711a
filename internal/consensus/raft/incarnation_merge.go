package raft

// acceptsVector reports whether this voter adopts the incarnations that message states.
//
// A clone's directory whose cold start was interrupted has no epoch of its own, but has incarnations that never existed
// here, and they would supersede every voter at once. A fenced voter counts nothing from a sender that is not
// fenced, so it may ignore what that sender knows. It must not once the untrusted voters are a
// majority, because they can then recover only with a current reply from every voter.
func (r *Replica) acceptsVector(message *Message) bool {
	isUntrusted := func(id VoterID) bool { return r.isInContact(id) && !r.contacts[id].flags.Has(FlagTrusted) }
	if !r.isFenced() || message.Flags.Has(FlagTrusted) || message.Kind.isFromFencedSender() {
		return true
	}
	untrustedCount := r.countPeers(isUntrusted)
	if !r.isTrusted() {
		untrustedCount++
	}
	return untrustedCount >= r.majority
}

// mergeVector adopts higher incarnations, and erases what was counted from the superseded ones.
func (r *Replica) mergeVector(message *Message) {
	acceptsVector, hasChanged := r.acceptsVector(message), false
	for _, id := range r.peerIDs {
		stated, isClaim := message.Vector[id], id == message.From && (message.Kind == KindFence || message.Flags.Has(FlagOwner))
		if (isClaim || message.Flags.Has(FlagTrusted)) && r.recovery.confirmedVector[id].isBefore(stated) {
			r.recovery.confirmedVector[id] = stated
			// A disputed report is from an incarnation below stated, which the merge may already have.
			if stated.isBefore(r.state.Vector[id]) || r.recovery.asked[id].isDisputed || r.recovery.fenced[id].isDisputed {
				r.cancelReports(id)
			}
		}
		if (isClaim || acceptsVector) && r.state.Vector[id].isBefore(stated) {
			r.raiseIncarnation(id, stated)
			hasChanged = true
		}
	}
	if hasChanged {
		r.persistState()
	}
	isVouched := message.Kind == KindKeepalive && message.Flags.Has(FlagSuperseded)
	if own := message.Vector[r.config.Self]; (acceptsVector || isVouched) && r.announced.isBefore(own) {
		r.handleSupersession(own)
	}
}

// mergeVerifiedNumbers separates the supersessions that prove a lost disk from the others. An incarnation that was abandoned before
// it was verified, as in a clone whose cold start was interrupted, can make any number of intact voters look rolled back.
// A directory that heard a verified voter in a clone has the clone's epoch.
func (r *Replica) mergeVerifiedNumbers(message *Message) {
	state, number := &r.state, message.Vector[message.From].Number
	// No directory is below the initial incarnation, so a new cluster writes nothing here.
	if r.hasEpoch() && message.Flags.Has(FlagVerified) && max(state.VerifiedNumbers[message.From], initialNumber) < number {
		state.VerifiedNumbers[message.From] = number
		r.persistState()
	}
	if r.hasEpoch() && state.IsSuperseded && !state.LacksVerifiedIncarnation && state.Vector[r.config.Self].Number < message.VerifiedNumber {
		state.LacksVerifiedIncarnation = true
		r.persistState()
	}
}

// raiseIncarnation leaves it to the caller to persist the state.
func (r *Replica) raiseIncarnation(id VoterID, stated Incarnation) {
	r.state.Vector[id] = stated
	r.processes[id].statedAddressExpiresAt = r.now
	r.cancelReports(id)
	r.election.ballots[id] = ballot{}
	if r.leading != nil {
		r.resetProgress(id)
	}
}

func (r *Replica) cancelReports(id VoterID) {
	r.contacts[id], r.recovery.fenced[id], r.recovery.fenceRequests[id] = contact{}, report{}, 0
	if r.phase == PhaseAsking {
		r.recovery.asked[id] = report{}
	}
}

// isOutdated reports whether the sender's incarnation is superseded. Until its own fence is complete,
// a voter prefers the word of trusted peers to that of its disk.
func (r *Replica) isOutdated(message *Message) bool {
	known := &r.state.Vector
	if !r.isFenced() && message.Flags.Has(FlagTrusted) && message.Kind != KindFence {
		known = &r.recovery.confirmedVector
	}
	return message.Vector[message.From].isBefore(known[message.From])
}

// replyToOutdatedSender tells the sender of its higher incarnation. A fenced sender ignores the vector of an untrusted
// voter, so the reply marks an incarnation that is vouched for. Otherwise:
//
//  1. X sends a fence, which is delayed, and loses its disk. It recovers with the same number and a lower nonce.
//  2. The fence reaches only this voter, while it is recovering.
//  3. This voter drops every report of X, and X never learns why.
func (r *Replica) replyToOutdatedSender(message *Message) {
	if !r.maySend(KindKeepalive) {
		return
	}
	reply := r.setSenderFields(message.From, Message{Kind: KindKeepalive})
	if confirmedVector := r.recovery.confirmedVector[message.From]; !r.isTrusted() && message.Vector[message.From].isBefore(confirmedVector) {
		reply.Vector[message.From] = confirmedVector
		reply.Flags |= FlagSuperseded
	}
	r.effects.Replies = append(r.effects.Replies, reply)
}

// handleSupersession reacts to an incarnation of this slot that this disk never recorded.
func (r *Replica) handleSupersession(higher Incarnation) {
	stored := r.state.Vector[r.config.Self]
	r.announced, r.isAnnouncedReported, r.presenceAt = higher, true, r.now
	if !stored.isBefore(higher) {
		return // The incarnation that is being written is higher still.
	}
	// An equal number proves nothing: an earlier process may have abandoned it before this disk recovered.
	// A false loss, beside a minority of true ones, would stop the cluster.
	isLater := higher.Number > stored.Number && (r.phase == PhaseAsking || r.phase == PhaseVerified)
	r.state.IsSuperseded = r.state.IsSuperseded || isLater || higher.Address != r.config.Address
	r.state.HasLostData = r.state.HasLostData || higher.GetGeneration() > stored.GetGeneration()
	r.recovery.isIntact, r.recovery.isAttested = false, false
	if r.phase == PhaseAsking {
		r.persistState()
		return
	}
	r.startAsking()
}
