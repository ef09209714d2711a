package raft

// setSenderFields fills the fields that describe the sender. Messages are never held back after this:
// an acknowledgement that left with a vector from before a fence would revive the fenced
// voter's earlier acknowledgement at the leader.
func (r *Replica) setSenderFields(to VoterID, message Message) Message {
	message.To, message.From, message.Nonce = to, r.config.Self, r.nonce
	message.ClusterID, message.Term, message.Vector = r.state.ClusterID, r.state.Term, r.state.Vector
	message.Vector[r.config.Self] = r.announced
	message.Last, message.Commit = r.log.getLast(), r.log.getCommit()
	message.Flags |= FlagForwarding | flagIf(r.state.IsEstablished, FlagEstablished) |
		flagIf(r.isTrusted(), FlagTrusted) |
		flagIf(r.isOwner(), FlagOwner) |
		flagIf(r.isAnnouncedReported, FlagReportedIncarnation) |
		flagIf(r.countsAsLost(), FlagLostData) |
		flagIf(r.wasProvisional(), FlagProvisional) |
		flagIf(r.canLead() && !r.health.IsStorageFull && !r.IsBlockedFromMajority(), FlagCanLead) |
		flagIf(r.isBacklogged(), FlagBacklogged) |
		flagIf(r.health.IsStorageFull, FlagStorageFull)
	return message
}

func (r *Replica) sendMessage(to VoterID, message Message) {
	r.effects.Messages = append(r.effects.Messages, r.setSenderFields(to, message))
}

func (r *Replica) broadcastMessage(message Message) {
	if r.isOriginRefuted() {
		return
	}
	for _, id := range r.peerIDs {
		r.sendMessage(id, message)
	}
}

func (r *Replica) replyToProcess(request *Message, reply Message) {
	r.effects.Replies = append(r.effects.Replies, r.setSenderFields(request.From, reply))
}
