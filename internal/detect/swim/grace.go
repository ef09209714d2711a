package swim

import (
	"math/bits"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// A starved member sends a heartbeat at the start of each time slice, but may not read as far as
// the suspicion report in its socket, so it cannot refute. The kind of its heartbeat therefore states
// that it lags. Its observers then grant a grace period and forward it to the accusers, most of
// which receive no heartbeats. No suspicion ends in a verdict during a grace period.
//
// An ordinary heartbeat grants none, so a member that can send but not receive is still declared dead.

var gracePeriods = [packetKindCount]time.Duration{kindBacklogHeartbeat: backlogGracePeriod, kindPauseHeartbeat: pauseGracePeriod}

// SetBacklog states whether the socket may have unread packets. While it does, the node reaches no
// death verdict by a timeout, because the refutation may be among them.
func (n *Node) SetBacklog(hasBacklog bool) { n.hasBacklog = hasBacklog }

// isStarved reports whether this node keeps waiting for a CPU. Its next wait may be far longer than the last.
func (n *Node) isStarved() bool { return bits.OnesCount8(n.pausedTicks) >= minPausedTickCount }

// isStarvationCommon reports whether a ping to a random member would probably be answered or read too late.
func (n *Node) isStarvationCommon() bool {
	laggingCount := 0
	for _, s := range n.subjects {
		if n.now < s.member.graceEnd.Add(-backlogGracePeriod) {
			laggingCount++
		}
	}
	return n.isStarved() || laggingCount >= minLaggingSubjectCount
}

func (n *Node) getHeartbeatKind() packetKind {
	switch {
	case n.remainingRecoveryRounds > 0 || n.isStarved():
		return kindPauseHeartbeat
	case n.hasBacklog:
		return kindBacklogHeartbeat
	}
	return kindHeartbeat
}

// advanceRecovery sends an extra heartbeat, whose kind ends the long grace period.
func (n *Node) advanceRecovery() {
	if n.remainingRecoveryRounds > 0 {
		if n.remainingRecoveryRounds--; n.remainingRecoveryRounds == 0 && !n.isStarved() {
			n.sendHeartbeats()
		}
	}
}

// isLagging reports whether m is known to run too rarely to answer pings in time.
func (n *Node) isLagging(m *member) bool {
	return n.now < m.graceEnd || n.hasImpairment(m, service.ImpairmentStarved)
}

// renewGrace follows a timely heartbeat of s.
func (n *Node) renewGrace(s *subject, heartbeatKind packetKind) {
	s.member.graceEnd = n.now.Add(gracePeriods[heartbeatKind])
	if s.member.state != stateSuspect {
		s.accusers = nil
	}
	n.sendGrace(s, s.accusers...)
}

// registerAccuser sends the current and later grace periods of target to accuser, if this node
// observes target. The record is no substitute, because it names only maxSuspicionReports accusers.
func (n *Node) registerAccuser(target, accuser *member) {
	if s := n.findSubject(target.Name); s != nil && accuser != nil {
		s.accusers = appendDistinct(s.accusers, accuser)
		n.sendGrace(s, accuser)
	}
}

func (n *Node) sendGrace(s *subject, accusers ...*member) {
	if remaining := s.member.graceEnd.Sub(n.now); remaining > 0 {
		n.multicastPacket(accusers, packet{kind: kindGrace, sequence: uint64(remaining), target: s.member.Name})
	}
}

func (n *Node) handleGrace(grace *packet) {
	remaining := time.Duration(min(grace.sequence, uint64(pauseGracePeriod)))
	for _, s := range n.suspicions {
		if s.target.Name == grace.target {
			s.graceEnd = max(s.graceEnd, n.now.Add(remaining))
		}
	}
}
