package client

import (
	"sync/atomic"
	"time"
)

// operationStack is a lock-free stack with one consumer at a time.
type operationStack struct {
	top atomic.Pointer[operation]
	// hasConsumer is true while a goroutine is responsible for the operations.
	hasConsumer atomic.Bool
}

type operation struct {
	change func(now time.Time)
	next   *operation
}

// post is run for goroutines of which there may be thousands, and may return before change has run. The waiters of a mutex
// would be a FIFO queue, in which every call of a backlog expires and behind which replies wait. Here the newest go first.
func (s *sender) post(change func(now time.Time)) {
	posted := &operation{change: change, next: s.inbox.top.Load()}
	for !s.inbox.top.CompareAndSwap(posted.next, posted) {
		posted.next = s.inbox.top.Load()
	}
	if !s.inbox.hasConsumer.Swap(true) && s.applyOperations() {
		go func() {
			for s.applyOperations() {
			}
		}()
	}
}

// applyOperations applies the newest operations in the order of their arrival, and reports whether its caller is still the consumer.
func (s *sender) applyOperations() (isConsumer bool) {
	s.run(func(now time.Time) {
		var changes [maxOperationCount]func(now time.Time)
		first := len(changes)
		for top := s.inbox.top.Load(); top != nil && first > 0; top = s.inbox.top.Load() {
			if s.inbox.top.CompareAndSwap(top, top.next) {
				first--
				changes[first] = top.change
			}
		}
		for _, change := range changes[first:] {
			change(now)
		}
		s.inbox.hasConsumer.Store(false)
		isConsumer = s.inbox.top.Load() != nil && !s.inbox.hasConsumer.Swap(true)
	})
	return isConsumer
}
