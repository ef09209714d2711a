package swim

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

// The last attempt of a probe also starts a state exchange, so a member that only TCP reaches stays
// alive. The relays' nacks show on which side UDP is blocked: if they arrive, this node's UDP works.
const (
	evidenceOwnUDPBlocked  = "its peers answer over TCP, but neither they nor any relay answer its UDP pings"
	evidencePeerUDPBlocked = "it answers over TCP, but neither direct nor relayed UDP pings"
)

// startTCPCheck spares a lagging member the handshake, because its datagrams do arrive.
func (n *Node) startTCPCheck(target *member) {
	if !n.isLagging(target) {
		n.startExchange(target.Address, n.bucketDigests[:])
	}
}

// handleTCPAnswer follows any exchange that m has answered.
func (n *Node) handleTCPAnswer(m *member) {
	n.observeIndirectAnswer(m)
	for _, s := range n.suspicions {
		if s.target == m {
			s.graceEnd = max(s.graceEnd, n.now.Add(backlogGracePeriod))
		}
	}
	index := slices.IndexFunc(n.probes, func(p *probe) bool { return p.target == m && p.attemptCount == probeAttempts })
	if index < 0 {
		return
	}
	isOwnFault, s := n.probes[index].isNackMissing, n.findSubject(m.Name)
	n.confirmLiveness(m)
	if s != nil {
		s.silenceStart = n.now.Add(tcpProbeDelay)
	}
	if isOwnFault {
		if n.tcpOnlyProbeCount++; n.tcpOnlyProbeCount >= decisiveTCPOnlyProbes {
			n.ReportImpairment(n.now, n.self.Name, service.ImpairmentUDPBlocked, evidenceOwnUDPBlocked)
		}
	} else if s != nil {
		if s.tcpOnlyProbeCount++; s.tcpOnlyProbeCount >= decisiveTCPOnlyProbes {
			n.ReportImpairment(n.now, m.Name, service.ImpairmentUDPBlocked, evidencePeerUDPBlocked)
		}
	}
}

// clearUDPBlock resets probeCount, which counts the TCP-only probes that blame m, and withdraws its report.
func (n *Node) clearUDPBlock(m *member, probeCount *int) {
	if *probeCount >= decisiveTCPOnlyProbes {
		n.ReportImpairment(n.now, m.Name, service.ImpairmentUDPBlocked, "")
	}
	*probeCount = 0
}
