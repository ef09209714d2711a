package logclock

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// FindAgreedTime takes the arguments of SelectTimestamp. It returns 0 unless a majority of the voters have just reported the same time.
func (c *Clock) FindAgreedTime(now clock.Instant, wallTime, logTime event.Timestamp) event.Timestamp {
	c.observeOwnClock(now, wallTime, logTime)
	majorityTime, agreeingCount := c.estimateMajorityTime(logTime), 0
	for _, current := range c.readings {
		isRecent := current.exists && !current.isInferred && c.elapsed-current.arrivalTime < maxReadingAge
		if isRecent && subtract(c.estimateWallTime(current), majorityTime).Abs() <= Tolerance {
			agreeingCount++
		}
	}
	if agreeingCount < c.getMajority() || c.elapsed < c.staleUntil {
		return 0
	}
	return majorityTime
}
