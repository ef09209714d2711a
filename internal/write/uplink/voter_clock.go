package uplink

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// voterClock converts a member's time to a voter's monotonic clock, which the voter states before each announcement.
// A request carries its send time on that clock, so its timeout also runs while it waits in the network and in sockets.
// An overloaded leader would otherwise store appends whose senders have given up, and then get their retries too.
//
// The result lags by the fastest recent transit from the voter, which the reply needs too. An error can only
// refuse an append, and a clock that has jumped is corrected by the next statement.
type voterClock struct {
	minLag   clock.RecentMinimum
	lag      time.Duration
	isStated bool
}

func (c *voterClock) observeStatement(now, stated clock.Instant) {
	c.lag, c.isStated = c.minLag.ObserveSample(now, now.Sub(stated), voterClockWindow), true
}

// convertTime returns 0 before the first statement. A voter of wire version 3 makes none.
func (c *voterClock) convertTime(now clock.Instant) clock.Instant {
	if !c.isStated {
		return 0
	}
	return now.Add(-c.lag)
}
