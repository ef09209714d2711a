package uplink

import (
	"sync"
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
	newest atomic.Pointer[inboxAppend]
	// byteCount may exceed maxInboxBytes by one append for each concurrent caller.
	byteCount atomic.Int64
	// hasSubmitter is true while a goroutine has yet to lock the mutex and submit the appends.
	hasSubmitter atomic.Bool
}

type inboxAppend struct {
	// next is the older append in the inbox, and the newer one in the result of takeAll.
	next     *inboxAppend
	entry    block.Entry
	deadline clock.Instant
	callback service.AppendCallback
}

var inboxAppendPool = sync.Pool{New: func() any { return new(inboxAppend) }}

func (b *appendInbox) add(added *inboxAppend) {
	b.byteCount.Add(int64(block.GetCost(&added.entry.Append)))
	for isAdded := false; !isAdded; {
		added.next = b.newest.Load()
		isAdded = b.newest.CompareAndSwap(added.next, added)
	}
}

func (b *appendInbox) takeAll() (oldest *inboxAppend) {
	if b.newest.Load() == nil {
		return nil
	}
	byteCount := 0
	for current := b.newest.Swap(nil); current != nil; {
		byteCount += block.GetCost(&current.entry.Append)
		current.next, oldest, current = oldest, current, current.next
	}
	b.byteCount.Add(-int64(byteCount))
	return oldest
}

// AppendInChain implements chain.Appender. The appends of one goroutine keep their order.
func (c *Client) AppendInChain(request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	entry, inbox := block.Entry{Append: request, ChainPosition: position}, &c.inbox
	switch {
	case !inbox.hasSubmitter.Load() && c.mutex.TryLock():
	case inbox.byteCount.Load() >= maxInboxBytes:
		c.mutex.Lock()
	default:
		added := inboxAppendPool.Get().(*inboxAppend)
		added.entry, added.deadline, added.callback = entry, clock.FromTime(deadline), callback
		inbox.add(added)
		if !inbox.hasSubmitter.Load() && !inbox.hasSubmitter.Swap(true) {
			go c.submitInbox()
		}
		return
	}
	now := clock.Now()
	c.submitInboxLocked(now)
	c.forwarder.SubmitAppend(now, &entry, clock.FromTime(deadline), appendCompletion(callback))
	c.unlockAndPerform(now, c.requestStepLocked(now))
}

func (c *Client) submitInbox() {
	c.applyInput(func(now clock.Instant) {
		c.inbox.hasSubmitter.Store(false)
		c.submitInboxLocked(now)
	})
}

func (c *Client) submitInboxLocked(now clock.Instant) {
	for current := c.inbox.takeAll(); current != nil; {
		submitted := current
		c.forwarder.SubmitAppend(now, &submitted.entry, submitted.deadline, appendCompletion(submitted.callback))
		current, *submitted = submitted.next, inboxAppend{}
		inboxAppendPool.Put(submitted)
	}
}
