// Package notify wakes goroutines.
package notify

import (
	"context"
	"time"
)

// Signal wakes one goroutine. Notifications coalesce and are never lost.
type Signal chan struct{}

// NewSignal returns a Signal with no pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait receives from channel. It returns false if ctx ends first.
func Wait[T any](ctx context.Context, channel <-chan T) bool {
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}

// Sleep waits for duration. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool { return Wait(ctx, time.After(duration)) }

// WaitWithTimeout returns after it has received from channel, after timeout, or when ctx ends.
func WaitWithTimeout[T any](ctx context.Context, channel <-chan T, timeout time.Duration) {
	select {
	case <-channel:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}
