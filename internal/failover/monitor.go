// Package failover decides when a voter suspects the leader.
//
// A timeout alone cannot both tolerate a paused process and replace a dead host sooner, so the
// leader's kernel is a second witness:
//
//	connection reset, and redial refused   the process is dead     suspect at once
//	phi high, and the kernel is silent     host or link is down    suspect after SilentAllowance
//	phi high, and the kernel acknowledges  the process is paused   suspect after PauseAllowance
//
// A Monitor does no I/O, starts no goroutine and reads no clock. Package witness drives it.
package failover

import (
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/phi"
	"github.com/quorlog/quorlog/internal/raft"
)

const (
	// SilentAllowance is how long both the leader's process and its kernel may be silent.
	SilentAllowance = 300 * time.Millisecond
	// PauseAllowance is how long the leader's process may be silent.
	PauseAllowance = raft.PauseAllowance
	// A Tick that is late by ownPauseThreshold shows that the observer did not run.
	ownPauseThreshold = 50 * time.Millisecond
)

// phiConfig starts the probes 81 ms after the last of a regular series of heartbeats.
var phiConfig = phi.Config{Interval: raft.HeartbeatInterval, MinStandardDeviation: 10 * time.Millisecond, Threshold: 8}

// Action is what a Tick asks of the driver.
type Action uint8

// The actions.
const (
	ActionNone Action = iota
	// ActionProbe asks for a write on every witness connection.
	ActionProbe
	// ActionSuspect asks the driver to report GetEvidence to Raft. It occurs once for each silence.
	ActionSuspect
)

// Monitor is one voter's judgement of the leader. It is not safe for concurrent use.
type Monitor struct {
	term event.Term
	// leader is empty while there is none to watch.
	leader   string
	detector *phi.Detector
	// silenceStart is the last heartbeat's arrival, plus the observer's pauses since then.
	silenceStart clock.Instant
	// unansweredDuration is how long the heartbeats before silenceStart had no majority's answer.
	unansweredDuration time.Duration
	// checkAt is when the next probe or verdict is due.
	checkAt   clock.Instant
	kernel    kernelView
	allowance allowancePolicy
	// suspicion has a Reason from ActionSuspect until the next WatchLeader.
	suspicion Evidence
}

// NewMonitor returns a Monitor that watches no leader.
func NewMonitor() *Monitor {
	return &Monitor{allowance: allowancePolicy{processNonces: map[string]uint64{}, raisedUntil: math.MinInt64}}
}

// ObserveHeartbeat is WatchLeader for a heartbeat, which is also a sample for phi. isUnanswered is its raft.FlagUnanswered.
func (m *Monitor) ObserveHeartbeat(now clock.Instant, term event.Term, leader string, isUnanswered bool) (isNewLeader bool) {
	if term < m.term {
		return false
	}
	unansweredDuration := m.unansweredDuration + now.Sub(m.silenceStart)
	isNewLeader = m.WatchLeader(now, term, leader)
	m.detector.ObserveHeartbeat(now)
	m.checkAt = min(m.detector.Deadline(), now.Add(PauseAllowance))
	if isUnanswered && !isNewLeader {
		m.unansweredDuration = unansweredDuration
	}
	return isNewLeader
}

// WatchLeader starts a new silence of the leader of term, the highest so far, and ends a suspicion of
// it. If it returns true, that leader is new: the driver replaces its witness connections, and
// reports nothing more of the old ones.
func (m *Monitor) WatchLeader(now clock.Instant, term event.Term, leader string) (isNewLeader bool) {
	if isNewLeader = term != m.term || leader != m.leader; isNewLeader {
		m.ClearLeader()
		m.term, m.leader, m.detector = term, leader, phi.New(phiConfig, now)
	}
	m.detector.ResetSilence(now)
	m.allowance.recordHeartbeat(term)
	m.silenceStart, m.suspicion, m.unansweredDuration = now, Evidence{}, 0
	m.checkAt = min(m.detector.Deadline(), now.Add(PauseAllowance))
	m.kernel.probeCount, m.kernel.unacknowledgedCount = 0, 0
	return isNewLeader
}

// ClearLeader stops watching until the next WatchLeader. The driver closes its witness connections.
func (m *Monitor) ClearLeader() {
	// The other voters can depose a silent leader just before this one would suspect it.
	if m.IsWatching() && m.kernel.getState() == KernelSilent {
		m.allowance.recordSilence(m.leader, m.term)
	}
	m.leader, m.kernel = "", kernelView{}
}

// ObserveAccusation records that gossip accuses the member called name. An accused leader is
// probed at once; the accusation itself is no evidence.
func (m *Monitor) ObserveAccusation(now clock.Instant, name string) {
	if name == m.leader && m.kernel.probeCount == 0 && m.kernel.exitState == "" {
		m.checkAt = min(m.checkAt, now)
	}
}

// ObserveVoter records any message from a voter. processNonce differs between its processes.
func (m *Monitor) ObserveVoter(now clock.Instant, name string, processNonce uint64) {
	m.allowance.recordMessage(now, name, processNonce, m.term)
}

// ObserveOwnDeposition records that this voter was deposed while it still led. It saw no silence,
// but is itself the proof that the deposed leader was alive.
func (m *Monitor) ObserveOwnDeposition(now clock.Instant) {
	m.allowance.raisedUntil = now.Add(RaisedAllowanceDuration)
}

// NextDeadline returns when Tick next has work, or clock.Never. Any input may change it.
func (m *Monitor) NextDeadline() clock.Instant {
	if !m.IsWatching() {
		return clock.Never
	}
	return m.checkAt
}

// Tick returns what is due at now. Calling it before NextDeadline is harmless.
func (m *Monitor) Tick(now clock.Instant) Action {
	if now < m.NextDeadline() {
		return ActionNone
	}
	// Heartbeats may be waiting in the sockets of an observer that was paused.
	if delay := now.Sub(m.checkAt); delay >= ownPauseThreshold {
		m.silenceStart = m.silenceStart.Add(delay)
		m.detector.ResetSilence(m.silenceStart)
	}
	reason, verdictAt := m.getVerdict(now)
	if now < verdictAt {
		m.checkAt = min(now.Add(ProbeInterval), verdictAt)
		m.kernel.probeCount++
		m.kernel.unacknowledgedCount++
		return ActionProbe
	}
	m.suspicion = m.GetEvidence(now)
	m.suspicion.Reason = reason
	if m.suspicion.Kernel == KernelSilent {
		m.allowance.recordSilence(m.leader, m.term)
	}
	return ActionSuspect
}

// getVerdict returns why and when the leader is suspected if the evidence does not change.
func (m *Monitor) getVerdict(now clock.Instant) (Reason, clock.Instant) {
	pauseEnd := m.silenceStart.Add(PauseAllowance)
	switch m.kernel.getState() {
	case KernelRefusing, KernelOtherProcess:
		return ReasonProcessExited, now
	case KernelSilent:
		silentEnd := max(m.silenceStart, m.kernel.acknowledgedAt).Add(SilentAllowance)
		if m.allowance.isRaised(now) {
			// A leader that cannot receive sends heartbeats until TCP's first retransmission timeout.
			// It resigns PauseAllowance after the last answer, when no connection can deliver that.
			silentEnd = max(silentEnd, pauseEnd.Add(-m.unansweredDuration))
		}
		return ReasonHostSilent, min(pauseEnd, silentEnd)
	}
	return ReasonPauseExceeded, pauseEnd
}

// GetEvidence returns the evidence of the latest suspicion if no heartbeat has followed it, and
// otherwise the current observation.
func (m *Monitor) GetEvidence(now clock.Instant) Evidence {
	if m.suspicion.Reason != ReasonNone {
		return m.suspicion
	}
	evidence := Evidence{Leader: m.leader, Term: m.term, Kernel: m.kernel.getState(), IsAllowanceRaised: m.allowance.isRaised(now)}
	if m.leader != "" {
		evidence.Phi, evidence.SilenceMilliseconds = m.detector.Phi(now), now.Sub(m.silenceStart).Milliseconds()
	}
	return evidence
}

// HasLeaderExited reports whether the leader of term is suspected with ReasonProcessExited.
func (m *Monitor) HasLeaderExited(term event.Term) bool {
	return m.suspicion.Reason == ReasonProcessExited && m.suspicion.Term == term
}

// IsWatching reports whether the monitor has a leader that it does not yet suspect.
func (m *Monitor) IsWatching() bool { return m.leader != "" && m.suspicion.Reason == ReasonNone }
