package follower

import "time"

// writeBudget is a token bucket. It holds one second of bytesPerSecond after a skip, whose random
// length staggers the followers, and otherwise unstaggeredBurstSeconds. The zero value is unlimited.
type writeBudget struct {
	bytesPerSecond int64
	availableBytes float64
	updateTime     time.Time
}

// spendBytes records a write, and reports whether the budget allows another.
func (b *writeBudget) spendBytes(now time.Time, byteCount int) bool {
	rate := float64(b.bytesPerSecond)
	capacity := max(b.availableBytes, rate*unstaggeredBurstSeconds)
	if b.availableBytes < 0 && now.Sub(b.updateTime) <= skipDuration {
		capacity = rate
	}
	b.availableBytes = min(capacity, b.availableBytes+rate*now.Sub(b.updateTime).Seconds()) - float64(byteCount)
	b.updateTime = now
	return b.bytesPerSecond == 0 || b.availableBytes > 0
}
