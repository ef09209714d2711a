package wakeup

import "time"

const (
	// Each sample has a weight of 1/smoothing.
	smoothing = 8
	// Messages that are further apart than maxMessageGap share too few wake-ups to pay for those of the
	// runtime's monitor thread, which runs every 10 ms while the process sleeps without polling.
	maxMessageGap = 4 * time.Millisecond
	// toleratedDelay covers the queues of a host that has spare CPU time.
	toleratedDelay = 250 * time.Microsecond
	// The poll interval is intervalGain times the scheduling delay above toleratedDelay, up to maxInterval.
	intervalGain = 32
	maxInterval  = 16 * time.Millisecond
	// maxRoundMessageCount messages amortize a wake-up, so a relay or a large gateway adds little delay.
	maxRoundMessageCount = 32
)

// intervalController derives the poll interval from how long the process waits for a CPU after a sleep.
// Longer intervals shorten that delay for all processes of the host, so they converge without messages.
type intervalController struct {
	// All three are moving averages over the rounds.
	delay, roundDuration time.Duration
	messageCount         float64
}

// observeDelay limits a sample, so that one pause of the process does not start coalescing.
func (c *intervalController) observeDelay(delay time.Duration) {
	c.delay += (min(delay, 4*toleratedDelay) - c.delay) / smoothing
}

// observeRound records the requests and replies of the last duration.
func (c *intervalController) observeRound(duration time.Duration, messageCount int64) {
	c.roundDuration += (min(duration, 2*sampleInterval) - c.roundDuration) / smoothing
	c.messageCount += (float64(messageCount) - c.messageCount) / smoothing
}

// getMessageGap returns the mean time between two messages.
func (c *intervalController) getMessageGap() time.Duration {
	return time.Duration(float64(c.roundDuration) / max(c.messageCount, 1.0/smoothing))
}

// getInterval returns the minimum time between two polls, or 0.
func (c *intervalController) getInterval() time.Duration {
	gap := c.getMessageGap()
	if gap > maxMessageGap {
		return 0
	}
	return min(max(c.delay-toleratedDelay, 0)*intervalGain, maxRoundMessageCount*gap, maxInterval)
}
