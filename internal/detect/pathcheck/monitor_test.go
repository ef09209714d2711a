package pathcheck

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

const peerID raft.VoterID = 1

func newCheckingMonitor() *Monitor {
	m := NewMonitor(0)
	m.SetChecked(peerID, true)
	return m
}

// runTicks calls each of observations before each tick.
func runTicks(m *Monitor, duration time.Duration, isInContact bool, observations ...func(raft.VoterID)) {
	for range duration / raft.TickInterval {
		for _, observe := range observations {
			observe(peerID)
		}
		m.Tick(m.now.Add(raft.TickInterval), func(raft.VoterID) bool { return isInContact })
	}
}

func expectBlocked(t *testing.T, m *Monitor, expected bool) {
	t.Helper()
	if m.IsBlocked(peerID) != expected {
		t.Errorf("IsBlocked is %t at %s, expected %t", !expected, m.now.Sub(0), expected)
	}
}

func TestEitherDirectionBlocksAPathUntilBothWork(t *testing.T) {
	m := newCheckingMonitor()
	for _, observe := range []func(raft.VoterID){m.ObserveCheck, m.ObserveAcknowledgement} {
		runTicks(m, Timeout-2*raft.TickInterval, true, observe)
		expectBlocked(t, m, false)
		runTicks(m, 2*raft.TickInterval, true, observe)
		expectBlocked(t, m, true)
		runTicks(m, time.Minute, false)
		expectBlocked(t, m, true)
		runTicks(m, raft.TickInterval, true, m.ObserveCheck, m.ObserveAcknowledgement)
		expectBlocked(t, m, false)
	}
}

func TestOutagesPausesAndOldReleasesBlockNoPath(t *testing.T) {
	m := newCheckingMonitor()
	for range 5 {
		runTicks(m, CheckInterval+raft.PauseTimeout, true)
		runTicks(m, time.Minute, false)
		expectBlocked(t, m, false)
	}
	m.Tick(m.now.Add(time.Minute), func(raft.VoterID) bool { return true })
	expectBlocked(t, m, false)
	m.SetChecked(peerID, false)
	runTicks(m, time.Minute, true)
	expectBlocked(t, m, false)
}

func TestTransferBackoffGrowsAndResets(t *testing.T) {
	m := NewMonitor(0)
	measureDelay := func() time.Duration {
		start := m.now
		for m.RecordTransfer(); !m.DecideTransfer(true); {
			runTicks(m, raft.TickInterval, true)
		}
		return m.now.Sub(start)
	}
	for _, expectedSeconds := range []float64{1, 2, 4, 8, 16, 32, 60, 60} {
		if delay := measureDelay(); delay.Seconds() != expectedSeconds {
			t.Errorf("the delay is %s, expected %gs", delay, expectedSeconds)
		}
	}
	runTicks(m, 2*time.Minute, true)
	if delay := measureDelay(); delay != time.Second {
		t.Errorf("the delay after 2 minutes without a transfer is %s, expected 1s", delay)
	}
}
