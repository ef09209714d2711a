package feedplan

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// lagMeter measures how long one log takes to reach the indexes of another. Both are observed by
// this member, so a delay of the leader or an idle log is no lag. The zero value is ready to use.
type lagMeter struct {
	// pending is the target that is being timed, and latest the one that follows it.
	pending, latest lagTarget
	reachedIndex    event.Index
}

type lagTarget struct {
	index event.Index
	time  clock.Instant
}

func (m *lagMeter) isBehind() bool { return m.pending.index > m.reachedIndex }

// getDeadline returns when the lag reaches timeout, or clock.Never if there is none.
func (m *lagMeter) getDeadline(timeout time.Duration) clock.Instant {
	if !m.isBehind() {
		return clock.Never
	}
	return m.pending.time.Add(timeout)
}

// observeTarget records that the leading log has index.
func (m *lagMeter) observeTarget(now clock.Instant, index event.Index) {
	if index > m.latest.index {
		if m.latest = (lagTarget{index, now}); !m.isBehind() {
			m.pending = m.latest
		}
	}
}

// observeProgress records that the trailing log has index, and returns the lag if that reaches the pending target.
func (m *lagMeter) observeProgress(now clock.Instant, index event.Index) (lag time.Duration, hasReached bool) {
	wasBehind := m.isBehind()
	if m.reachedIndex = max(m.reachedIndex, index); !wasBehind || m.isBehind() {
		return 0, false
	}
	lag, m.pending = now.Sub(m.pending.time), m.latest
	return lag, true
}

// restartTiming discards the lag before now.
func (m *lagMeter) restartTiming(now clock.Instant) { m.pending.time, m.latest.time = now, now }
