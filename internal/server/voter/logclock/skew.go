package logclock

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// Skew holds the differences from the majority's time that need an operator. Each is positive for
// a time that is ahead, and 0 for one that is within its limit.
type Skew struct {
	// Voters is indexed by voter. It is 0 for a voter without a recent reading.
	Voters []time.Duration
	// Log is that of the log's last timestamp, and is never negative.
	Log time.Duration
}

// MeasureSkew takes the arguments of SelectTimestamp. It reports no skew for maxStep after a pause of this voter.
func (c *Clock) MeasureSkew(now clock.Instant, wallTime, logTime event.Timestamp) Skew {
	c.observeOwnClock(now, wallTime, logTime)
	majorityTime := c.estimateMajorityTime(logTime)
	skew := Skew{Voters: make([]time.Duration, len(c.readings))}
	if c.elapsed < c.staleUntil {
		return skew
	}
	for voter, current := range c.readings {
		isRecent := current.exists && !current.isInferred && c.elapsed-current.arrivalTime < maxStep
		if difference := subtract(c.estimateWallTime(current), majorityTime); isRecent && difference.Abs() > Tolerance {
			skew.Voters[voter] = difference
		}
	}
	if lead := subtract(logTime, majorityTime); lead > maxLogLead {
		skew.Log = lead
	}
	return skew
}
