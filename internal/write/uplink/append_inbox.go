package uplink

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/write/block"
)

// appendInbox takes the appends that find Client.mutex locked. Waiting for it would form a convoy: once one goroutine has
// waited 1 ms, sync.Mutex passes ownership in order, and each append costs a wake-up. See journal/blocks.md.
type appendInbox struct {
	newest atomic.Pointer[appendGroup]
	// byteCount may exceed maxInboxBytes by one group for each concurrent caller.
	byteCount atomic.Int64
	// hasSubmitter is true while a goroutine has yet to lock the mutex and submit the appends.
	hasSubmitter atomic.Bool
}

type appendGroup struct {
	// next is the older group in the inbox, and the newer one in the result of takeAll.
	next      *appendGroup
	requests  []chain.Request
	byteCount int64
}

func (b *appendInbox) addAll(requests []chain.Request) {
	added := &appendGroup{requests: slices.Clone(requests)}
	for i := range requests {
		added.byteCount += int64(block.GetCost(&requests[i].Append))
	}
	b.byteCount.Add(added.byteCount)
	for isAdded := false; !isAdded; {
		added.next = b.newest.Load()
		isAdded = b.newest.CompareAndSwap(added.next, added)
	}
}

func (b *appendInbox) takeAll() (oldest *appendGroup) {
	if b.newest.Load() == nil {
		return nil
	}
	for current := b.newest.Swap(nil); current != nil; {
		b.byteCount.Add(-current.byteCount)
		current.next, oldest, current = oldest, current, current.next
	}
	return oldest
}

// AppendInChain implements chain.Appender.
func (c *Client) AppendInChain(request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	c.AppendAll([]chain.Request{{Append: request, Position: position, Deadline: deadline, Callback: callback}})
}

// AppendAll implements chain.BulkAppender. The appends of one goroutine keep their order.
func (c *Client) AppendAll(requests []chain.Request) {
	switch inbox := &c.inbox; {
	case !inbox.hasSubmitter.Load() && c.mutex.TryLock():
	case inbox.byteCount.Load() >= maxInboxBytes:
		c.mutex.Lock()
	default:
		inbox.addAll(requests)
		if !inbox.hasSubmitter.Swap(true) {
			go c.submitInbox()
		}
		return
	}
	now := clock.Now()
	c.submitInboxLocked(now)
	c.submitAppendsLocked(now, requests)
	c.unlockAndPerform(now, c.requestStepLocked(now))
}

func (c *Client) submitInbox() {
	c.applyInput(func(now clock.Instant) {
		c.inbox.hasSubmitter.Store(false)
		c.submitInboxLocked(now)
	})
}

func (c *Client) submitInboxLocked(now clock.Instant) {
	for group := c.inbox.takeAll(); group != nil; group = group.next {
		c.submitAppendsLocked(now, group.requests)
	}
}

func (c *Client) submitAppendsLocked(now clock.Instant, requests []chain.Request) {
	for i := range requests {
		request := &requests[i]
		entry := block.Entry{Append: request.Append, ChainPosition: request.Position}
		c.forwarder.SubmitAppend(now, &entry, clock.FromTime(request.Deadline), appendCompletion(request.Callback))
	}
}
