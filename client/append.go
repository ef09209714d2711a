package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// Append stores events atomically at consecutive offsets, and returns once they are durable.
// Repeating requestID with the same events stores nothing and returns the original offset.
//
// An error matches either [ErrRefused] or [ErrOutcomeUnknown]. Cancelling ctx stops the wait
// and the retries, but does not withdraw an attempt that was sent.
func (c *Client) Append(ctx context.Context, requestID string, events ...Event) (Receipt, error) {
	return c.AppendAfterAny(ctx, requestID, "", events...)
}

// AppendAfterAny is [Client.Append] on the condition that the request ID after, unless it is empty,
// precedes this append in the log. Otherwise it fails with [ErrPredecessorMissing]. Any events under
// that ID suffice, even another writer's. To depend on your own, check the result of that append first, or use a [Producer].
func (c *Client) AppendAfterAny(ctx context.Context, requestID, after string, events ...Event) (Receipt, error) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(c.timeout)
	}
	request, err := c.encodeWithinCapacity(ctx, deadline, requestID, after, events)
	if err != nil {
		return Receipt{}, newAppendError(requestID, false, err)
	}
	defer c.queueCapacity.Release(int64(request.Size()))
	pending := &pendingAppend{request: request, finished: finishedChannels.Get().(chan struct{})}
	defer finishedChannels.Put(pending.finished)
	c.sender.runForCaller(func(now time.Time) { c.sender.addCallLocked(ctx, pending, deadline, now) })
	select {
	case <-pending.finished:
	case <-ctx.Done():
		c.sender.runForCaller(func(now time.Time) {
			if pending.state != stateFinished {
				c.sender.updateStreamLocked(pending.stream, now)
			}
		})
		<-pending.finished
	}
	c.view.observeReceipt(requestID, pending.receipt)
	return pending.receipt, pending.err
}

var finishedChannels = sync.Pool{New: func() any { return make(chan struct{}, 1) }}

var errQueueFull = fmt.Errorf("%w: this client's unfinished appends have %d bytes; send fewer at once", ErrOverloaded, maxQueuedBytes)

// encodeWithinCapacity acquires the result's size from queueCapacity. It holds no copy of events while it waits.
func (c *Client) encodeWithinCapacity(ctx context.Context, deadline time.Time, requestID, after string, events []Event) (event.Append, error) {
	request, err := event.NewAppend(requestID, after, events...)
	byteCount := int64(request.Size())
	if err != nil || c.queueCapacity.TryAcquire(byteCount) {
		return request, err
	}
	if c.failFast {
		return event.Append{}, errQueueFull
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := c.queueCapacity.Acquire(ctx, byteCount); err != nil {
		return event.Append{}, addStopReason(errQueueFull, err)
	}
	return event.NewAppend(requestID, after, events...)
}

// FindRequest returns where requestID is stored, or [ErrNotFound] if it has not committed.
// After [ErrOutcomeUnknown], ErrNotFound does not prove that it never will.
func (c *Client) FindRequest(ctx context.Context, requestID string) (Receipt, error) {
	if err := event.ValidateRequestID("request ID", requestID); err != nil {
		return Receipt{}, err
	}
	ctx, cancel := c.applyTimeout(ctx, 0)
	defer cancel()
	var receipt Receipt
	err := c.runLeaderQuery(ctx, func(current *session) error {
		reply, err := current.roundTrip(ctx, clientproto.Request{Kind: clientproto.KindFind, RequestID: requestID})
		receipt = reply.Receipt
		return err
	})
	c.view.observeReceipt(requestID, receipt)
	return receipt, err
}
