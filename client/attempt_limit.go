package client

import (
	"fmt"
	"sync/atomic"
	"time"
)

// expiredAttemptsPerSecondOfTimeout attempts that are unanswered after their deadlines refuse a new one, for each second until its deadline
// and at least so many. They show that the queue is too long for this path, so it must nearly drain before a call with a short deadline joins it.
const expiredAttemptsPerSecondOfTimeout = 128

// The states of an admittedAttempt.
const (
	attemptPending int32 = iota
	attemptExpired
	attemptReleased
)

var errTooManyAttempts = fmt.Errorf("%w: too many of this client's appends are unanswered for another to finish in time; retry later, or use a longer deadline", ErrOverloaded)

// attemptLimit stops new attempts of [Client.AppendAfter] behind expired ones. Without it, a backlog that is retried with short deadlines
// sustains itself: its attempts expire in the send queue, or in the queue for the session's mutex, which each reply needs too.
// The limit has no mutex and no queue of its own. A refused attempt waits for the retryBudget.
// An attempt weighs 1 from its deadline until its result, and otherwise nothing, because a long queue may still be fast.
type attemptLimit struct{ totalWeight atomic.Int64 }

// admittedAttempt is safe for concurrent use.
type admittedAttempt struct {
	limit *attemptLimit
	state atomic.Int32
}

// admitAttempt returns nil if the expired attempts are too many for timeout.
func (l *attemptLimit) admitAttempt(timeout time.Duration) *admittedAttempt {
	if float64(l.totalWeight.Load()) >= expiredAttemptsPerSecondOfTimeout*max(timeout.Seconds(), 1) {
		return nil
	}
	return &admittedAttempt{limit: l}
}

// markExpired does nothing after releaseWeight.
func (a *admittedAttempt) markExpired() {
	if a.state.CompareAndSwap(attemptPending, attemptExpired) {
		a.limit.totalWeight.Add(1)
	}
}

// releaseWeight is idempotent.
func (a *admittedAttempt) releaseWeight() {
	if a.state.Swap(attemptReleased) == attemptExpired {
		a.limit.totalWeight.Add(-1)
	}
}
