package failover

import "github.com/quorlog/quorlog/internal/base/clock"

// kernelView is what the probe connections to one leader have shown.
type kernelView struct {
	connectionCount int
	// processID identifies the process that the first connection reached, or is 0 before that.
	processID uint64
	// exitState is KernelRefusing or KernelOtherProcess if the latest dial found that, or empty.
	exitState      KernelState
	acknowledgedAt clock.Instant
	// probeCount counts the probes since the last heartbeat, and unacknowledgedCount those of
	// them since acknowledgedAt.
	probeCount, unacknowledgedCount int
}

func (k *kernelView) getState() KernelState {
	switch {
	case k.exitState != "":
		return k.exitState
	case k.unacknowledgedCount >= minSilentProbes && k.connectionCount >= minSilentConnections:
		return KernelSilent
	case k.unacknowledgedCount < min(k.probeCount, minSilentProbes):
		return KernelAcknowledging
	}
	return KernelUnknown
}

// ObserveConnection reports a new probe connection to the process with the non-zero processID.
func (m *Monitor) ObserveConnection(now clock.Instant, processID uint64) {
	m.kernel.connectionCount++
	if m.kernel.processID != 0 && m.kernel.processID != processID {
		m.recordExit(now, KernelOtherProcess)
		return
	}
	m.kernel.processID, m.kernel.exitState = processID, ""
}

// ObserveDisconnection reports the end of a probe connection. That alone is no evidence,
// because a firewall can reset the connections of a healthy leader.
func (m *Monitor) ObserveDisconnection() { m.kernel.connectionCount-- }

// ObserveRefusal reports that the leader's port refused a probe connection.
func (m *Monitor) ObserveRefusal(now clock.Instant) { m.recordExit(now, KernelRefusing) }

// ObserveEndOfMessages reports the end of a Raft connection to the voter called name. Messages that
// an exited leader left in a socket withdraw the suspicion of it, and this follows the last of them.
func (m *Monitor) ObserveEndOfMessages(now clock.Instant, name string) {
	if name == m.leader && m.kernel.processID != 0 && m.kernel.exitState != "" {
		m.checkAt = min(m.checkAt, now)
	}
}

// ObserveAcknowledgement reports that a probe connection has received a TCP segment since the
// previous probe. The driver checks for that before each Tick.
func (m *Monitor) ObserveAcknowledgement(now clock.Instant) {
	if m.kernel.probeCount > 0 {
		m.kernel.acknowledgedAt, m.kernel.unacknowledgedCount = now, 0
	}
}

// recordExit asks for an immediate verdict only on the first sign that a process which was
// reachable is gone. Any other refusal counts once phi is high: with a wrong address or a
// rejecting firewall, every redial would otherwise suspect a leader whose heartbeats arrive.
func (m *Monitor) recordExit(now clock.Instant, state KernelState) {
	if m.kernel.processID != 0 && m.kernel.exitState == "" {
		m.checkAt = min(m.checkAt, now)
	}
	m.kernel.exitState = state
}
