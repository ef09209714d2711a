package client

import (
	"context"
	"sync/atomic"
	"time"
)

// sharedTimeout gives one context to calls that start at nearly the same time and are cancelled together.
// A context and a timer for each call would be a third of an append's allocated bytes.
type sharedTimeout struct {
	current atomic.Pointer[timeoutGroup]
}

type timeoutGroup struct {
	ctx        context.Context
	cancel     context.CancelFunc
	parentDone <-chan struct{}
	startTime  time.Time
}

// deriveContext is context.WithTimeout, except that the result may end up to timeout/maxTimeoutGroups
// earlier, and may have the values of another call's parent. Every call must pass the same timeout.
func (s *sharedTimeout) deriveContext(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	group := s.current.Load()
	if previous := group; group == nil || time.Since(group.startTime) > timeout/maxTimeoutGroups {
		group = &timeoutGroup{parentDone: parent.Done(), startTime: time.Now()}
		group.ctx, group.cancel = context.WithDeadline(parent, group.startTime.Add(timeout))
		if !s.current.CompareAndSwap(previous, group) {
			return group.ctx, group.cancel
		}
	}
	if group.parentDone != parent.Done() {
		return context.WithTimeout(parent, timeout)
	}
	return group.ctx, func() {} // Its deadline or its parent releases a shared context.
}
