package clock

import "time"

// RecentMinimum is the smallest duration that was observed in the current window or the previous
// one. The zero value has no samples.
type RecentMinimum struct {
	windowEnd         Instant
	current, previous time.Duration
}

// ObserveSample adds sample and returns the minimum. window must be the same in every call.
func (m *RecentMinimum) ObserveSample(now Instant, sample, window time.Duration) time.Duration {
	if now >= m.windowEnd {
		if m.windowEnd == 0 || now.Sub(m.windowEnd) >= window {
			m.current = sample
		}
		m.windowEnd, m.current, m.previous = now.Add(window), sample, m.current
	}
	m.current = min(m.current, sample)
	return min(m.current, m.previous)
}
