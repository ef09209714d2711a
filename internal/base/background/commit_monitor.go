package background

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// Tolerance is the percentage of the baseline above which, plus slowCommitMargin, commits are slow.
// Pacing holds the mean latency at this limit, and the p99 then rises about three times as much as the mean.
type Tolerance int

// CommitMonitor compares the recent commit latency with what it is without background work.
// The zero value is ready to use.
type CommitMonitor struct {
	recent, baseline time.Duration
	sampleCount      int
	sampleTime       clock.Instant
}

// ObserveLatency records one batch's commit latency. After its first samples, the baseline
// changes only while isWorkNegligible: it must follow the producers' load, but not the
// delay that background work itself causes.
func (m *CommitMonitor) ObserveLatency(now clock.Instant, latency time.Duration, isWorkNegligible bool) {
	latency = min(latency, 2*m.baseline+outlierMargin)
	m.sampleCount, m.sampleTime = min(m.sampleCount+1, baselineSampleCount), now
	m.recent += (latency - m.recent) / time.Duration(min(m.sampleCount, recentSampleCount))
	if isWorkNegligible || m.sampleCount < baselineSampleCount {
		m.baseline += (latency - m.baseline) / time.Duration(m.sampleCount)
	}
}

func (m *CommitMonitor) isCurrent(now clock.Instant) bool {
	return m.sampleCount > 0 && now.Sub(m.sampleTime) < verdictLifetime
}

// IsCommitSlow reports whether work with tolerance should yield to commits.
func (m *CommitMonitor) IsCommitSlow(now clock.Instant, tolerance Tolerance) bool {
	limit := m.baseline * time.Duration(tolerance) / 100
	return m.isCurrent(now) && m.recent > limit+slowCommitMargin
}
