package service

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// ErrRestarting is the cause of a serving context that ends because the member reopens within its
// process. Commits may wait for that, so its drain is short.
var ErrRestarting = errors.New("the member is restarting")

// DrainLimits bound a member's wait for the requests in flight, from the end of its serving context.
type DrainLimits struct {
	// GracePeriod bounds reads, and requests that wait for a quorum. They then get a retryable error.
	GracePeriod time.Duration
	// Timeout bounds everything else, such as slow clients. Connections then close.
	Timeout time.Duration
}

// GetDrainLimits returns the limits for the cause with which serving has ended.
func GetDrainLimits(serving context.Context) DrainLimits {
	if errors.Is(context.Cause(serving), ErrRestarting) {
		return DrainLimits{GracePeriod: 100 * time.Millisecond, Timeout: 500 * time.Millisecond}
	}
	// These outlast a failover, and an append with the default deadline.
	return DrainLimits{GracePeriod: 1500 * time.Millisecond, Timeout: DefaultTimeout + time.Second}
}

// DrainState tells a member's APIs that it is about to stop, while it still serves. It is safe for concurrent use.
// A nil DrainState is never announced.
type DrainState struct {
	// Timeout is the longest time that the member serves after the announcement.
	Timeout time.Duration

	isAnnounced atomic.Bool
	// lastProbeTime is nil before the first request for /readyz.
	lastProbeTime atomic.Pointer[time.Time]
	mutex         sync.Mutex
	subscribers   []func()
}

// IsAnnounced is one atomic load.
func (d *DrainState) IsAnnounced() bool { return d != nil && d.isAnnounced.Load() }

// Announce sets IsAnnounced, and then calls the subscribers. It is idempotent.
func (d *DrainState) Announce() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isAnnounced.Swap(true) {
		for _, subscriber := range d.subscribers {
			subscriber()
		}
	}
}

// Subscribe registers a callback that must not block. It is not called if the stop is already announced.
func (d *DrainState) Subscribe(subscriber func()) {
	if d != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.subscribers = append(d.subscribers, subscriber)
	}
}

// RecordProbe records a request for /readyz, whose sender may direct clients to this member.
func (d *DrainState) RecordProbe() {
	if d != nil {
		d.lastProbeTime.Store(new(time.Now()))
	}
}

// WasProbedWithin reports whether the last RecordProbe is at most maxAge old.
func (d *DrainState) WasProbedWithin(maxAge time.Duration) bool {
	lastProbeTime := d.lastProbeTime.Load()
	return lastProbeTime != nil && time.Since(*lastProbeTime) <= maxAge
}
