package raft

// acceptsVector reports whether this voter adopts the incarnations that message states.
//
// A directory from a copy of the cluster has incarnations that never existed in this one, and they
// would supersede every voter at once. A fenced voter counts nothing from a sender that is not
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
			if r.state.Vector[id].mayHaveReplaced(stated) {
				r.earlierReplacement.overtaken[id] = r.state.Vector[id]
			}
			r.state.Vector[id], hasChanged = stated, true
			r.cancelReports(id)
			r.election.ballots[id] = ballot{}
			if r.leading != nil {
				r.resetProgress(id)
			}
		}
	}
	if message.Flags.Has(FlagOwner) && message.Flags.Has(FlagTrusted) && message.Vector[message.From] == r.state.Vector[message.From] {
		r.earlierReplacement.overtaken[message.From] = Incarnation{}
	}
	if hasChanged {
		r.persistState()
	}
	isVouched := message.Kind == KindKeepalive && message.Flags.Has(FlagSuperseded)
	if own := message.Vector[r.config.Self]; (acceptsVector || isVouched) && r.announced.isBefore(own) {
		r.handleSupersession(own, message.Flags.Has(FlagTrusted))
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
	reply := r.setSenderFields(message.From, Message{Kind: KindKeepalive})
	if confirmedVector := r.recovery.confirmedVector[message.From]; !r.isTrusted() && message.Vector[message.From].isBefore(confirmedVector) {
		reply.Vector[message.From] = confirmedVector
		reply.Flags |= FlagSuperseded
	}
	r.effects.Replies = append(r.effects.Replies, reply)
}

// handleSupersession reacts to an incarnation of this voter that this disk never recorded.
func (r *Replica) handleSupersession(higher Incarnation, isSenderTrusted bool) {
	stored := r.state.Vector[r.config.Self]
	r.announced, r.isAnnouncedReported = higher, true
	r.takeover.limitAttestation(higher)
	if !stored.isBefore(higher) {
		return // The incarnation that is being written is higher still.
	}
	// An equal number at this address proves nothing: an earlier process may have abandoned it before this
	// disk recovered. A false loss, beside a minority of true ones, would stop the cluster indefinitely.
	// A replacement is recorded in every phase: once this disk has a higher number, nothing else shows it to an attested process.
	isReplacement := !r.state.HasLostData && higher.Number-stored.Number >= movedIncrement/2
	if isReplacement || higher.Address != r.config.Address || higher.Number > stored.Number && (r.phase == PhaseAsking || r.phase == PhaseVerified) {
		r.provenance.isSupersessionUnconfirmed = !isSenderTrusted && (r.provenance.isSupersessionUnconfirmed || !r.state.IsSuperseded)
		r.state.IsSuperseded = true
		// The other process is running, and until its fence is complete no peer reports the name in use.
		if r.isOwner() {
			r.takeover.earliestClaimAt = r.now.Add(displacementDelay)
		}
	}
	r.takeover.isNoReplacementAttested = false
	if r.recovery.isIntact = false; r.phase == PhaseAsking {
		r.persistState()
		return
	}
	r.startAsking()
}
