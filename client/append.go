package client

import (
	"context"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// Append stores events atomically at consecutive offsets, and returns once they are durable.
// Repeating requestID with the same events stores nothing and returns the original offset.
//
// An error matches either [ErrRefused] or [ErrOutcomeUnknown]. Cancelling ctx stops the wait
// and the retries, but does not withdraw an attempt that was sent. events must not change until Append returns.
func (c *Client) Append(ctx context.Context, requestID string, events ...Event) (Receipt, error) {
	return c.AppendAfterAny(ctx, requestID, "", events...)
}

// AppendAfterAny is [Client.Append] on the condition that the request ID after, unless it is empty,
// precedes this append in the log. Otherwise it fails with [ErrPredecessorMissing]. Any events under
// that ID suffice, even another writer's. To depend on your own, check the result of that append first, or use a [Producer].
func (c *Client) AppendAfterAny(ctx context.Context, requestID, after string, events ...Event) (Receipt, error) {
	return c.appendEvents(ctx, requestID, after, &Conditions{}, events)
}

// AppendIf is [Client.Append] with conditions, which fail with [ErrFenced] or [ErrVersionConflict].
// A repetition of a stored append gets its receipt whatever its conditions, and moves no cursor.
func (c *Client) AppendIf(ctx context.Context, requestID string, conditions Conditions, events ...Event) (Receipt, error) {
	return c.appendEvents(ctx, requestID, "", &conditions, events)
}

func (c *Client) appendEvents(ctx context.Context, requestID, after string, conditions *Conditions, events []Event) (Receipt, error) {
	request, err := event.PrepareAppend(requestID, after, convertEvents(events))
	if err == nil {
		request.Conditions, err = c.encodeConditions(ctx, conditions)
	}
	if err == nil {
		err = c.checkExpectedVersions(ctx, requestID, events)
	}
	if err != nil {
		return Receipt{}, newAppendError(requestID, false, err)
	}
	waiter := callWaiters.Get().(*callWaiter)
	defer callWaiters.Put(waiter)
	call := &appendCall{pending: pendingAppend{request: request, events: convertEvents(events), finished: waiter.finished}}
	call.stream.ctx, call.stream.startTime, call.stream.queue = ctx, time.Now(), call.queue[:0]
	var hasDeadline bool
	var expired <-chan time.Time
	if call.stream.deadline, hasDeadline = ctx.Deadline(); !hasDeadline {
		call.stream.deadline, expired = call.stream.startTime.Add(c.timeout), waiter.timer.C
		waiter.timer.Reset(c.timeout)
		defer waiter.timer.Stop()
	}
	update := func(now time.Time) { c.sender.updateCallLocked(call, now) }
	c.sender.post(update)
	select {
	case <-waiter.finished:
		return call.pending.getOutcome()
	case <-ctx.Done():
	case <-expired:
	}
	c.sender.post(update)
	<-waiter.finished
	return call.pending.getOutcome()
}

// appendCall is the memory of one call. Its goroutine allocates it, because a garbage collection can stall whoever allocates.
type appendCall struct {
	pending pendingAppend
	stream  appendStream
	queue   [1]*pendingAppend
}

type callWaiter struct {
	finished chan struct{}
	timer    *time.Timer
}

var callWaiters = sync.Pool{New: func() any {
	waiter := &callWaiter{finished: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
	waiter.timer.Stop()
	return waiter
}}

// FindRequest returns where requestID is stored, or [ErrNotFound] if it has not committed or was trimmed.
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
		receipt = Receipt(reply.Receipt)
		return err
	})
	c.view.observeReceipt(requestID, receipt)
	return receipt, err
}
