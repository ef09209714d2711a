package service

import (
	"context"
	"errors"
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
