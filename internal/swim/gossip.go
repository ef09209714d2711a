package swim

import (
	"container/list"

	"github.com/quorlog/quorlog/internal/wire"
)

// Each member forwards a new record to 12 peers, which misses a fraction of e^-12 at any
// cluster size. State exchanges reach the rest.
const (
	gossipFanout = 3
	gossipRounds = 4
	// minBacklogLength is the queue length above which records may be dropped.
	minBacklogLength = 48
)

// gossipQueue holds the members whose records await gossip, each at most once. The newest is
// first, so that a death does not wait behind the backlog of a mass join.
type gossipQueue struct {
	members list.List
}

func (q *gossipQueue) push(m *member) {
	q.remove(m)
	m.queueElement, m.remainingGossipRounds = q.members.PushFront(m), gossipRounds
}

func (q *gossipQueue) remove(m *member) {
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

// sendGossip sends one packet to gossipFanout peers, whatever the length of the queue.
func (n *Node) sendGossip() {
	element := n.queue.members.Front()
	if element == nil {
		return
	}
	gossip := packet{kind: kindGossip}
	encoder := wire.Encoder{Buffer: n.encodePacket(gossip)}
	for element != nil {
		m := element.Value.(*member)
		element = element.Next()
		exported := m.exportRecord(n.now)
		if exported.encode(&encoder); len(encoder.Buffer) > MaxPacketBytes {
			break
		}
		gossip.records = append(gossip.records, exported)
		if m.remainingGossipRounds--; m.remainingGossipRounds == 0 {
			n.queue.remove(m)
		}
	}
	n.multicastPacket(n.livePeers.sample(n.random, gossipFanout, nil), gossip)
}
