package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestRetryWaitsForTheStatedDelayAsFarAsTheDeadlineAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal := &problem.Error{Code: problem.Overloaded, RetryDelay: 2 * time.Second}
		for timeout, expected := range map[time.Duration][2]time.Duration{
			time.Minute: {time.Second, 2 * time.Second},
			time.Second: {(time.Second - minAttemptDuration) / 2, (time.Second - minAttemptDuration) / 2},
		} {
			retryTime, err := new(retrySchedule).scheduleRetry(time.Now().Add(timeout), refusal)
			if delay := time.Until(retryTime); err != nil || delay < expected[0] || delay > expected[1] {
				t.Errorf("with a timeout of %s, the delay is %s and the error %v, expected a delay in %s", timeout, delay, err, expected)
			}
		}
	})
}

func TestDialThatTheDeadlineEndsKeepsTheEarlierCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		attemptCount := 0
		err := (&Client{ctx: t.Context()}).runAttempts(ctx, nil, func() error {
			if attemptCount++; attemptCount == 1 {
				return problem.Lagging
			}
			<-ctx.Done()
			return ErrUnreachable
		})
		if !errors.Is(err, ErrLagging) || !errors.Is(err, context.DeadlineExceeded) || attemptCount != 2 {
			t.Errorf("the error is %v after %d attempts, expected lagging and the deadline after 2", err, attemptCount)
		}
	})
}
