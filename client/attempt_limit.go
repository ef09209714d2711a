package client

import (
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// attemptsPerSecondOfTimeout unanswered attempts may precede a new one for each second until its deadline, and at least so many.
	attemptsPerSecondOfTimeout = 4096
	// expiredAttemptWeight is what an attempt counts that is unanswered after its deadline. Such attempts show that the
	// queue is too long for this path, so it must nearly drain before a call with a short deadline joins it.
	expiredAttemptWeight = 32
)

var errTooManyAttempts = fmt.Errorf("%w: too many of this client's appends are unanswered for another to finish in time; retry later, or use a longer deadline", ErrOverloaded)

// attemptLimit bounds the unanswered attempts of [Client.AppendAfter]. Without it, a backlog that is retried with short deadlines
// sustains itself: its attempts expire in the send queue, or in the queue for the session's mutex, which each reply needs too.
// The limit has no mutex and no queue of its own. A refused attempt waits for the retryBudget.
type attemptLimit struct{ totalWeight atomic.Int64 }

// admittedAttempt is safe for concurrent use.
type admittedAttempt struct {
	limit  *attemptLimit
	weight atomic.Int64
}

// admitAttempt returns nil if the unanswered attempts are too many for timeout.
func (l *attemptLimit) admitAttempt(timeout time.Duration) *admittedAttempt {
	if float64(l.totalWeight.Add(1)) > attemptsPerSecondOfTimeout*max(timeout.Seconds(), 1) {
		l.totalWeight.Add(-1)
		return nil
	}
	attempt := &admittedAttempt{limit: l}
	attempt.weight.Store(1)
	return attempt
}

// markExpired does nothing after releaseWeight.
func (a *admittedAttempt) markExpired() {
	if a.weight.CompareAndSwap(1, expiredAttemptWeight) {
		a.limit.totalWeight.Add(expiredAttemptWeight - 1)
	}
}

// releaseWeight is idempotent.
func (a *admittedAttempt) releaseWeight() { a.limit.totalWeight.Add(-a.weight.Swap(0)) }
