package uplink

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

const (
	// A reply is slow if its latency exceeds the base latency by slowReplyDelay.
	slowReplyDelay = 200 * time.Millisecond
	// minDelayGrowth between two slow replies shows that the leader's queue is growing.
	minDelayGrowth = 200 * time.Millisecond
	// minPauseDuration without a reply is a pause of the leader, which explains the next slow reply.
	minPauseDuration = 600 * time.Millisecond
	// overloadDuration is how long the window applies after the last slow reply.
	overloadDuration = time.Second

	// The window holds the replies of slowReplyDelay and the submissions of submissionInterval. The
	// queueing delay then settles at slowReplyDelay + submissionInterval * submitted / answered. All
	// members see the same delay, so all have the same share of their appends answered.
	submissionInterval = 125 * time.Millisecond
	// maxOverloadFactor bounds submitted / answered, and so the delay, when clients retry quickly.
	maxOverloadFactor = 6
	// minFairWindowCopies exempts a member with little load.
	minFairWindowCopies   = 16
	rateSmoothingInterval = 500 * time.Millisecond

	baseLatencyWindow = 5 * time.Second
	// maxBaseLatencyGrowth applies during an overload, when a slower disk or network cannot be
	// distinguished from the queue. Without it, each window would add the queue to the base again.
	maxBaseLatencyGrowth = 500 * time.Millisecond
)

// fairWindow is this member's share of an overloaded leader's queue. Hundreds of members can
// overload the leader while each has far fewer than minWindowCopies unanswered.
//
// The latency alone does not show an overload, because a pause or a failover causes the same. After
// those, later copies wait less than earlier ones. In an overload they wait longer.
type fairWindow struct {
	minLatency                         clock.RecentMinimum
	baseLatency, latencyBeforeOverload time.Duration
	// firstSlowDelay belongs to the first of the consecutive slow replies. It is 0 after a fast reply.
	firstSlowDelay                  time.Duration
	firstSlowReplyAt, lastReceiptAt clock.Instant
	overloadedUntil                 clock.Instant

	replyRate, submissionRate rateMeter
}

// observeLatency takes the latency of an append that has passed through the leader's whole queue.
func (w *fairWindow) observeLatency(now clock.Instant, latency time.Duration) {
	isOverloaded := now < w.overloadedUntil
	minLatency := w.minLatency.ObserveSample(now, latency, baseLatencyWindow)
	if !isOverloaded {
		w.latencyBeforeOverload = minLatency
	}
	w.baseLatency = min(minLatency, w.latencyBeforeOverload+maxBaseLatencyGrowth)
	switch delay := latency - w.baseLatency; {
	case isOverloaded && latency-w.latencyBeforeOverload >= slowReplyDelay:
		w.overloadedUntil = now.Add(overloadDuration)
	case delay < slowReplyDelay:
		w.firstSlowDelay = 0
	case w.firstSlowDelay == 0 || now.Sub(w.lastReceiptAt) >= minPauseDuration:
		w.firstSlowDelay, w.firstSlowReplyAt = delay, now
	case now.Add(-latency) >= w.firstSlowReplyAt && delay >= w.firstSlowDelay+minDelayGrowth:
		w.overloadedUntil = now.Add(overloadDuration)
	}
	w.lastReceiptAt = now
}

// observeCounts takes the numbers of replies and submissions since the previous call.
func (w *fairWindow) observeCounts(now clock.Instant, replyCount, submissionCount int) {
	w.replyRate.addCount(now, replyCount)
	w.submissionRate.addCount(now, submissionCount)
}

func (w *fairWindow) isFull(now clock.Instant, unansweredCount int) bool {
	if now >= w.overloadedUntil || unansweredCount < minFairWindowCopies {
		return false
	}
	submissionRate := min(w.submissionRate.perSecond, maxOverloadFactor*w.replyRate.perSecond)
	return float64(unansweredCount) >= w.replyRate.perSecond*(w.baseLatency+slowReplyDelay).Seconds()+submissionRate*submissionInterval.Seconds()
}

// rateMeter is a moving average over about rateSmoothingInterval.
type rateMeter struct {
	perSecond     float64
	intervalCount int
	intervalStart clock.Instant
}

func (m *rateMeter) addCount(now clock.Instant, count int) {
	m.intervalCount += count
	if elapsed := now.Sub(m.intervalStart); elapsed >= rateInterval {
		weight := min(1, elapsed.Seconds()/rateSmoothingInterval.Seconds())
		m.perSecond += weight * (float64(m.intervalCount)/elapsed.Seconds() - m.perSecond)
		m.intervalStart, m.intervalCount = now, 0
	}
}
