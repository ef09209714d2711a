package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/intrusive"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

type appendState uint8

const (
	stateWaiting appendState = iota
	// stateSent lasts from just before a copy is sent until its result, or until its session is replaced.
	stateSent
	stateFinished
)

// pendingAppend is one append. The sender's mutex guards the fields from stream on, until it has reported the result.
type pendingAppend struct {
	request event.Append
	// A call of Client.Append has the caller's events instead of request.Payload.
	events []event.Event
	// finished gets one element.
	finished chan struct{}
	// These three belong to a Producer.
	callback func(Receipt, error)
	cost     int64
	// reported, unless nil, is closed after the callback.
	reported chan struct{}

	stream   *appendStream
	position chain.Position
	state    appendState

	copies appendCopies
	// These four are those of the latest attempt. session is nil if no connection could be opened for it.
	session   *session
	round     int
	sendTime  time.Time
	byteCount int
	// hadPendingPredecessor is true if the latest attempt was sent before its predecessor finished.
	hadPendingPredecessor bool
	// err is that of the latest failed attempt, or in stateFinished what ended the append.
	err error
}

func (a *pendingAppend) finish(cause error) { a.state, a.err, a.events = stateFinished, cause, nil }

// getOutcome is valid in stateFinished.
func (a *pendingAppend) getOutcome() (Receipt, error) {
	return a.copies.getOutcome(a.request.RequestID, a.err)
}

// appendStream is appends that are sent in order and share their retries: those of a Producer,
// or the one of a call of Client.Append. The sender's mutex guards it.
type appendStream struct {
	link intrusive.Link[appendStream]
	// producer is nil for a call, and ctx is nil for a Producer.
	producer *Producer
	ctx      context.Context
	// queue starts with the first unfinished append.
	queue []*pendingAppend
	// nextPosition is that of the next append, with the SettledCount that receipts have proven.
	nextPosition chain.Position
	// sendIndex is at most the index in queue of the first append in stateWaiting.
	// Those before it that are in stateSent are on session.
	sendIndex int
	session   *session
	// startTime is when the first append became the first, and deadline is when its retries stop.
	startTime, deadline time.Time
	isClosed            bool
	// failure is the error of the first append that failed.
	failure error

	// round counts the retries. All appends that were sent before one failed cause a single delay.
	round  int
	delays retrySchedule
	// Nothing is sent before retryTime, nor afterwards while needsBudget is true.
	retryTime   time.Time
	needsBudget bool
	// isProbing is true from ErrNoQuorum, or from an ErrOverloaded or ErrQuotaExceeded of the first append, to the next receipt.
	// Meanwhile only the first append is sent, because its successors cannot be stored without it.
	isProbing bool

	// timer is set for timerTime, unless that is zero. It ends a retry delay, or the deadline of a Producer.
	timer     *time.Timer
	timerTime time.Time
}

// countSendable returns how many of the first appends may be sent if they are waiting.
func (a *appendStream) countSendable() int {
	switch {
	case a.failure != nil:
		return 0
	case a.isProbing:
		return min(1, len(a.queue))
	}
	return len(a.queue)
}

// takeWaitingAppend moves the next append that may be sent on current to stateSent, or returns nil.
//
// It stops at an append that awaits its result on another session. If that session failed, the successors would
// fill the client window of current's member, which would then refuse the predecessor until they expire.
func (a *appendStream) takeWaitingAppend(current *session) *pendingAppend {
	if current != a.session {
		a.session, a.sendIndex = current, 0
	}
	for ; a.sendIndex < a.countSendable(); a.sendIndex++ {
		switch pending := a.queue[a.sendIndex]; {
		case pending.state == stateWaiting:
			pending.state, pending.session, pending.round, pending.hadPendingPredecessor = stateSent, current, a.round, a.sendIndex > 0
			pending.position.RaiseSettledCount(a.nextPosition.SettledCount)
			a.sendIndex++
			return pending
		case pending.state == stateSent && pending.session != current:
			return nil
		}
	}
	return nil
}

// applyResult follows each result that pending.copies records.
func (a *appendStream) applyResult(pending *pendingAppend, failFast bool) {
	isFirst := pending == a.queue[0]
	switch err := pending.copies.err; {
	case pending.copies.isAcknowledged():
		pending.finish(nil)
		a.nextPosition.RaiseSettledCount(pending.position.Sequence + 1)
		a.isProbing, a.needsBudget = false, false
	case pending.copies.isAwaited || pending.state != stateSent:
	case failFast && isFirst && pending.copies.isFinalRefusal(err):
		pending.finish(err)
	case isRetryable(err) || pending.hadPendingPredecessor && errors.Is(err, ErrPredecessorMissing):
		pending.state, pending.err = stateWaiting, err
		a.sendIndex = min(a.sendIndex, int(pending.position.Sequence-a.queue[0].position.Sequence))
		a.isProbing = a.isProbing || errors.Is(err, ErrNoQuorum) || isFirst && isExcess(err)
		if pending.round == a.round && !errors.Is(err, errSessionReplaced) {
			a.scheduleRetry(err)
		}
	default:
		pending.finish(err)
	}
}

func (a *appendStream) scheduleRetry(cause error) {
	a.round++
	a.retryTime, a.needsBudget = a.delays.takeRetryTime(a.deadline, cause), isRetryable(cause) && needsRetryBudget(cause)
}

// findStopReason returns why the first append, which is unfinished, must end at now, or nil.
func (a *appendStream) findStopReason(now time.Time) error {
	first := a.queue[0]
	switch {
	case a.isClosed:
		return ErrClosed
	case a.producer == nil && a.ctx.Err() != nil:
		return a.ctx.Err()
	case a.producer != nil && first.state == stateSent:
		return nil // The server or the watchdog ends the attempt, which may be a long upload.
	case a.failure != nil:
		return describeProducerFailure(a.failure)
	case !now.Before(a.deadline):
		return context.DeadlineExceeded
	case first.state == stateWaiting && first.err != nil && !errors.Is(first.err, errSessionReplaced) &&
		min(a.deadline.Sub(now), a.deadline.Sub(a.retryTime)) < minAttemptDuration:
		return context.DeadlineExceeded
	}
	return nil
}

// describeProducerFailure does not wrap failure, because its outcome belongs to another append.
func describeProducerFailure(failure error) error {
	return fmt.Errorf("%w: %s", ErrProducerFailed, failure.Error())
}

type streamList = intrusive.List[appendStream]

// moveTo makes the stream the last of target, unless it is in target already. With nil it leaves its list.
func (a *appendStream) moveTo(target *streamList) {
	if a.link.GetList() != target {
		if a.link.Remove(); target != nil {
			target.PushBack(a, &a.link)
		}
	}
}
