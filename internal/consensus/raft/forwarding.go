package raft

import (
	"math"

	"github.com/quorlog/quorlog/internal/base/event"
)

// A leader whose link is congested sends its batches to two voters, the forwarders. For each other
// voter it sends a forwarder only the header of the KindAppend, and the forwarder adds the batches
// from its own tail. The leader still keeps every voter's progress, and replies go directly to it.
//
// The receiver processes exactly the message that the leader would have sent, so no safety rule
// depends on the route. fan_out.go selects the routes.

// sendAppend sends batches, which may be empty, after the sentIndex of voter id.
func (r *Replica) sendAppend(id VoterID, batches []event.Batch) {
	p := &r.leading.progress[id]
	previous := r.log.getLogPosition(p.sentIndex)
	p.sentIndex += event.Index(len(batches))
	if forwarder := r.GetForwarder(id); forwarder != NoVoter {
		r.sendMessage(forwarder, Message{Kind: KindForwardRequest, Round: p.epoch, Previous: previous, Peer: id, End: r.log.getLogPosition(p.sentIndex)})
	} else {
		r.sendMessage(id, Message{Kind: KindAppend, Round: p.epoch, Previous: previous, Batches: batches})
	}
}

// getSendLimit returns the last index that may be sent to voter id. A request follows the forwarder's
// own copy on one connection, so the forwarder has the batches when it arrives.
func (r *Replica) getSendLimit(id VoterID) event.Index {
	switch forwarder := r.GetForwarder(id); {
	case forwarder == NoVoter:
		return r.log.getLastIndex()
	case r.hasRecentReply(id):
		return r.leading.progress[forwarder].sentIndex
	}
	return 0 // A whole window would wait for a paused voter, and then fill the forwarder's link.
}

// handleForwardRequest drops a request for batches that the tail lacks. The leader treats that as a loss.
func (r *Replica) handleForwardRequest(request *Message) {
	// This log may have a deposed leader's batches at the same indexes. The chained checksum of End excludes them.
	hasBatches := r.log.contains(request.Previous) && r.log.contains(request.End)
	if !r.isPeer(request.Peer) || !hasBatches && request.Previous != request.End {
		return
	}
	forwarded := *request
	forwarded.Kind, forwarded.To, forwarded.Peer = KindForwardedAppend, request.Peer, r.config.Self
	forwarded.VerifiedNumber = 0 // It is this voter's. The receiver gets its own with each heartbeat.
	forwarded.Batches = r.log.listBatches(request.Previous.Index, request.End.Index, math.MaxInt64)
	r.effects.Messages = append(r.effects.Messages, forwarded)
}

// isFromCurrentLeader reports whether this voter follows the process that created message, and is connected to it.
// A forwarded append requires that: it must not withdraw a suspicion, or bypass the checks of a direct connection.
func (r *Replica) isFromCurrentLeader(message *Message) bool {
	return message.Term == r.state.Term && message.From == r.following.leader &&
		r.isConnected(message.From) && r.contacts[message.From].nonce == message.Nonce
}

// isConnected is false from ReportDisconnect until the next message of the fenced voter id.
func (r *Replica) isConnected(id VoterID) bool { return r.contacts[id].flags.Has(FlagOwner) }
