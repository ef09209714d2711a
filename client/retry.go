package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// retrySchedule produces the retry delays of one call: none at first, then those of retryDelays.
type retrySchedule struct {
	limit time.Duration
}

func (b *retrySchedule) takeDelay() time.Duration {
	delay := backoff.AddJitter(b.limit, rand.Float64())
	b.limit = retryDelays.GetDelay(b.limit)
	return delay
}

// scheduleRetry returns the time of the next attempt after lastError, or the final error if
// lastError is permanent or deadline leaves no time.
func (b *retrySchedule) scheduleRetry(deadline time.Time, lastError error) (time.Time, error) {
	if !isRetryable(lastError) {
		return time.Time{}, lastError
	}
	if errors.Is(lastError, errSessionReplaced) && time.Until(deadline) > 0 {
		return time.Now(), nil // Another server has just answered.
	}
	retryTime := b.takeRetryTime(deadline, lastError)
	if deadline.Sub(retryTime) < minAttemptDuration {
		return time.Time{}, addStopReason(lastError, context.DeadlineExceeded)
	}
	return retryTime, nil
}

// takeRetryTime follows a delay that lastError states. That never ends the call early, because its caller might then retry even sooner.
func (b *retrySchedule) takeRetryTime(deadline time.Time, lastError error) time.Time {
	statedDelay := min(backoff.AddJitter(problem.GetRetryDelay(lastError), rand.Float64()), (time.Until(deadline)-minAttemptDuration)/2)
	return time.Now().Add(max(b.takeDelay(), statedDelay))
}

func addStopReason(lastError, reason error) error {
	switch {
	case lastError == nil:
		return reason
	case errors.Is(lastError, reason):
		return lastError
	}
	return fmt.Errorf("%w (retries stopped: %w)", lastError, reason)
}

// getAttemptTimeout returns the timeout to send, so that the server's answer, which states the
// cause and the outcome, arrives within remaining.
func getAttemptTimeout(remaining time.Duration) time.Duration {
	return min(max(remaining-maxReplyMargin, remaining/2, time.Millisecond), service.DefaultTimeout)
}

func (c *Client) applyTimeout(ctx context.Context, wait time.Duration) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.timeout+wait)
}

// getStopReason returns nil while both ctx and the client are live.
func (c *Client) getStopReason(ctx context.Context) error {
	if c.ctx.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// runAttempts calls attempt until it succeeds, fails permanently, or ctx, which has a deadline, ends.
// budget may be nil.
func (c *Client) runAttempts(ctx context.Context, budget *retryBudget, attempt func() error) error {
	deadline, _ := ctx.Deadline()
	var delays retrySchedule
	var lastError error
	for c.getStopReason(ctx) == nil {
		err := attempt()
		if budget != nil && isServed(err) {
			budget.recordSuccess()
		}
		if err == nil {
			return nil
		}
		if lastError != nil && errors.Is(err, ErrUnreachable) && !time.Now().Before(deadline) {
			// The deadline has ended the dial, which says less about the servers than the previous attempt did.
			return addStopReason(lastError, context.DeadlineExceeded)
		}
		if isRetryable(err) {
			lastError = err
		}
		if c.getStopReason(ctx) != nil {
			break
		}
		retryTime, err := delays.scheduleRetry(deadline, err)
		if err != nil {
			return err
		}
		c.sleepUntil(ctx, retryTime)
		if budget != nil && needsRetryBudget(lastError) && !c.waitForRetryBudget(ctx, budget, deadline) {
			return addStopReason(lastError, context.DeadlineExceeded)
		}
	}
	return addStopReason(lastError, c.getStopReason(ctx))
}

// waitForRetryBudget returns false if too little time remains before deadline for a retry.
func (c *Client) waitForRetryBudget(ctx context.Context, budget *retryBudget, deadline time.Time) (hasTime bool) {
	select {
	case <-budget.earned:
	case <-budget.ticks:
	case <-ctx.Done():
	case <-c.ctx.Done():
	case <-time.After(time.Until(deadline) - minAttemptDuration):
		return false
	}
	return true
}

func (c *Client) sleepUntil(ctx context.Context, wakeTime time.Time) {
	select {
	case <-time.After(time.Until(wakeTime)):
	case <-ctx.Done():
	case <-c.ctx.Done():
	}
}
