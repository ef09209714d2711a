// Package failover decides when a voter suspects the leader.
//
// A timeout alone cannot both tolerate a paused process and replace a dead host sooner, so the
// leader's kernel is a second source of evidence:
//
//	connection reset, and redial refused   the process is dead     suspect at once
//	phi high, and the kernel is silent     host or link is down    suspect after three timeouts of phi
//	phi high, and the kernel acknowledges  the process is paused   suspect after PauseTimeout
//
// A Monitor does no I/O, starts no goroutine and reads no clock. Package leaderprobe drives it.
package failover

import (
	"cmp"
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/phi"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// Action is what a Tick asks of the driver.
type Action uint8

// The actions.
const (
	ActionNone Action = iota
	// ActionProbe asks for a write on every probe connection.
	ActionProbe
	// ActionSuspect asks the driver to report GetEvidence to Raft. It occurs once for each silence.
	ActionSuspect
)

// Monitor is one voter's judgement of the leader. It is not safe for concurrent use.
type Monitor struct {
	// ReplacesPausedLeader suspects a leader whose kernel acknowledges too, unless the timeout is raised.
	ReplacesPausedLeader bool
	// RoundTrip is the shortest recent round trip to the leader, or 0 if none was measured.
	RoundTrip time.Duration

	term event.Term
	// leader is empty while there is none to watch.
	leader string
	// intervals is fitted to the leader's heartbeats. heartbeatAt is clock.Never before the first.
	intervals   phi.Model
	heartbeatAt clock.Instant
	// silenceStart is the last heartbeat's arrival, plus the observer's pauses since then.
	silenceStart clock.Instant
	// unansweredDuration is how long the heartbeats before silenceStart had no majority's answer.
	unansweredDuration time.Duration
	// checkAt is when the next probe or verdict is due.
	checkAt       clock.Instant
	kernel        kernelView
	timeoutPolicy timeoutPolicy
	// suspicion has a Reason from ActionSuspect until the next WatchLeader.
	suspicion Evidence
}

// NewMonitor returns a Monitor that watches no leader.
func NewMonitor() *Monitor {
	return &Monitor{timeoutPolicy: timeoutPolicy{processNonces: map[string]uint64{}, raisedUntil: math.MinInt64}}
}

// ObserveHeartbeat is WatchLeader for a heartbeat, which is also a sample for phi. isUnanswered is its raft.FlagUnanswered.
func (m *Monitor) ObserveHeartbeat(now clock.Instant, term event.Term, leader string, isUnanswered bool) (isNewLeader bool) {
	if term < m.term {
		return false
	}
	unansweredDuration := m.unansweredDuration + now.Sub(m.silenceStart)
	isNewLeader = m.WatchLeader(now, term, leader)
	if m.heartbeatAt != clock.Never {
		// Reads cause extra heartbeats, and those that queued during a pause arrive together.
		m.intervals.Observe(max(now.Sub(m.heartbeatAt), raft.HeartbeatInterval))
	}
	m.heartbeatAt, m.checkAt = now, now.Add(m.intervals.GetTimeout())
	if isUnanswered && !isNewLeader {
		m.unansweredDuration = unansweredDuration
	}
	return isNewLeader
}

// WatchLeader starts a new silence of the leader of term, the highest so far, and ends a suspicion of
// it. If it returns true, that leader is new: the driver replaces its probe connections, and
// reports nothing more of the old ones.
func (m *Monitor) WatchLeader(now clock.Instant, term event.Term, leader string) (isNewLeader bool) {
	if isNewLeader = term != m.term || leader != m.leader; isNewLeader {
		m.ClearLeader()
		m.term, m.leader, m.intervals, m.heartbeatAt = term, leader, phi.NewModel(heartbeatBounds), clock.Never
		m.intervals.Observe(raft.HeartbeatInterval)
	}
	m.timeoutPolicy.recordHeartbeat(term)
	m.silenceStart, m.suspicion, m.unansweredDuration = now, Evidence{}, 0
	m.checkAt = now.Add(m.intervals.GetTimeout())
	m.kernel.probeCount, m.kernel.unacknowledgedCount = 0, 0
	return isNewLeader
}

// ClearLeader stops watching until the next WatchLeader. The driver closes its probe connections.
func (m *Monitor) ClearLeader() {
	// The other voters can depose a silent leader just before this one would suspect it.
	if m.IsWatching() && (m.kernel.unacknowledgedCount > 1 || m.ReplacesPausedLeader && m.kernel.probeCount > 0) {
		m.timeoutPolicy.recordSilence(m.leader, m.term, m.silenceStart)
	}
	m.leader, m.kernel = "", kernelView{}
}

// ObserveResignation is ClearLeader for a leader that has resigned. The end of its heartbeats is no silence.
func (m *Monitor) ObserveResignation() { m.leader, m.kernel = "", kernelView{} }

// ObserveSuspicionReport records that gossip accuses the member called name. An accused leader is
// probed at once; the suspicion report itself is no evidence.
func (m *Monitor) ObserveSuspicionReport(now clock.Instant, name string) {
	if name == m.leader && m.kernel.probeCount == 0 && m.kernel.exitState == "" {
		m.checkAt = min(m.checkAt, now)
	}
}

// ObserveVoter records any message from a voter. processNonce differs between its processes.
func (m *Monitor) ObserveVoter(now clock.Instant, name string, processNonce uint64) {
	m.timeoutPolicy.recordMessage(now, name, processNonce, m.term)
}

// ObserveOwnElection records that this voter leads term, in which it watches nobody.
func (m *Monitor) ObserveOwnElection(term event.Term) { m.term = term }

// ObserveOwnDeposition records that this voter was deposed while it still led. It saw no silence,
// but is itself the proof that the deposed leader was alive.
func (m *Monitor) ObserveOwnDeposition(now clock.Instant) {
	m.timeoutPolicy.raisedUntil = now.Add(RaisedTimeoutDuration)
}

// GetRaisedUntil returns the end of the raised timeout, which may be in the past.
func (m *Monitor) GetRaisedUntil() clock.Instant { return m.timeoutPolicy.raisedUntil }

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
	if pause := clock.MeasurePause(now, m.checkAt); pause > 0 {
		m.silenceStart, m.heartbeatAt = m.silenceStart.Add(pause), clock.Never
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
	if reason == ReasonHostSilent || reason == ReasonPaused {
		m.timeoutPolicy.recordSilence(m.leader, m.term, m.silenceStart)
	}
	return ActionSuspect
}

// getVerdict returns why and when the leader is suspected if the evidence does not change.
func (m *Monitor) getVerdict(now clock.Instant) (Reason, clock.Instant) {
	timeout, pauseEnd := m.intervals.GetTimeout(), m.silenceStart.Add(PauseTimeout)
	switch m.kernel.getState() {
	case KernelRefusing, KernelOtherProcess:
		return ReasonProcessExited, now
	case KernelSilent:
		silentEnd := max(m.silenceStart.Add(timeout), m.kernel.acknowledgedAt).Add(kernelTimeoutCount*timeout + cmp.Or(m.RoundTrip, unmeasuredRoundTrip))
		if m.timeoutPolicy.isRaised(now) {
			// A leader that cannot receive sends heartbeats until TCP's first retransmission timeout.
			// It resigns PauseTimeout after the last answer, when no connection can deliver that.
			silentEnd = max(silentEnd, pauseEnd.Add(-m.unansweredDuration))
		}
		return ReasonHostSilent, min(pauseEnd, silentEnd)
	}
	if m.ReplacesPausedLeader && !m.timeoutPolicy.isRaised(now) {
		return ReasonPaused, m.silenceStart.Add(pausedTimeoutCount * timeout)
	}
	return ReasonPauseExceeded, pauseEnd
}

// GetEvidence returns the evidence of the latest suspicion if no heartbeat has followed it, and
// otherwise the current observation.
func (m *Monitor) GetEvidence(now clock.Instant) Evidence {
	if m.suspicion.Reason != ReasonNone {
		return m.suspicion
	}
	evidence := Evidence{Leader: m.leader, Term: m.term, Kernel: m.kernel.getState(), IsTimeoutRaised: m.timeoutPolicy.isRaised(now)}
	if m.leader != "" {
		evidence.Phi, evidence.SilenceMilliseconds = m.intervals.GetPhi(now.Sub(m.silenceStart)), now.Sub(m.silenceStart).Milliseconds()
	}
	return evidence
}

// HasLeaderExited reports whether the leader of term is suspected with ReasonProcessExited.
func (m *Monitor) HasLeaderExited(term event.Term) bool {
	return m.suspicion.Reason == ReasonProcessExited && m.suspicion.Term == term
}

// IsWatching reports whether the monitor has a leader that it does not yet suspect.
func (m *Monitor) IsWatching() bool { return m.leader != "" && m.suspicion.Reason == ReasonNone }
