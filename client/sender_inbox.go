package client

import (
	"sync/atomic"
	"time"
)

// senderInbox takes changes to the sender from goroutines of which there may be thousands. The waiters of
// a mutex would be a FIFO queue, in which every call of a backlog expires and behind which replies wait.
type senderInbox struct {
	// All results, and the appends of producers, are applied before the newest operations of calls.
	results, calls operationStack
	// hasConsumer is true while a goroutine is responsible for both stacks.
	hasConsumer atomic.Bool
}

type operation struct {
	change func(now time.Time)
	next   *operation
}

// operationStack is a lock-free stack with one consumer at a time.
type operationStack struct{ top atomic.Pointer[operation] }

func (s *operationStack) push(change func(now time.Time)) {
	pushed := &operation{change: change, next: s.top.Load()}
	for !s.top.CompareAndSwap(pushed.next, pushed) {
		pushed.next = s.top.Load()
	}
}

// post is run for the operation of a call. It may return before change has run.
func (s *sender) post(change func(now time.Time)) {
	s.inbox.calls.push(change)
	s.processInbox()
}

// processInbox also sends what is due. It leaves both to the consumer, if there is one.
func (s *sender) processInbox() {
	if !s.inbox.hasConsumer.Swap(true) && s.consumeInbox() {
		go s.consumeUntilEmpty()
	}
}

// postAsync runs change on another goroutine, and before the operations of calls. The appends that a Producer accepts meanwhile share a write.
func (s *sender) postAsync(change func(now time.Time)) {
	s.inbox.results.push(change)
	if !s.inbox.hasConsumer.Swap(true) {
		go s.consumeUntilEmpty()
	}
}

func (s *sender) consumeUntilEmpty() {
	for s.consumeInbox() {
	}
}

// consumeInbox reports whether its caller is still the consumer.
func (s *sender) consumeInbox() (isConsumer bool) {
	s.run(func(time.Time) {
		inbox := &s.inbox
		results, calls := inbox.results.top.Swap(nil), inbox.calls.popNewest(maxOperationCount)
		now := time.Now() // An earlier reading could precede the deadline whose timer posted an operation, and nothing else ends that call.
		applyOperations(results, now)
		applyOperations(calls, now)
		inbox.hasConsumer.Store(false)
		isConsumer = (inbox.results.top.Load() != nil || inbox.calls.top.Load() != nil) && !inbox.hasConsumer.Swap(true)
	})
	return isConsumer
}

// popNewest removes up to maxCount operations, and returns them as a stack.
func (s *operationStack) popNewest(maxCount int) (newest *operation) {
	for link := &newest; maxCount > 0; {
		top := s.top.Load()
		if top == nil {
			break
		}
		if s.top.CompareAndSwap(top, top.next) {
			*link, link, top.next = top, &top.next, nil
			maxCount--
		}
	}
	return newest
}

// applyOperations applies a stack from its bottom, which is the order of arrival.
func applyOperations(top *operation, now time.Time) {
	var oldest *operation
	for top != nil {
		top.next, oldest, top = oldest, top, top.next
	}
	for ; oldest != nil; oldest = oldest.next {
		oldest.change(now)
	}
}
