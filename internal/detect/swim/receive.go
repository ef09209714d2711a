package swim

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// HandlePacket processes a UDP payload, which it does not retain. A packet that is malformed
// or belongs to another cluster has no effect and returns an error.
func (n *Node) HandlePacket(now clock.Instant, payload []byte) error {
	p, err := n.decodeOwnClusterPacket(payload)
	if err == nil {
		n.applyPacket(now, p)
	}
	return err
}

func (n *Node) decodeOwnClusterPacket(payload []byte) (packet, error) {
	p, err := decodePacket(payload)
	if err != nil {
		return p, err
	}
	if p.clusterID != n.clusterID && !p.clusterID.IsZero() && !n.clusterID.IsZero() {
		return p, fmt.Errorf("member %q at %q belongs to cluster %s, expected %s", p.sender.Name, p.sender.Address, p.clusterID, n.clusterID)
	}
	return p, nil
}

func (n *Node) applyPacket(now clock.Instant, p packet) {
	n.now = now
	n.observeNameHolder(&p.sender)
	sender := n.mergePacket(&p)
	// A sender whose own record is superseded gets the newer one, to refute it.
	var correction []record
	if sender != nil && sender.compare(&p.sender) > 0 {
		correction = []record{sender.exportRecord(now)}
	}
	if sender != nil && sender.processID == p.sender.processID {
		if p.kind == kindAck {
			n.observeFullProbeAnswer(sender, &p)
		}
		sender.heardAt = now
		if s := n.findSubject(sender.Name); s != nil {
			n.clearUDPBlock(sender, &s.tcpOnlyProbeCount)
		}
	}
	switch p.kind {
	case kindPing:
		if p.target == graceQueryTarget {
			n.answerGraceQuery(&p)
			return
		}
		if sender != nil && p.target == fullProbeRequest {
			n.handleFullProbeRequest(sender)
		}
		n.sendPacket(&p.sender, packet{kind: kindAck, sequence: p.sequence, target: n.self.Name, records: correction})
	case kindHeartbeat, kindBacklogHeartbeat, kindPauseHeartbeat:
		n.handleHeartbeat(sender, &p)
		if correction != nil {
			n.sendPacket(&p.sender, packet{kind: kindGossip, records: correction})
		}
	case kindIndirectPing:
		n.startRelay(&p)
	case kindAck:
		n.clearUDPBlock(n.self, &n.tcpOnlyProbeCount)
		n.observeIndirectAnswer(n.findPeer(p.target))
		n.finishProbe(&p)
		n.finishRelay(&p)
		n.postponeVerdict(sender)
	case kindNack:
		n.handleNack(&p)
	case kindSuspicionReport:
		n.handleSuspicionReport(n.findPeer(p.target), sender)
	case kindGrace:
		n.handleGrace(&p)
	case kindGraceFilter:
		if sender != nil {
			n.handleGraceFilter(&p)
		}
	case kindReports:
		if sender != nil {
			n.mergeReports(p.reports)
		}
	case kindFullProbeResult:
		if sender != nil {
			n.handleFullProbeResult(&p)
		}
	}
}

// mergePacket applies a packet's records and digest. It returns the sender, or nil if that is not a peer.
func (n *Node) mergePacket(p *packet) *member {
	known := n.findPeer(p.sender.Name)
	// A process without a cluster ID joins through its seeds only. Otherwise one that reuses
	// the port of another cluster's dead member would be pinged, and merge the two clusters.
	if p.clusterID != n.clusterID && (known == nil || known.processID != p.sender.processID) {
		return nil
	}
	sender, hasJoined := n.mergeSender(p.sender)
	for _, r := range p.records {
		n.mergeGossip(r)
	}
	if p.digest == n.digest {
		n.queue.halveBacklog()
	}
	// The other kinds of heartbeat come from a sender whose own view lags.
	if sender != nil && (hasJoined || p.kind == kindHeartbeat || p.kind == kindAck) {
		n.compareDigest(sender, p.digest, hasJoined)
	}
	return sender
}

// mergeSender applies the record that a process sent about itself. hasJoined is true if it was
// unknown or departed, and is now live. A gateway after a planned restart has only what it pulled from a seed, and does not count.
func (n *Node) mergeSender(r record) (sender *member, hasJoined bool) {
	known := n.findPeer(r.Name)
	wasLive := known != nil && (known.state.isLive() || known.isPlannedRestart(&r))
	n.mergeGossip(r)
	sender = n.findPeer(r.Name)
	return sender, !wasLive && sender != nil && sender.state.isLive()
}
