package admission

import "github.com/quorlog/quorlog/internal/base/clock"

// recentBytes is a sum of byte counts that decay with the time constant recentWindow.
type recentBytes struct {
	sum       float64
	updatedAt clock.Instant
}

func (r *recentBytes) addBytes(now clock.Instant, byteCount int) {
	r.sum = r.sum*max(1-float64(now.Sub(r.updatedAt))/float64(recentWindow), 0) + float64(byteCount)
	r.updatedAt = now
}
