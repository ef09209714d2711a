package client

import (
	"fmt"
	"sync/atomic"
	"time"
)

// expiredAttemptsPerSecondOfTimeout attempts that are unanswered after their deadlines refuse a new one, for each second until its deadline
// and at least so many. They show that the queue is too long for this path, so it must nearly drain before a call with a short deadline joins it.
const expiredAttemptsPerSecondOfTimeout = 128

// minCancelledAttemptAge is the age from which a cancelled attempt counts. Callers that cancel say nothing about a path that answers sooner.
const minCancelledAttemptAge = 500 * time.Millisecond

// The states of an admittedAttempt.
const (
	attemptPending int32 = iota
	attemptExpired
	attemptCancelled
	attemptReleased
)

var errTooManyAttempts = fmt.Errorf("%w: too many of this client's appends are unanswered for another to finish in time; retry later, or use a longer deadline", ErrOverloaded)

// attemptLimit stops new attempts of [Client.AppendAfterAny] behind expired ones. Without it, a backlog that is retried with short deadlines
// sustains itself: its attempts expire in the send queue, or in the queue for the session's mutex, which each reply needs too.
// The limit has no mutex and no queue of its own. A refused attempt waits for the retryBudget.
// An attempt weighs 1 from its deadline until its result, and otherwise nothing, because a long queue may still be fast.
// cancelledCount counts cancelled attempts likewise. Their callers may have timeouts that no deadline states,
// so any call that can be cancelled gets the limit of the shortest timeout.
type attemptLimit struct {
	totalWeight, cancelledCount atomic.Int64
	lateReceipts                lateReceipts
}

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

// hasTooManyCancelled reports whether a call that can be cancelled must not start an attempt.
func (l *attemptLimit) hasTooManyCancelled() bool {
	return l.cancelledCount.Load() >= expiredAttemptsPerSecondOfTimeout
}

// markCancelled does nothing after releaseWeight.
func (a *admittedAttempt) markCancelled() {
	if a.state.CompareAndSwap(attemptPending, attemptCancelled) {
		a.limit.cancelledCount.Add(1)
	}
}

// markExpired does nothing after releaseWeight.
func (a *admittedAttempt) markExpired() {
	if a.state.CompareAndSwap(attemptPending, attemptExpired) {
		a.limit.totalWeight.Add(1)
	}
}

// isInBacklog reports whether the attempt is one of so many without a caller that they can refuse a new one.
func (a *admittedAttempt) isInBacklog() bool {
	state := a.state.Load()
	return (state == attemptExpired || state == attemptCancelled) &&
		a.limit.totalWeight.Load()+a.limit.cancelledCount.Load() >= expiredAttemptsPerSecondOfTimeout
}

// releaseWeight is idempotent.
func (a *admittedAttempt) releaseWeight() {
	switch a.state.Swap(attemptReleased) {
	case attemptExpired:
		a.limit.totalWeight.Add(-1)
	case attemptCancelled:
		a.limit.cancelledCount.Add(-1)
	}
}
