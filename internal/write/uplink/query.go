package uplink

import (
	"context"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// query is the future result of a read-only operation.
type query struct {
	// outcome is valid once done is closed.
	outcome forward.Outcome
	done    chan struct{}
}

func newQuery() *query { return &query{done: make(chan struct{})} }

func (q *query) complete(outcome forward.Outcome) {
	q.outcome = outcome
	close(q.done)
}

func (q *query) waitForOutcome(ctx context.Context) (forward.Outcome, error) {
	select {
	case <-q.done:
		return q.outcome, q.outcome.Err()
	case <-ctx.Done():
		return forward.Outcome{}, problem.Errorf(problem.NoQuorum, "the request ended before the leader answered (%v); retry", ctx.Err())
	}
}

// FindRequest implements service.RequestFinder. It waits at most service.DefaultTimeout.
func (c *Client) FindRequest(ctx context.Context, requestID string) (event.Receipt, error) {
	return c.runLookup(ctx, forward.Operation{Kind: forward.KindFindRequest, Append: event.Append{RequestID: requestID}})
}

// FindRequestAt implements service.OffsetFinder. It waits at most service.DefaultTimeout.
func (c *Client) FindRequestAt(ctx context.Context, requestID string, expectedOffset event.Offset) (event.Receipt, error) {
	return c.runLookup(ctx, forward.Operation{Kind: forward.KindFindRequestAt, Append: event.Append{RequestID: requestID}, ExpectedOffset: expectedOffset})
}

func (c *Client) runLookup(ctx context.Context, operation forward.Operation) (event.Receipt, error) {
	if err := event.ValidateRequestID("request ID", operation.Append.RequestID); err != nil {
		return event.Receipt{}, err
	}
	lookup := newQuery()
	c.submitOperation(operation, time.Now().Add(service.DefaultTimeout), lookup)
	outcome, err := lookup.waitForOutcome(ctx)
	return outcome.Receipt, err
}

// confirmationRounds lets concurrent ConfirmCommit calls share requests, one in flight at a time.
type confirmationRounds struct {
	mutex      sync.Mutex
	isInFlight bool
	// next collects the calls that began after the round in flight was sent. They cannot share
	// that round: the leader may have answered it before an append that they must see.
	next *query
}

// ConfirmCommit implements service.CommitConfirmer. A round waits at most service.DefaultTimeout.
func (c *Client) ConfirmCommit(ctx context.Context) (event.LogPosition, error) {
	outcome, err := c.joinConfirmationRound(ctx)
	return outcome.Commit, err
}

func (c *Client) joinConfirmationRound(ctx context.Context) (forward.Outcome, error) {
	rounds := &c.confirmations
	rounds.mutex.Lock()
	if rounds.next == nil {
		rounds.next = newQuery()
	}
	round, wasInFlight := rounds.next, rounds.isInFlight
	rounds.isInFlight = true
	rounds.mutex.Unlock()
	if !wasInFlight {
		c.sendNextRound()
	}
	return round.waitForOutcome(ctx)
}

func (c *Client) sendNextRound() {
	rounds := &c.confirmations
	rounds.mutex.Lock()
	round := rounds.next
	rounds.next, rounds.isInFlight = nil, round != nil
	rounds.mutex.Unlock()
	if round == nil {
		return
	}
	deadline := time.Now().Add(service.DefaultTimeout)
	c.submitOperation(forward.Operation{Kind: forward.KindConfirmCommit}, deadline, outcomeCompletion(func(outcome forward.Outcome) {
		if outcome.LogStart != nil {
			c.ObserveLogStart(*outcome.LogStart)
		}
		round.complete(outcome)
		c.sendNextRound()
	}))
}

// CallState implements logstate.Caller. It waits at most service.DefaultTimeout.
func (c *Client) CallState(ctx context.Context, request []byte) ([]byte, error) {
	deadline := time.Now().Add(service.DefaultTimeout)
	if contextDeadline, ok := ctx.Deadline(); ok && contextDeadline.Before(deadline) {
		deadline = contextDeadline
	}
	call := newQuery()
	c.submitOperation(forward.Operation{Kind: forward.KindState, Append: event.Append{Payload: request}}, deadline, call)
	outcome, err := call.waitForOutcome(ctx)
	return []byte(outcome.Document), err
}

// IsRefusing reports whether every new request is refused at once, for lack of a quorum or after Close.
func (c *Client) IsRefusing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.forwarder.IsRefusing(clock.Now())
}
