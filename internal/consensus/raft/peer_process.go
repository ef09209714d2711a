package raft

import "github.com/quorlog/quorlog/internal/base/clock"

// slotProcesses is what a voter has heard from the processes that claim one slot. It guides only dials and assignments.
type slotProcesses struct {
	// heardUntil is PauseTimeout after the last message from the slot's address, also one that was dropped.
	heardUntil clock.Instant
	// ownerNonce is the last process that was no learner. ownerExpiresAt is PauseTimeout after its last message.
	ownerNonce     Nonce
	ownerExpiresAt clock.Instant
	// statedAddress belongs to a higher incarnation than this voter's vector has.
	statedAddress          string
	statedAddressExpiresAt clock.Instant
}

// StepUndialed processes a message from a process that no dial of its slot's address has reached. Such a sender may belong to
// a clone or be one of two under a DNS name, so only an operator's invitation is merged, and nothing is counted.
func (r *Replica) StepUndialed(now clock.Instant, message *Message) {
	r.advanceTime(now)
	isAutomaticInvitation := message.Kind == KindInvitation && !message.Flags.Has(FlagLagging)
	if !r.isAddressedToSelf(message) || message.Kind == KindForwardedAppend || !isAutomaticInvitation && r.stepInvitation(message) {
		return
	}
	r.observeStatedAddress(message)
	known, stated := r.state.Vector[message.From], message.Vector[message.From]
	switch {
	case message.Kind == KindBootstrap:
		r.stateSlotAddress(message)
	case message.ClusterID != r.state.ClusterID:
	case message.Kind == KindEpochQuery:
		r.handleEpochQuery(message)
	case stated.GetGeneration() < known.GetGeneration() || stated.Address != known.Address:
		r.stateSlotAddress(message)
	case stated == known && message.Flags.Has(FlagOwner):
		r.observeOwner(message) // The dial may have reached a second process.
	}
}

// stateSlotAddress tells an empty or replaced directory that it is a learner. It ignores a KindKeepalive, which may be such a reply.
func (r *Replica) stateSlotAddress(request *Message) {
	if request.Kind != KindKeepalive && r.isTrusted() {
		r.replyToProcess(request, Message{Kind: KindKeepalive})
	}
}

// observeStatedAddress lets a voter that missed the assignments of all its peers find them. One with a leader learns of assignments from that.
// An initial voter ignores other clusters, although its ID is provisional: any that once had a voter at its address still dials it.
func (r *Replica) observeStatedAddress(message *Message) {
	known, stated := r.state.Vector[message.From], message.Vector[message.From]
	isSameCluster := message.Flags.Has(FlagEstablished) && (r.phase == PhaseBootstrapping || message.ClusterID == r.state.ClusterID)
	isNeeded := r.leading == nil && r.following.leader == NoVoter && !r.isInContact(message.From)
	if isSameCluster && isNeeded && known.isBefore(stated) && known.Address != stated.Address {
		r.processes[message.From].statedAddress = stated.Address
		r.processes[message.From].statedAddressExpiresAt = r.now.Add(PauseTimeout)
	}
}

// GetAddress returns the address at which to dial a slot, or "" if none is known.
func (r *Replica) GetAddress(id VoterID) string {
	if processes := &r.processes[id]; r.now < processes.statedAddressExpiresAt {
		return processes.statedAddress
	}
	if id == r.config.Self {
		return r.announced.Address
	}
	return r.state.Vector[id].Address
}

// IsHeard reports whether a process runs at the address of slot id, even if this voter drops its messages.
func (r *Replica) IsHeard(id VoterID) bool { return r.now < r.processes[id].heardUntil }

func (r *Replica) observeOwner(message *Message) {
	if processes := &r.processes[message.From]; !message.Flags.Has(FlagLearner) {
		processes.ownerNonce, processes.ownerExpiresAt = message.Nonce, r.now.Add(PauseTimeout)
	} else if processes.ownerNonce == message.Nonce {
		processes.ownerExpiresAt = r.now
	}
}

func (r *Replica) isOwnerConnected(id VoterID) bool { return r.now < r.processes[id].ownerExpiresAt }

// ReportDisconnect tells the replica that a connection to process nonce of voter id has ended, so that
// its successor need not wait for a timeout. The next message of that process cancels the report.
func (r *Replica) ReportDisconnect(id VoterID, nonce Nonce) {
	if r.contacts[id].nonce == nonce {
		r.contacts[id].flags &^= FlagOwner
	}
	if r.processes[id].ownerNonce == nonce {
		r.processes[id].ownerExpiresAt = r.now
	}
}
