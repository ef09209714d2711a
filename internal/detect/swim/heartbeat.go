package swim

import (
	"math"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/phi"
	"github.com/quorlog/quorlog/internal/base/service"
)

const unknownClockOffset time.Duration = math.MaxInt64

// subject is a process that this node observes.
type subject struct {
	member    *member
	endpoint  service.Endpoint
	processID uint64
	lateness  phi.Model
	// silenceStart is the last sign of life, or the end of this node's last pause.
	silenceStart clock.Instant
	// lastArrival and lastSendTime describe the last heartbeat, the latter by its sender's clock.
	lastArrival, lastSendTime     clock.Instant
	hasHeartbeat, hasMeasurements bool
	measurements                  measurements
	// tcpOnlyProbeCount counts the probes that succeeded only over TCP since the member's last datagram.
	tcpOnlyProbeCount int
	// minClockOffset is the least difference between a heartbeat's arrival and its sender's
	// clock. A successful probe resets it, so clock drift costs one probe.
	minClockOffset time.Duration
	// accusers have accused the member since its last heartbeat that found it unsuspected.
	accusers []*member
}

func (s *subject) getTimeout() time.Duration { return tickInterval + s.lateness.GetTimeout() }

func (s *subject) getDeadline() clock.Instant {
	return max(s.silenceStart.Add(s.getTimeout()), s.member.graceEnd.Add(-probeLead))
}

func (s *subject) getPhi(now clock.Instant) float64 {
	return s.lateness.GetPhi(now.Sub(s.silenceStart) - tickInterval)
}

func (s *subject) resetSilence(now clock.Instant) { s.silenceStart = max(s.silenceStart, now) }

// sampleHeartbeat learns from a timely heartbeat. A lost one is no sample of lateness: it costs
// only a ping, and as a sample it would delay the next detection by a second.
func (n *Node) sampleHeartbeat(s *subject, heartbeat *packet) {
	sendTime := clock.Instant(heartbeat.sequence)
	if s.hasHeartbeat && sendTime > s.lastSendTime {
		lostCount := 0
		if heartbeat.kind != kindPauseHeartbeat {
			lostCount = max(0, int((sendTime.Sub(s.lastSendTime)+tickInterval/10)/tickInterval)-1)
		}
		// A longer gap is an outage, and says nothing about the loss rate.
		n.selfCheck.observeHeartbeat(min(lostCount, 2))
		// A pause of this node delays the arrival too.
		if lostCount == 0 && s.lastArrival >= n.lastPauseEnd {
			s.lateness.Observe(max(0, n.now.Sub(s.lastArrival)-tickInterval))
		}
	}
	s.lastArrival, s.lastSendTime, s.hasHeartbeat = n.now, sendTime, true
	s.measurements, s.hasMeasurements = decodeMeasurements(heartbeat.target)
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
	n.successor, n.areRingsStale, n.areRingsDueAtTick = n.findSuccessor(), false, false
	n.subjects = slices.DeleteFunc(n.subjects, func(s *subject) bool {
		if slices.Contains(observed, s.member) && s.processID == s.member.processID {
			return false
		}
		n.clearUDPBlock(s.member, &s.tcpOnlyProbeCount)
		n.effects.StoppedWatches = append(n.effects.StoppedWatches, s.endpoint)
		return true
	})
	for _, m := range observed {
		if n.findSubject(m.Name) == nil {
			s := &subject{
				member:         m,
				endpoint:       m.getEndpoint(),
				processID:      m.processID,
				lateness:       phi.NewModel(latenessBounds),
				silenceStart:   n.now,
				minClockOffset: unknownClockOffset,
			}
			s.lateness.Observe(initialLateness)
			n.subjects = append(n.subjects, s)
			n.effects.StartedWatches = append(n.effects.StartedWatches, m.getEndpoint())
		}
	}
}

func (n *Node) sendHeartbeats() {
	heartbeat := packet{kind: n.getHeartbeatKind(), sequence: uint64(n.now), target: n.selfCheck.getMeasurements().encode()}
	receivers, isLagging := n.observers, heartbeat.kind != kindHeartbeat
	// The first ordinary heartbeat ends the voters' grace periods.
	if isLagging || n.wasLagging {
		receivers = appendDistinct(slices.Clone(receivers), n.listLiveVoters()...)
	}
	n.wasLagging = isLagging
	n.multicastPacket(receivers, n.attachRecentRecords(heartbeat))
}

// handleHeartbeat takes a nil sender if that is not a peer.
func (n *Node) handleHeartbeat(sender *member, heartbeat *packet) {
	if sender == nil || sender.processID != heartbeat.sender.processID {
		return
	}
	s := n.findSubject(sender.Name)
	if s == nil || s.processID != sender.processID {
		sender.graceEnd = n.now.Add(gracePeriods[heartbeat.kind])
		return
	}
	offset := n.now.Sub(clock.Instant(heartbeat.sequence))
	s.minClockOffset = min(s.minClockOffset, offset)
	if offset-s.minClockOffset <= maxHeartbeatDelay {
		n.sampleHeartbeat(s, heartbeat)
		s.resetSilence(n.now)
		n.renewGrace(s, heartbeat.kind)
		// Such a probe leads to the shortest suspicion, which counts the silence before the probe.
		n.probes = slices.DeleteFunc(n.probes, func(p *probe) bool { return p.target == s.member && p.cause == reasonHeartbeatsStopped })
	}
}

func (n *Node) probeSilentSubjects() {
	for _, s := range n.subjects {
		if n.now >= s.getDeadline() {
			n.startProbe(s.member, reasonHeartbeatsStopped)
		}
	}
}

func (n *Node) getPhiDeadline() clock.Instant {
	deadline := clock.Never
	for _, s := range n.subjects {
		if n.canProbe(s.member) {
			deadline = min(deadline, s.getDeadline())
		}
	}
	return deadline
}
