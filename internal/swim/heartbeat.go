package swim

import (
	"math"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/phi"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// maxHeartbeatDelay is how much slower than the fastest one a heartbeat may travel. Without
	// the bound, a queue that releases a dead member's heartbeats slowly would keep it alive.
	maxHeartbeatDelay                = time.Second
	unknownClockOffset time.Duration = math.MaxInt64
)

// phiConfig starts a probe after 1.96 s of silence. That exceeds an interval plus a 900 ms
// pause, and is below two intervals, so that lost heartbeats do not inflate the variance.
var phiConfig = phi.Config{
	Interval:             tickInterval,
	MinStandardDeviation: 100 * time.Millisecond,
	AcceptablePause:      400 * time.Millisecond,
	Threshold:            8,
}

// subject is a process that this node observes.
type subject struct {
	member    *member
	endpoint  service.Endpoint
	processID uint64
	detector  *phi.Detector
	// minClockOffset is the least difference between a heartbeat's arrival and its sender's
	// clock. A successful probe resets it, so clock drift costs one probe.
	minClockOffset time.Duration
	// graceEnd is the end of the grace period that the last timely heartbeat gave.
	graceEnd clock.Instant
	// accusers have accused the member since its last heartbeat that found it unsuspected.
	accusers []*member
}

func (n *Node) findSubject(name string) *subject {
	for _, s := range n.subjects {
		if s.endpoint.Name == name {
			return s
		}
	}
	return nil
}

func (n *Node) updateRings() {
	var observed []*member
	n.observers, observed = n.findRingNeighbors(n.self)
	n.successor, n.areRingsStale = n.findSuccessor(), false
	n.subjects = slices.DeleteFunc(n.subjects, func(s *subject) bool {
		if slices.Contains(observed, s.member) && s.processID == s.member.processID {
			return false
		}
		n.effects.StoppedWatches = append(n.effects.StoppedWatches, s.endpoint)
		return true
	})
	for _, m := range observed {
		if n.findSubject(m.Name) == nil {
			n.subjects = append(n.subjects, &subject{
				member:         m,
				endpoint:       m.getEndpoint(),
				processID:      m.processID,
				detector:       phi.New(phiConfig, n.now),
				minClockOffset: unknownClockOffset,
			})
			n.effects.StartedWatches = append(n.effects.StartedWatches, m.getEndpoint())
		}
	}
}

func (n *Node) sendHeartbeats() {
	n.multicastPacket(n.observers, n.attachRecentRecords(packet{kind: n.getHeartbeatKind(), sequence: uint64(n.now)}))
}

func (n *Node) handleHeartbeat(heartbeat *packet) {
	s := n.findSubject(heartbeat.sender.Name)
	if s == nil || s.processID != heartbeat.sender.processID {
		return
	}
	offset := n.now.Sub(clock.Instant(heartbeat.sequence))
	s.minClockOffset = min(s.minClockOffset, offset)
	if offset-s.minClockOffset <= maxHeartbeatDelay {
		s.detector.ObserveHeartbeat(n.now)
		n.renewGrace(s, heartbeat.kind)
		// Such a probe leads to the shortest suspicion, which assumes 2 s of silence before the probe.
		n.probes = slices.DeleteFunc(n.probes, func(p *probe) bool { return p.target == s.member && p.cause == reasonHeartbeatsStopped })
	}
}

func (n *Node) probeSilentSubjects() {
	for _, s := range n.subjects {
		if n.now >= s.detector.Deadline() {
			n.startProbe(s.member, reasonHeartbeatsStopped)
		}
	}
}

func (n *Node) getPhiDeadline() clock.Instant {
	deadline := clock.Never
	for _, s := range n.subjects {
		if n.canProbe(s.member) {
			deadline = min(deadline, s.detector.Deadline())
		}
	}
	return deadline
}
