package raft

// setSenderFields fills the fields that describe the sender. Messages are never held back after this:
// an acknowledgement that left with a vector from before a fence would revive the fenced
// voter's earlier acknowledgement at the leader.
func (r *Replica) setSenderFields(to VoterID, message Message) Message {
	message.To, message.From, message.Nonce = to, r.config.Self, r.nonce
	message.ClusterID, message.Term, message.Epoch = r.state.ClusterID, r.state.Term, r.state.Epochs.Current
	if r.isEpochConfirmed() {
		message.Vector, message.VerifiedNumber = r.state.Vector, r.state.VerifiedNumbers[to]
	}
	if r.isEpochConfirmed() || r.awaitsOriginProof() {
		message.Vector[r.config.Self] = r.announced
	}
	message.Last, message.Commit = r.log.getLast(), r.log.getCommit()
	message.Flags |= r.getSenderFlags()
	return message
}

func (r *Replica) getSenderFlags() Flags {
	return FlagForwarding | flagIf(r.state.IsEstablished, FlagEstablished) |
		flagIf(r.isTrusted(), FlagTrusted) |
		flagIf(r.phase == PhaseVerified, FlagVerified) |
		flagIf(r.isLearner(), FlagLearner) |
		flagIf(r.hasCommittedAssignment(), FlagAssignments) |
		flagIf(r.hasAnnouncedIncarnation(), FlagOwner) |
		flagIf(r.isAnnouncedReported, FlagReportedIncarnation) |
		flagIf(r.countsAsLost(), FlagLostData) |
		flagIf(r.state.HasLostData, FlagKnownLoss) |
		flagIf(r.wasProvisional(), FlagProvisional) |
		flagIf(r.canLead() && !r.health.IsStorageFull && !r.IsBlockedFromMajority(), FlagCanLead) |
		flagIf(r.isBacklogged(), FlagBacklogged) |
		flagIf(r.health.IsStorageFull, FlagStorageFull) |
		flagIf(r.health.IsReserveLow, FlagReserveLow)
}

// maySend silences a voter that is inert or whose epoch is unconfirmed, except for the kinds whose receiver merges nothing.
func (r *Replica) maySend(kind MessageKind) bool {
	return kind == KindEpochQuery || kind == KindEpochReply || kind == KindInvitationReply || r.isEpochConfirmed() && !r.isInert()
}

func (r *Replica) sendMessage(to VoterID, message Message) {
	if r.maySend(message.Kind) {
		r.effects.Messages = append(r.effects.Messages, r.setSenderFields(to, message))
	}
}

func (r *Replica) broadcastMessage(message Message) {
	for _, id := range r.peerIDs {
		r.sendMessage(id, message)
	}
}

func (r *Replica) replyToProcess(request *Message, reply Message) {
	if r.maySend(reply.Kind) {
		r.effects.Replies = append(r.effects.Replies, r.setSenderFields(request.From, reply))
	}
}
