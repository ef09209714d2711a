package swim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// nameConflict decides what to do about a live record that has this node's name and another
// address. If that process answers pings, it is a duplicate and keeps the name. Otherwise it is
// this node's predecessor. Refuting at once would make two live processes refute each other
// without end.
type nameConflict struct {
	// holder is nil unless a check is running.
	holder          *record
	remainingRounds int
	// nextCheck and delay slow down two live processes that cannot reach each other.
	nextCheck clock.Instant
	delay     time.Duration
	// takeoverIncarnation is the last incarnation that superseded another process's record.
	takeoverIncarnation uint64
}

// mergeOwnRecord handles a record that has this node's name.
func (n *Node) mergeOwnRecord(r record) {
	if n.self.state == stateLeft || r.compare(&n.self.record) <= 0 {
		return
	}
	c := &n.conflict
	switch {
	case r.processID == n.self.processID:
		n.health.raisePenalty()
		n.refuteRecord(&r)
	case r.Address == n.self.Address || !r.state.isLive():
		n.refuteRecord(&r)
	case c.holder == nil && n.now >= c.nextCheck:
		c.delay = conflictBackoff.GetDelay(c.delay)
		c.holder, c.remainingRounds, c.nextCheck = new(r), conflictRounds, n.now.Add(c.delay)
	}
}

func (n *Node) refuteRecord(r *record) {
	refutation := n.self.record
	refutation.incarnation = max(refutation.incarnation, r.incarnation+1)
	n.setRecord(n.self, signRecord(n.signer, refutation))
	n.queue.push(n.self)
	if r.processID != n.self.processID {
		n.conflict.takeoverIncarnation = refutation.incarnation
	}
}

func (n *Node) advanceConflict() {
	switch c := &n.conflict; {
	case c.holder == nil:
	case c.remainingRounds > 0:
		c.remainingRounds--
		n.sendPacket(c.holder, packet{kind: kindPing})
	default:
		n.refuteRecord(c.holder)
		c.holder = nil
	}
}

// observeNameHolder ends the check if sender is the process that holds the name.
func (n *Node) observeNameHolder(sender *record) {
	if holder := n.conflict.holder; holder != nil && sender.Name == holder.Name && sender.processID == holder.processID {
		n.effects.DuplicateAddress = holder.Address
		n.conflict.holder = nil
	}
}
