package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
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
	request, err := event.NewAppend(requestID, after, events...)
	if err != nil {
		return Receipt{}, newAppendError(requestID, false, err)
	}
	call := &appendCall{request: request, changed: notify.NewSignal(), isCancellable: ctx.Done() != nil}
	ctx, cancel := c.applyTimeout(ctx, 0)
	defer cancel()
	err = c.runAttempts(ctx, c.appendRetries, func() error { return c.attemptAppend(ctx, call) })
	call.mutex.Lock()
	defer call.mutex.Unlock()
	receipt, err := call.copies.getOutcome(requestID, err)
	c.view.observeReceipt(requestID, receipt)
	return receipt, err
}

// appendCall is the state of one call of AppendAfterAny.
type appendCall struct {
	request event.Append
	changed notify.Signal
	// isCancellable is false if only Config.Timeout can end the call.
	isCancellable bool

	mutex  sync.Mutex
	copies appendCopies
}

func (a *appendCall) recordResult(number int, receipt Receipt, err error, isSent bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.copies.recordResult(number, receipt, err, isSent)
	a.changed.Notify()
}

// adoptReceipt takes the receipt of an earlier call.
func (a *appendCall) adoptReceipt(receipt Receipt) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.copies.isStored {
		a.copies.isStored, a.copies.receipt = true, receipt
	}
}

func (a *appendCall) getCopies() appendCopies {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.copies
}

// attemptAppend sends one more copy, unless an earlier one has been acknowledged meanwhile.
func (c *Client) attemptAppend(ctx context.Context, call *appendCall) error {
	if call.getCopies().isStored {
		return nil
	}
	if receipt, isFound := c.servers.counters.attempts.lateReceipts.takeReceipt(&call.request); isFound {
		call.adoptReceipt(receipt)
		return nil
	}
	err := c.runAttemptWithinLimit(ctx, call)
	if copies := call.getCopies(); c.failFast && copies.isFinalRefusal(err) {
		return finalError{err}
	}
	return err
}

// runAttemptWithinLimit counts an attempt from the end of ctx until its copy's first result.
func (c *Client) runAttemptWithinLimit(ctx context.Context, call *appendCall) error {
	deadline, _ := ctx.Deadline()
	limit, timeout := &c.servers.counters.attempts, time.Until(deadline)
	attempt := limit.admitAttempt(timeout)
	if attempt == nil || call.isCancellable && limit.hasTooManyCancelled() {
		return errTooManyAttempts
	}
	current, err := c.sessions.getAppendSession(ctx)
	if err != nil {
		return err
	}
	c.sendCopy(ctx, current, call, attempt)
	if err = call.waitForResult(ctx); errors.Is(ctx.Err(), context.DeadlineExceeded) {
		attempt.markExpired()
	} else if errors.Is(err, context.Canceled) && call.request.After == "" {
		// The leader holds an append for its predecessor, so the missing reply of a dependent one is no evidence of a queue.
		age := timeout - time.Until(deadline)
		time.AfterFunc(minCancelledAttemptAge-age, attempt.markCancelled)
	}
	return err
}

func (c *Client) sendCopy(ctx context.Context, current *session, call *appendCall, attempt *admittedAttempt) {
	call.mutex.Lock()
	number := call.copies.startCopy(&c.servers.counters)
	call.mutex.Unlock()
	call.request.AttemptNumber++
	deadline, _ := ctx.Deadline()
	// A literal would put a second Request in this frame, and a goroutine that only appends would outgrow a stack of 4 KiB.
	var request clientproto.Request
	request.Kind, request.Timeout, request.SendTime = clientproto.KindAppend, getAttemptTimeout(deadline), clock.Now()
	request.Append = call.request
	sentAt := request.SendTime
	handleResult := func(receipt Receipt, err error, isSent bool) {
		if err == nil && attempt.isInBacklog() {
			attempt.limit.lateReceipts.storeReceipt(&call.request, receipt)
		}
		attempt.releaseWeight()
		c.sessions.reportAppendResult(current, sentAt, err)
		call.recordResult(number, receipt, err, isSent)
	}
	if err := current.startCall(&request, func(reply clientproto.Reply, err error) { handleResult(reply.Receipt, err, true) }); err != nil {
		handleResult(Receipt{}, err, false)
	}
}

func (a *appendCall) waitForResult(ctx context.Context) error {
	for {
		select {
		case <-a.changed:
		case <-ctx.Done():
			return ctx.Err()
		}
		if copies := a.getCopies(); copies.isAcknowledged() {
			return nil
		} else if !copies.isAwaited {
			return copies.err
		}
	}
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
