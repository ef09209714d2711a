package feedplan

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

const (
	// The sample counts of the two moving averages: 30 ms and 500 ms at 2,000 batches/s.
	recentSampleCount   = 64
	baselineSampleCount = 1024
	// Commits are slow above a percentage of the baseline, plus slowCommitMargin. A pacer holds the
	// mean latency at this limit, and the p99 then rises about three times as much as the mean.
	replaySlowPercent  = 100
	catchUpSlowPercent = 135
	slowCommitMargin   = 200 * time.Microsecond
	// outlierMargin bounds a sample above twice the baseline, so that one pause does not dominate.
	outlierMargin = 2 * time.Millisecond
	// verdictLifetime ends a verdict when the log becomes idle.
	verdictLifetime = 250 * time.Millisecond
)

// CommitMonitor compares the recent commit latency with what it is without history traffic.
// The zero value is ready to use.
type CommitMonitor struct {
	recent, baseline time.Duration
	sampleCount      int
	sampleTime       clock.Instant
}

// ObserveLatency records one batch's commit latency. After its first samples, the baseline
// changes only while isHistoryNegligible: it must follow the producers' load, but not the
// delay that history itself causes.
func (m *CommitMonitor) ObserveLatency(now clock.Instant, latency time.Duration, isHistoryNegligible bool) {
	latency = min(latency, 2*m.baseline+outlierMargin)
	m.sampleCount, m.sampleTime = min(m.sampleCount+1, baselineSampleCount), now
	m.recent += (latency - m.recent) / time.Duration(min(m.sampleCount, recentSampleCount))
	if isHistoryNegligible || m.sampleCount < baselineSampleCount {
		m.baseline += (latency - m.baseline) / time.Duration(m.sampleCount)
	}
}

// IsCommitSlow reports whether history traffic with priority should yield to commits.
func (m *CommitMonitor) IsCommitSlow(now clock.Instant, priority Priority) bool {
	limit := m.baseline * catchUpSlowPercent / 100
	if priority == PriorityReplay {
		limit = m.baseline * replaySlowPercent / 100
	}
	return now.Sub(m.sampleTime) < verdictLifetime && m.recent > limit+slowCommitMargin
}
