package slowleader

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// series holds the durations that were observed within a sliding window, oldest first.
type series []sample

type sample struct {
	observedAt clock.Instant
	duration   time.Duration
}

func (s *series) addSample(now clock.Instant, duration, window time.Duration) {
	*s = append(slices.DeleteFunc(*s, func(old sample) bool { return now.Sub(old.observedAt) >= window }), sample{now, duration})
}

func (s *series) sumSamples(now clock.Instant, window time.Duration) (total time.Duration, count int) {
	for _, recent := range *s {
		if now.Sub(recent.observedAt) < window {
			total, count = total+recent.duration, count+1
		}
	}
	return total, count
}
