package overload

import (
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/forward"
)

const (
	// maxQueueingDelay bounds the unanswered copies to what the connection answers in this time.
	maxQueueingDelay = 500 * time.Millisecond
	// minWindowCopies lets one pipelined producer fill its own window.
	minWindowCopies = 4096
	rateInterval    = 100 * time.Millisecond
	// minLateLatency is the commit latency from which the unanswered copies may be a queue.
	minLateLatency = 100 * time.Millisecond
	// maxReplyInterval separates a slow path from a paused leader, whose backlog is held.
	maxReplyInterval = 300 * time.Millisecond
)

// Window finds a connection that carries less than the member is offered. Its queue
// would grow until every copy had expired before it left, and no append would be acknowledged.
type Window struct {
	unansweredCount int
	// limit is 0 until a rate has been measured.
	limit                    int
	intervalReplyCount       int
	intervalStart, lastReply clock.Instant
	// lateUntil is maxReplyInterval after the last late reply. Until replies are late, the unanswered
	// copies may be a burst that waits for a predecessor, and that nothing has overtaken yet.
	lateUntil clock.Instant
	fairShare fairWindow
}

// Forwarder is the part of a forward.Forwarder that a Window reads.
type Forwarder interface {
	TakeSubmissionCount() int
	IsAwaited(reply *forward.Reply) bool
	GetCommitLatency(now clock.Instant, reply *forward.Reply) (latency time.Duration, exists bool)
}

// ObserveSend records a copy that went to the Window's connection.
func (w *Window) ObserveSend() { w.unansweredCount++ }

// ObserveReplies takes the replies of one read, before forwarder receives them. isOverloaded is
// true if the leader's Detector marked any of them.
func (w *Window) ObserveReplies(now clock.Instant, forwarder Forwarder, replies []forward.Reply, isOverloaded bool) {
	if len(replies) == 0 {
		return
	}
	if isOverloaded {
		w.fairShare.observeOverload(now)
	}
	w.updateLimit(now, len(replies))
	w.fairShare.observeCounts(now, len(replies), forwarder.TakeSubmissionCount())
	for i := range replies {
		if latency, exists := forwarder.GetCommitLatency(now, &replies[i]); exists {
			w.observeLatency(now, latency)
			return
		}
	}
	// In a queue that is longer than the timeout, no reply has a latency.
	if !forwarder.IsAwaited(&replies[len(replies)-1]) {
		w.lateUntil = now.Add(maxReplyInterval)
	}
}

func (w *Window) observeLatency(now clock.Instant, latency time.Duration) {
	if w.fairShare.observeLatency(now, latency); latency >= minLateLatency {
		w.lateUntil = now.Add(maxReplyInterval)
	}
}

// GetLastReplyTime returns 0 before the first reply.
func (w *Window) GetLastReplyTime() clock.Instant { return w.lastReply }

// IsLeaderOverloaded reports whether a recent reply was marked as overloaded.
func (w *Window) IsLeaderOverloaded(now clock.Instant) bool { return now < w.fairShare.overloadedUntil }

// GetFlushInterval returns the minimum time between two writes to the connection.
func (w *Window) GetFlushInterval(now clock.Instant) time.Duration {
	return w.fairShare.getFlushInterval(now)
}

func (w *Window) updateLimit(now clock.Instant, count int) {
	if now.Sub(w.lastReply) > maxReplyInterval {
		w.limit, w.intervalStart, w.intervalReplyCount = 0, now, 0
	}
	w.unansweredCount, w.intervalReplyCount, w.lastReply = w.unansweredCount-count, w.intervalReplyCount+count, now
	if elapsed := now.Sub(w.intervalStart); elapsed >= rateInterval {
		w.limit = max(minWindowCopies, int(time.Duration(w.intervalReplyCount)*maxQueueingDelay/elapsed))
		w.intervalStart, w.intervalReplyCount = now, 0
	}
}

// GetMinAttemptNumber returns the argument of forward.Forwarder.SetMinAttemptNumber. overtakenCount
// is forward.Forwarder.GetOvertakenCount: those copies delay no new append, and do not count.
func (w *Window) GetMinAttemptNumber(now clock.Instant, overtakenCount int) int {
	queuedCount := w.unansweredCount - overtakenCount
	if w.limit > 0 && queuedCount >= w.limit && now <= w.lateUntil {
		return math.MaxInt
	}
	return w.fairShare.getMinAttemptNumber(now, queuedCount)
}
