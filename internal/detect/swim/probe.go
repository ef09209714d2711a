package swim

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// probe is SWIM's test of one member. Only its failure starts a suspicion.
type probe struct {
	target    *member
	cause     reason
	startedAt clock.Instant
	// sequence is that of the first attempt. The others have sequence+1, so an ack shows whether the first was lost.
	sequence uint64
	// isSample is true if the target was chosen at random.
	isSample                      bool
	attemptCount, remainingRounds int
	// isNackMissing is true while relays were asked and none has answered.
	isNackMissing bool
}

// relay is a ping sent for another member's probe.
type relay struct {
	target                      *member
	requester                   record
	sequence, requesterSequence uint64
	remainingRounds             int
}

func (n *Node) allocateSequence() uint64 {
	n.lastSequence++
	return n.lastSequence
}

func (n *Node) canProbe(target *member) bool {
	return target.state.isLive() && !n.isAccusing(target) &&
		!slices.ContainsFunc(n.probes, func(p *probe) bool { return p.target == target })
}

// startProbe returns nil if target is departed, accused by this node or already being probed.
func (n *Node) startProbe(target *member, cause reason) *probe {
	if !n.canProbe(target) {
		return nil
	}
	p := &probe{target: target, cause: cause, startedAt: n.now, sequence: n.allocateSequence()}
	n.allocateSequence()
	n.probes = append(n.probes, p)
	n.sendAttempt(p)
	return p
}

// startRandomProbes finds a member whose observers all failed with it, and measures this node.
func (n *Node) startRandomProbes(count int) {
	for _, m := range n.livePeers.sampleMembers(n.random, count, nil) {
		isHealthy := m.state == stateAlive && len(n.ListImpairments(m.Name)) == 0
		if !isHealthy && count > 1 {
			continue
		}
		if p := n.startProbe(m, reasonProbeFailed); p != nil {
			p.isSample = isHealthy
		}
	}
}

func (n *Node) requestRelays(relays []*member, target *member, sequence uint64) {
	n.multicastPacket(relays, packet{kind: kindIndirectPing, sequence: sequence, target: target.Name, records: []record{target.record}})
}

func (n *Node) sendAttempt(p *probe) {
	n.sendToMember(p.target, packet{kind: kindPing, sequence: p.sequence + uint64(min(p.attemptCount, 1))})
	if p.attemptCount > 0 {
		relays := n.livePeers.sampleMembers(n.random, relaysPerAttempt, p.target)
		n.requestRelays(relays, p.target, p.sequence+1)
		if p.attemptCount == 1 {
			p.isNackMissing = len(relays) > 0
		}
	}
	if p.attemptCount++; p.attemptCount == probeAttempts {
		n.startTCPCheck(p.target)
	}
	p.remainingRounds = n.health.scaleTimeout(probeAttemptRounds)
}

func (n *Node) advanceProbes() {
	var failed []*probe
	n.probes = slices.DeleteFunc(n.probes, func(p *probe) bool {
		p.remainingRounds--
		switch {
		case !p.target.state.isLive():
			return true
		case p.remainingRounds > 0:
			return false
		case p.attemptCount < probeAttempts:
			n.sendAttempt(p)
			return false
		}
		failed = append(failed, p)
		return true
	})
	for _, p := range failed {
		if p.isNackMissing {
			n.health.raisePenalty()
		}
		n.accuseMember(p.target, p.cause)
	}
}

// findProbe also matches the name, because another member may have taken over the target's address.
func (n *Node) findProbe(answer *packet) *probe {
	for _, p := range n.probes {
		if answer.sequence-p.sequence <= 1 && p.target.Name == answer.target {
			return p
		}
	}
	return nil
}

func (n *Node) finishProbe(ack *packet) {
	if p := n.findProbe(ack); p != nil {
		if p.isSample && ack.sequence == p.sequence {
			if n.selfCheck.observeAnsweredPing(); p.target.Zone == n.self.Zone {
				n.selfCheck.observeRoundTrip(n.now.Sub(p.startedAt))
			}
			n.roundTrips.Observe(n.now.Sub(p.startedAt))
		} else if p.isSample {
			n.selfCheck.observeLostPing()
		}
		n.health.lowerPenalty()
		n.confirmLiveness(p.target)
	}
}

func (n *Node) handleNack(nack *packet) {
	if p := n.findProbe(nack); p != nil {
		p.isNackMissing = false
	}
}

// confirmLiveness follows an ack or a new incarnation of m.
func (n *Node) confirmLiveness(m *member) {
	n.probes = slices.DeleteFunc(n.probes, func(p *probe) bool { return p.target == m })
	if s := n.findSubject(m.Name); s != nil {
		s.resetSilence(n.now)
		s.minClockOffset = unknownClockOffset
	}
}

func (n *Node) startRelay(request *packet) {
	target := n.findPeer(request.target)
	if target == nil || len(n.relays) >= maxRelays {
		return
	}
	r := &relay{
		target:            target,
		requester:         request.sender,
		sequence:          n.allocateSequence(),
		requesterSequence: request.sequence,
		remainingRounds:   relayRounds,
	}
	n.relays = append(n.relays, r)
	n.sendToMember(target, packet{kind: kindPing, sequence: r.sequence})
}

func (n *Node) finishRelay(ack *packet) {
	n.relays = slices.DeleteFunc(n.relays, func(r *relay) bool {
		if r.sequence != ack.sequence || r.target.Name != ack.sender.Name {
			return false
		}
		n.sendPacket(&r.requester, packet{kind: kindAck, sequence: r.requesterSequence, target: r.target.Name, records: []record{ack.sender}})
		return true
	})
}

func (n *Node) advanceRelays() {
	n.relays = slices.DeleteFunc(n.relays, func(r *relay) bool {
		r.remainingRounds--
		if r.remainingRounds > 0 {
			return false
		}
		n.sendPacket(&r.requester, packet{kind: kindNack, sequence: r.requesterSequence, target: r.target.Name})
		return true
	})
}
