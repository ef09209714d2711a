package uplink

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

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

// querier sends the requests other than appends, and keeps what their replies state about the log's start.
type querier struct {
	submitOperation func(operation forward.Operation, deadline time.Time, receiver completion)
	confirmations   confirmationRounds
	// logStart is nil until the log is trimmed.
	logStart atomic.Pointer[event.LogPosition]
}

// FindRequest implements service.RequestFinder. It waits at most service.DefaultTimeout.
func (q *querier) FindRequest(ctx context.Context, requestID string) (event.Receipt, error) {
	return q.runLookup(ctx, forward.Operation{Kind: forward.KindFindRequest, Append: event.Append{RequestID: requestID}})
}

// FindRequestAt implements service.OffsetFinder. It waits at most service.DefaultTimeout.
func (q *querier) FindRequestAt(ctx context.Context, requestID string, expectedOffset event.Offset) (event.Receipt, error) {
	return q.runLookup(ctx, forward.Operation{Kind: forward.KindFindRequestAt, Append: event.Append{RequestID: requestID}, ExpectedOffset: expectedOffset})
}

func (q *querier) runLookup(ctx context.Context, operation forward.Operation) (event.Receipt, error) {
	if err := event.ValidateRequestID("request ID", operation.Append.RequestID); err != nil {
		return event.Receipt{}, err
	}
	lookup := newQuery()
	q.submitOperation(operation, time.Now().Add(service.DefaultTimeout), lookup)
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
func (q *querier) ConfirmCommit(ctx context.Context) (event.LogPosition, error) {
	outcome, err := q.joinConfirmationRound(ctx)
	return outcome.Commit, err
}

func (q *querier) joinConfirmationRound(ctx context.Context) (forward.Outcome, error) {
	rounds := &q.confirmations
	rounds.mutex.Lock()
	if rounds.next == nil {
		rounds.next = newQuery()
	}
	round, wasInFlight := rounds.next, rounds.isInFlight
	rounds.isInFlight = true
	rounds.mutex.Unlock()
	if !wasInFlight {
		q.sendNextRound()
	}
	return round.waitForOutcome(ctx)
}

func (q *querier) sendNextRound() {
	rounds := &q.confirmations
	rounds.mutex.Lock()
	round := rounds.next
	rounds.next, rounds.isInFlight = nil, round != nil
	rounds.mutex.Unlock()
	if round == nil {
		return
	}
	deadline := time.Now().Add(service.DefaultTimeout)
	q.submitOperation(forward.Operation{Kind: forward.KindConfirmCommit}, deadline, outcomeCompletion(func(outcome forward.Outcome) {
		if outcome.LogStart != nil {
			q.ObserveLogStart(*outcome.LogStart)
		}
		round.complete(outcome)
		q.sendNextRound()
	}))
}

// CallState implements logstate.Caller. It waits at most service.DefaultTimeout.
func (q *querier) CallState(ctx context.Context, request []byte) ([]byte, error) {
	deadline := time.Now().Add(service.DefaultTimeout)
	if contextDeadline, ok := ctx.Deadline(); ok && contextDeadline.Before(deadline) {
		deadline = contextDeadline
	}
	call := newQuery()
	q.submitOperation(forward.Operation{Kind: forward.KindState, Append: event.Append{Payload: request}}, deadline, call)
	outcome, err := call.waitForOutcome(ctx)
	return []byte(outcome.Document), err
}
