// Package pathcheck finds the paths between voters that carry heartbeats but cannot carry appends.
//
// Heartbeats are small, and use connections that the leader dials. Appends are large, and use connections that
// other members dial. Each voter therefore dials each other voter, and sends it checks that fill a packet. A path is
// blocked if the peer's messages arrive, but the checks of either side have failed for Timeout.
//
// A Monitor does no I/O, starts no goroutine and reads no clock. Package node drives it.
package pathcheck

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// Monitor is one voter's judgement of its paths. It is not safe for concurrent use.
type Monitor struct {
	now   clock.Instant
	paths [raft.MaxVoters]path
	// unblockedAt is when this voter was last not blocked from a majority.
	unblockedAt clock.Instant
	// retryAt is retryDelay after this voter's last transfer.
	retryAt    clock.Instant
	retryDelay time.Duration
}

type path struct {
	isChecked bool
	// outboundSilence is the time since the peer acknowledged a check, and inboundSilence since it sent one.
	outboundSilence, inboundSilence time.Duration
}

// NewMonitor returns a Monitor that checks no path.
func NewMonitor(now clock.Instant) *Monitor {
	return &Monitor{now: now, unblockedAt: now, retryAt: now}
}

// SetChecked states whether the process of voter id sends and acknowledges checks. Otherwise its path is never blocked.
func (m *Monitor) SetChecked(id raft.VoterID, isChecked bool) {
	if m.paths[id].isChecked != isChecked {
		m.paths[id] = path{isChecked: isChecked}
	}
}

// ObserveCheck reports a check from voter id.
func (m *Monitor) ObserveCheck(id raft.VoterID) { m.paths[id].inboundSilence = 0 }

// ObserveAcknowledgement reports that voter id has received a check.
func (m *Monitor) ObserveAcknowledgement(id raft.VoterID) { m.paths[id].outboundSilence = 0 }

// Tick advances time, every raft.TickInterval. Neither this process's pauses nor a peer that sends nothing
// at all are evidence against a path. A blocked path stays so until the checks of both sides succeed.
func (m *Monitor) Tick(now clock.Instant, isInContact func(raft.VoterID) bool) {
	elapsed := now.Sub(m.now) - clock.MeasurePause(now, m.now.Add(raft.TickInterval))
	m.now = now
	for id := range raft.VoterID(raft.MaxVoters) {
		switch p := &m.paths[id]; {
		case !p.isChecked:
		case isInContact(id):
			p.outboundSilence, p.inboundSilence = p.outboundSilence+elapsed, p.inboundSilence+elapsed
		case !m.IsBlocked(id):
			p.outboundSilence, p.inboundSilence = 0, 0
		}
	}
}

// IsBlocked reports whether the path to voter id is blocked.
func (m *Monitor) IsBlocked(id raft.VoterID) bool {
	return max(m.paths[id].outboundSilence, m.paths[id].inboundSilence) >= Timeout
}

// IsOutboundBlocked reports whether this voter's own checks to voter id fail.
func (m *Monitor) IsOutboundBlocked(id raft.VoterID) bool {
	return m.paths[id].outboundSilence >= Timeout
}

// DecideTransfer reports whether this voter should transfer any leadership that it has. Call it after each Tick.
func (m *Monitor) DecideTransfer(isBlockedFromMajority bool) bool {
	if !isBlockedFromMajority {
		m.unblockedAt = m.now
	}
	return m.now.Sub(m.unblockedAt) >= confirmationDelay && m.now >= m.retryAt
}

// RecordTransfer reports that this voter has started a transfer because of blocked paths.
// The backoff outlasts the term, in case the fault follows the leadership.
func (m *Monitor) RecordTransfer() {
	if m.now.Sub(m.retryAt) > transferBackoff.Max {
		m.retryDelay = 0
	}
	m.retryDelay = transferBackoff.GetDelay(m.retryDelay)
	m.retryAt = m.now.Add(m.retryDelay)
}
