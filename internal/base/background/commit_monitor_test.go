package background

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

func requireVerdict(t *testing.T, isSlow, expected bool) {
	t.Helper()
	if isSlow != expected {
		t.Fatalf("IsCommitSlow returned %t, expected %t", isSlow, expected)
	}
}

func TestShortLatencySpikeIsNotSlowCommits(t *testing.T) {
	var monitor CommitMonitor
	for range 5000 {
		monitor.ObserveLatency(0, 4*time.Millisecond, true)
	}
	for range 5 {
		monitor.ObserveLatency(0, 40*time.Millisecond, false)
	}
	requireVerdict(t, monitor.IsCommitSlow(0, ToleranceHigh), false)
}

func TestCommitBaselineFollowsLoadButNotFetches(t *testing.T) {
	var monitor CommitMonitor
	observe := func(latency time.Duration, isFetchTrafficNegligible bool) bool {
		for range 5000 {
			monitor.ObserveLatency(0, latency, isFetchTrafficNegligible)
		}
		return monitor.IsCommitSlow(0, ToleranceHigh)
	}
	requireVerdict(t, observe(4*time.Millisecond, true), false)
	requireVerdict(t, monitor.IsCommitSlow(0, ToleranceLow), false)
	requireVerdict(t, observe(5*time.Millisecond, false), false)
	requireVerdict(t, monitor.IsCommitSlow(0, ToleranceLow), true)
	requireVerdict(t, observe(6*time.Millisecond, false), true)
	requireVerdict(t, monitor.IsCommitSlow(clock.Instant(time.Second), ToleranceHigh), false)
	requireVerdict(t, observe(6*time.Millisecond, true), false)
}
