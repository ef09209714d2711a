package feed

import (
	"context"
	"time"
)

// signal wakes one goroutine. Notifications that it has not yet received merge into one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// waitFor returns after a notification, after timeout, or when ctx ends.
func (s signal) waitFor(ctx context.Context, timeout time.Duration) {
	select {
	case <-s:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}

// sleepFor returns after duration, or when ctx ends.
func sleepFor(ctx context.Context, duration time.Duration) { signal(nil).waitFor(ctx, duration) }
