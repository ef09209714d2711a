package client

import (
	"context"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/native"
)

// Append stores events atomically at consecutive offsets, and returns once they are durable.
// Repeating requestID with the same events stores nothing and returns the original offset.
//
// An error matches either [ErrRefused] or [ErrOutcomeUnknown]. Cancelling ctx stops the wait
// and the retries, but does not withdraw an attempt that was sent.
func (c *Client) Append(ctx context.Context, requestID string, events ...Event) (Receipt, error) {
	return c.AppendAfter(ctx, requestID, "", events...)
}

// AppendAfter is [Client.Append] on the condition that the request ID after, unless it is empty,
// precedes this append in the log. Otherwise it fails with [ErrPredecessorMissing].
func (c *Client) AppendAfter(ctx context.Context, requestID, after string, events ...Event) (Receipt, error) {
	request, err := event.NewAppend(requestID, after, events...)
	if err != nil {
		return Receipt{}, newAppendError(requestID, false, err)
	}
	ctx, cancel := c.applyTimeout(ctx, 0)
	defer cancel()
	var receipt Receipt
	hasUnknownAttempt := false
	err = c.runAttempts(ctx, func() error {
		current, err := c.sessions.getAppendSession(ctx)
		if err != nil {
			return err
		}
		if request.AttemptNumber++; request.AttemptNumber > 1 {
			c.servers.counters.retries.Add(1)
		}
		reply, isSent, err := current.roundTrip(ctx, native.Request{Kind: native.KindAppend, Append: request, SendTime: clock.Now()})
		if err != nil {
			hasUnknownAttempt = hasUnknownAttempt || isSent && !isRefusal(err)
			c.sessions.reportError(current, err)
		}
		receipt = reply.Receipt
		return err
	})
	if err != nil {
		return Receipt{}, newAppendError(requestID, hasUnknownAttempt, err)
	}
	c.view.observeReceipt(requestID, receipt)
	return receipt, nil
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
	err := c.runQuery(ctx, func(current *session) error {
		reply, _, err := current.roundTrip(ctx, native.Request{Kind: native.KindFind, RequestID: requestID})
		receipt = reply.Receipt
		return err
	})
	c.view.observeReceipt(requestID, receipt)
	return receipt, err
}
