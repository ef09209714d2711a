package raft

import "time"

// directPeriod is how long a voter gets its own copies after it has missed a batch.
const directPeriod = time.Second

// Forwarding, on KindAppend, asks the receiver to pass the message on to another voter.
//
// The forwarded message is the one that the leader would have sent itself, and its reply goes
// straight to the leader. The forwarding voter is thus part of the network, which may lose, delay
// and reorder messages, and no safety rule depends on it.
type Forwarding struct {
	To VoterID
	// Round is 0 unless the message is to be forwarded.
	Round uint64
}

// sendToPeers calls send for every other voter. With Config.ForwardsBatches, two voters that get
// the same single message share one copy on the leader's link.
func (r *Replica) sendToPeers(send func(VoterID)) {
	const none = -1
	unpairedIndex := none
	for _, id := range r.peerIDs {
		index := len(r.effects.Messages)
		send(id)
		r.leading.progress[id].forwarder = NoVoter
		if len(r.effects.Messages) != index+1 || !r.canShareCopy(id) {
			continue
		}
		messages := r.effects.Messages
		if added := &messages[index]; unpairedIndex != none && hasSameBatches(added, &messages[unpairedIndex]) {
			messages[unpairedIndex].Forwarding = Forwarding{To: id, Round: added.Round}
			r.leading.progress[id].forwarder = messages[unpairedIndex].To
			r.effects.Messages, unpairedIndex = messages[:index], none
		} else {
			unpairedIndex = index
		}
	}
}

// canShareCopy requires five voters: the leader and one pair then commit while the other pair's
// forwarding voter is stalled.
func (r *Replica) canShareCopy(id VoterID) bool {
	return r.config.ForwardsBatches && r.config.VoterCount == MaxVoters && r.isReplicating(id) && r.now >= r.leading.progress[id].directUntil
}

func hasSameBatches(a, b *Message) bool {
	return a.Previous == b.Previous && len(a.Batches) == len(b.Batches)
}

func (r *Replica) forwardAppend(message *Message) {
	if target := message.Forwarding; target.Round != 0 && r.isPeer(target.To) {
		forwarded := *message
		forwarded.To, forwarded.Round, forwarded.Forwarding = target.To, target.Round, Forwarding{}
		r.effects.Messages = append(r.effects.Messages, forwarded)
	}
}
