package uplink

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
	// maxReplyInterval separates a slow path from a paused leader, whose backlog is held.
	maxReplyInterval = 300 * time.Millisecond
)

// congestionWindow finds a connection that carries less than the member is offered. Its queue
// would grow until every copy had expired before it left, and no append would be acknowledged.
type congestionWindow struct {
	unansweredCount int
	// limit is 0 until a rate has been measured.
	limit                    int
	intervalReplyCount       int
	intervalStart, lastReply clock.Instant
	fairShare                fairWindow
}

// updateWindow takes the replies of one read, before the forwarder receives them.
func (c *Client) updateWindow(now clock.Instant, voter string, replies []forward.Reply) {
	if len(replies) == 0 {
		return
	}
	window := &c.links[voter].window
	window.observeReplies(now, len(replies))
	window.fairShare.observeCounts(now, len(replies), c.forwarder.TakeSubmissionCount())
	for i := range replies {
		if latency, exists := c.forwarder.GetCommitLatency(now, &replies[i]); exists {
			window.fairShare.observeLatency(now, latency)
			return
		}
	}
}

func (w *congestionWindow) observeReplies(now clock.Instant, count int) {
	if now.Sub(w.lastReply) > maxReplyInterval {
		w.limit, w.intervalStart, w.intervalReplyCount = 0, now, 0
	}
	w.unansweredCount, w.intervalReplyCount, w.lastReply = w.unansweredCount-count, w.intervalReplyCount+count, now
	if elapsed := now.Sub(w.intervalStart); elapsed >= rateInterval {
		w.limit = max(minWindowCopies, int(time.Duration(w.intervalReplyCount)*maxQueueingDelay/elapsed))
		w.intervalStart, w.intervalReplyCount = now, 0
	}
}

// getMinAttemptNumber returns the argument of forward.Forwarder.SetMinAttemptNumber.
func (w *congestionWindow) getMinAttemptNumber(now clock.Instant) int {
	if w.limit > 0 && w.unansweredCount >= w.limit && now.Sub(w.lastReply) <= maxReplyInterval {
		return math.MaxInt
	}
	return w.fairShare.getMinAttemptNumber(now, w.unansweredCount)
}
