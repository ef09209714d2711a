package intake

import (
	"context"
	"sync"
	"time"
)

// signal wakes one goroutine. Notifications coalesce and are never lost.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// broadcast wakes any number of goroutines, and allocates only when one is waiting.
type broadcast struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// subscribe returns a channel that the next notify closes. Call it before testing the condition.
func (b *broadcast) subscribe() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

func (b *broadcast) notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}

// waitForChannel returns when channel is ready or ctx ends.
func waitForChannel[T any](ctx context.Context, channel <-chan T) {
	select {
	case <-channel:
	case <-ctx.Done():
	}
}

func waitForDuration(ctx context.Context, duration time.Duration) {
	waitForChannel(ctx, time.After(duration))
}
