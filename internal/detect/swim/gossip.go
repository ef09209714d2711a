package swim

import (
	"container/list"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// gossipQueue holds the members whose records await gossip, each at most once. The newest is
// first, so that a death does not wait behind the backlog of a mass join.
type gossipQueue struct {
	members list.List
	// hasUnsent is true if members has a record that the next round must send.
	hasUnsent bool
	// recent has the last members that were pushed since the previous heartbeat, oldest first.
	recent []*member
}

// push has the next round send the record of m.
func (q *gossipQueue) push(m *member) {
	q.pushThrottled(m)
	q.hasUnsent = true
}

// pushThrottled sends the record of m no sooner than gossipRepeatDelay after the last gossip packet,
// unless a round sends it.
func (q *gossipQueue) pushThrottled(m *member) {
	q.remove(m)
	m.queueElement, m.remainingGossipRounds = q.members.PushFront(m), gossipRounds
	q.recent = append(q.recent[max(0, len(q.recent)+1-maxHeartbeatRecords):], m)
}

func (q *gossipQueue) remove(m *member) {
	q.endRounds(m)
	q.recent = slices.DeleteFunc(q.recent, func(other *member) bool { return other == m })
}

// endRounds leaves the record of m to the next heartbeat.
func (q *gossipQueue) endRounds(m *member) {
	if m.queueElement != nil {
		q.members.Remove(m.queueElement)
		m.queueElement = nil
	}
}

// halveBacklog drops the oldest records of a long queue. It is called when a peer has the same
// view: after a mass join, state exchanges converge seconds before the queues would drain.
func (q *gossipQueue) halveBacklog() {
	for length := max(minBacklogLength, q.members.Len()/2); q.members.Len() > length; {
		q.remove(q.members.Back().Value.(*member))
	}
}

// packetBuilder adds records to a packet of at most MaxPacketBytes.
type packetBuilder struct {
	packet  packet
	encoder wire.Encoder
}

func (n *Node) newPacketBuilder(p packet) packetBuilder {
	return packetBuilder{packet: p, encoder: wire.Encoder{Buffer: n.encodePacket(p)}}
}

// addRecord returns false from the first record that does not fit.
func (b *packetBuilder) addRecord(r record) bool {
	if r.encode(&b.encoder); len(b.encoder.Buffer) > MaxPacketBytes {
		return false
	}
	b.packet.records = append(b.packet.records, r)
	return true
}

// sendGossip sends one packet to gossipFanout peers, whatever the length of the queue.
func (n *Node) sendGossip() {
	builder := n.newPacketBuilder(packet{kind: kindGossip})
	element := n.queue.members.Front()
	endsRecord := false
	for element != nil {
		m := element.Value.(*member)
		if !builder.addRecord(m.exportRecord(n.now)) {
			break
		}
		element = element.Next()
		if m.remainingGossipRounds--; m.remainingGossipRounds == 0 {
			n.queue.endRounds(m)
			endsRecord = true
		}
	}
	n.queue.hasUnsent, n.lastGossip = element != nil, n.now
	if endsRecord && n.successor != nil {
		n.multicastPacket(append(n.livePeers.sampleMembers(n.random, gossipFanout-1, n.successor), n.successor), builder.packet)
	} else if len(builder.packet.records) > 0 {
		n.multicastPacket(n.livePeers.sampleMembers(n.random, gossipFanout, nil), builder.packet)
	}
}

// getRepeatDeadline returns when the queued records are sent again, unless a round sends them.
func (n *Node) getRepeatDeadline() clock.Instant {
	if n.queue.hasUnsent || n.queue.members.Len() == 0 {
		return clock.Never
	}
	return n.lastGossip.Add(gossipRepeatDelay)
}

// attachRecentRecords returns heartbeat with the records that were queued since the previous one.
func (n *Node) attachRecentRecords(heartbeat packet) packet {
	if len(n.queue.recent) == 0 {
		return heartbeat
	}
	builder := n.newPacketBuilder(heartbeat)
	for _, m := range slices.Backward(n.queue.recent) {
		if !m.awaitsRefusal() { // See handleSuspicionReport.
			builder.addRecord(m.exportRecord(n.now))
		}
	}
	n.queue.recent = nil
	return builder.packet
}
