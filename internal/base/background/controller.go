package background

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// controller derives the speed from commit latency. It reads no clock. The zero value is ready to use.
type controller struct {
	// monitor has the latency that every member derives from the batches' headers. leaderMonitor has the
	// leader's own measurements, which also show delays when batches do not overlap.
	monitor, leaderMonitor    CommitMonitor
	speed                     float64
	adjustTime, idleTime      clock.Instant
	clientWaitEnd, settleTime clock.Instant
}

func (c *controller) isIdle(now clock.Instant) bool { return c.speed == 0 || now >= c.idleTime }

func (c *controller) observeCommit(now clock.Instant, commit Commit) {
	c.monitor.ObserveLatency(now, commit.Latency, commit.IsFetchTrafficNegligible && now >= c.settleTime)
	if !commit.HasEvents {
		return
	}
	if c.isIdle(now) {
		c.speed, c.adjustTime, c.clientWaitEnd, c.settleTime = normalSpeed, now, now, now
	}
	c.idleTime = now.Add(idleTimeout)
	switch {
	case now < c.adjustTime:
	case c.selectMonitor(now).IsCommitSlow(now, ToleranceLow):
		c.speed, c.adjustTime = max(c.speed/2, minSpeed), now.Add(decreaseInterval)
	case now < c.clientWaitEnd:
		c.speed, c.adjustTime = min(c.speed*increaseFactor, maxSpeed), now.Add(increaseInterval)
	default:
		c.speed, c.adjustTime = min(c.speed*increaseFactor, normalSpeed), now.Add(increaseInterval)
	}
}

// observeLeaderCommit lets the baseline fall at any time, because no work makes commits faster.
func (c *controller) observeLeaderCommit(now clock.Instant, latency time.Duration) {
	c.leaderMonitor.ObserveLatency(now, latency, now >= c.settleTime || c.leaderMonitor.recent < c.leaderMonitor.baseline)
}

func (c *controller) selectMonitor(now clock.Instant) *CommitMonitor {
	if c.leaderMonitor.isCurrent(now) {
		return &c.leaderMonitor
	}
	return &c.monitor
}

// observeClientWait records that clients' work is limited by its rate for delay. Unless that rate is
// near its minimum, the work may be what delays commits, and the baseline must not absorb that delay.
func (c *controller) observeClientWait(now clock.Instant, delay time.Duration) {
	if c.clientWaitEnd = max(c.clientWaitEnd, now.Add(delay+decreaseInterval)); c.speed >= 1.5*normalSpeed {
		c.settleTime = now.Add(settlingDelay)
	}
}

func (c *controller) getSpeed(now clock.Instant) float64 {
	if c.isIdle(now) {
		return maxSpeed
	}
	return c.speed
}
