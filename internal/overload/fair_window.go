package overload

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

const (
	// The window holds the replies of the base latency plus replyInterval, and the submissions of
	// submissionInterval. The queueing delay then settles at replyInterval + submissionInterval *
	// submitted / answered. All members see the same delay, so all have the same share answered.
	replyInterval      = 100 * time.Millisecond
	submissionInterval = 125 * time.Millisecond
	// maxOverloadFactor bounds submitted / answered, and so the delay, when clients retry quickly.
	maxOverloadFactor = 4
	// Each retry of an append raises its window by 1/retryShareDivisor.
	retryShareDivisor = 32
	// minFairWindowCopies exempts a member with little load.
	minFairWindowCopies   = 16
	rateSmoothingInterval = 500 * time.Millisecond
	baseLatencyWindow     = 5 * time.Second

	// In an overload, a member writes flushesPerQueueingDelay times within the queueing delay.
	flushesPerQueueingDelay  = 4
	maxOverloadFlushInterval = 100 * time.Millisecond
)

// fairWindow is this member's share of an overloaded leader's queue. Hundreds of members can
// overload the leader while each has far fewer than minWindowCopies unanswered.
//
// Only the leader's Detector enables it. A member that waits for its own CPU also sees
// latency grow, and a refusal there would only add a retry.
type fairWindow struct {
	overloadedUntil clock.Instant
	minLatency      clock.RecentMinimum
	// baseLatency never rises in an overload, or the window would add its own queue to itself.
	baseLatency, lastLatency time.Duration

	replyRate, submissionRate rateMeter
}

// observeOverload records a reply that the Detector marked.
func (w *fairWindow) observeOverload(now clock.Instant) { w.overloadedUntil = now.Add(overloadTimeout) }

// observeLatency takes the latency of an append that has passed through the leader's whole queue.
func (w *fairWindow) observeLatency(now clock.Instant, latency time.Duration) {
	w.lastLatency = latency
	if now < w.overloadedUntil {
		w.baseLatency = min(w.baseLatency, latency)
	} else {
		w.baseLatency = w.minLatency.ObserveSample(now, latency, baseLatencyWindow)
	}
}

// observeCounts takes the numbers of replies and submissions since the previous call.
func (w *fairWindow) observeCounts(now clock.Instant, replyCount, submissionCount int) {
	w.replyRate.addCount(now, replyCount)
	w.submissionRate.addCount(now, submissionCount)
}

// getMinAttemptNumber returns 0 unless the window is full. Retries then pass in order of age. With
// equal odds for each attempt, some appends are refused until their timeout while most never wait.
func (w *fairWindow) getMinAttemptNumber(now clock.Instant, unansweredCount int) int {
	if now >= w.overloadedUntil {
		return 0
	}
	submissionRate := min(w.submissionRate.perSecond, maxOverloadFactor*w.replyRate.perSecond)
	limit := w.replyRate.perSecond*(w.baseLatency+replyInterval).Seconds() + submissionRate*submissionInterval.Seconds()
	excessShare := float64(unansweredCount)/max(limit, minFairWindowCopies) - 1
	if excessShare < 0 {
		return 0
	}
	return 2 + int(excessShare*retryShareDivisor)
}

// getFlushInterval moves a part of the queue from the leader to this member, where it saves the leader system calls.
func (w *fairWindow) getFlushInterval(now clock.Instant) time.Duration {
	if now >= w.overloadedUntil {
		return 0
	}
	return min((w.lastLatency-w.baseLatency)/flushesPerQueueingDelay, maxOverloadFlushInterval)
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
