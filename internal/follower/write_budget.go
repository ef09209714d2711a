package follower

import "time"

// writeBudget is a token bucket that holds one second of bytesPerSecond. The zero value is unlimited.
type writeBudget struct {
	bytesPerSecond int64
	availableBytes float64
	updateTime     time.Time
}

// spendBytes records a write, and reports whether the budget allows another.
func (b *writeBudget) spendBytes(now time.Time, byteCount int) bool {
	rate := float64(b.bytesPerSecond)
	b.availableBytes = min(rate, b.availableBytes+rate*now.Sub(b.updateTime).Seconds()) - float64(byteCount)
	b.updateTime = now
	return b.bytesPerSecond == 0 || b.availableBytes > 0
}
