package client

import (
	"context"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/chain"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/native"
)

type appendState uint8

const (
	stateWaiting appendState = iota
	// stateSent lasts from just before an attempt is sent until its result.
	stateSent
	stateFinished
)

// pendingAppend is one append of a Producer, whose mutex guards the fields from state on.
type pendingAppend struct {
	request  event.Append
	callback func(Receipt, error)
	cost     int64
	// link is changed only by the sending goroutine.
	link chain.Link

	state             appendState
	hasUnknownAttempt bool
	// hadPendingPredecessor is true if the latest attempt was sent before its predecessor finished.
	hadPendingPredecessor bool
	receipt               Receipt
	// err is that of the latest attempt, and the final error in stateFinished.
	err error
	// reported, unless nil, is closed after the callback.
	reported chan struct{}
}

func (a *pendingAppend) finishWithError(cause error) {
	a.state, a.err = stateFinished, newAppendError(a.request.RequestID, a.hasUnknownAttempt, cause)
}

// runSender sends appends and runs callbacks until the queue is empty.
func (p *Producer) runSender() {
	for {
		p.sendWaitingAppends()
		if isIdle := p.reportResults(); isIdle {
			return
		}
		var retry <-chan time.Time
		p.mutex.Lock()
		if !p.retryTime.IsZero() {
			retry = time.After(time.Until(p.retryTime))
		}
		p.mutex.Unlock()
		select {
		case <-p.wake:
		case <-retry:
		case <-p.ctx.Done():
		}
	}
}

func (p *Producer) sendWaitingAppends() {
	waiting, deadline := p.takeWaitingAppends()
	if len(waiting) == 0 {
		return
	}
	var err error
	current := p.client.sessions.loadAppendSession()
	if current == nil {
		ctx, cancel := context.WithDeadline(p.ctx, deadline)
		current, err = p.client.sessions.getAppendSession(ctx)
		cancel()
	}
	// There is no SendTime. The window bounds the backlog, and one refusal would waste all later appends.
	request := native.Request{Kind: native.KindAppend, Timeout: getAttemptTimeout(deadline)}
	for _, pending := range waiting {
		if err == nil {
			request.Append, request.Link = pending.request, pending.link
			err = current.startCall(&request, func(reply native.Reply, err error) {
				p.client.sessions.reportError(current, err)
				p.recordAttempt(pending, reply.Receipt, err, err != nil && !isRefusal(err))
			})
		}
		if err != nil {
			p.recordAttempt(pending, Receipt{}, err, false)
		}
	}
}

// takeWaitingAppends moves the appends that are due to stateSent, in order.
func (p *Producer) takeWaitingAppends() (waiting []*pendingAppend, deadline time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(p.retryTime) {
		return nil, p.deadline
	}
	p.retryTime = time.Time{}
	if p.getStopReasonLocked() != nil {
		return nil, p.deadline
	}
	if first := p.queue[0]; first.state == stateWaiting && first.err != nil && time.Until(p.deadline) < minAttemptDuration {
		first.finishWithError(addStopReason(first.err, context.DeadlineExceeded))
		return nil, p.deadline
	}
	for ; p.sendIndex < len(p.queue); p.sendIndex++ {
		if pending := p.queue[p.sendIndex]; pending.state == stateWaiting {
			pending.state, pending.hadPendingPredecessor = stateSent, p.sendIndex > 0
			pending.link.RaiseSettledCount(p.nextLink.SettledCount)
			waiting = append(waiting, pending)
		}
	}
	return waiting, p.deadline
}

func (p *Producer) recordAttempt(pending *pendingAppend, receipt Receipt, err error, isUnknown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pending.state != stateSent {
		return // The producer was closed first.
	}
	defer p.wake.Notify()
	pending.receipt, pending.err = receipt, err
	pending.hasUnknownAttempt = pending.hasUnknownAttempt || isUnknown
	switch {
	case err == nil:
		pending.state = stateFinished
		p.nextLink.RaiseSettledCount(pending.link.Sequence + 1)
	case isRetryable(err) || pending.hadPendingPredecessor && errors.Is(err, ErrPredecessorMissing):
		pending.state, p.sendIndex = stateWaiting, 0
		if p.retryTime.IsZero() {
			p.retryTime = time.Now().Add(min(p.delays.takeDelay(), time.Until(p.deadline)))
		}
	default:
		pending.finishWithError(err)
	}
}

// reportResults runs the callbacks of the finished prefix of the queue. If nothing remains, it
// marks the sending goroutine as stopped.
func (p *Producer) reportResults() (isIdle bool) {
	finished := p.takeFinishedAppends()
	var cost int64
	for _, pending := range finished {
		p.client.view.observeReceipt(pending.request.RequestID, pending.receipt)
		if pending.callback != nil {
			pending.callback(pending.receipt, pending.err)
		}
		cost += pending.cost
	}
	p.capacity.Release(cost)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pending := range finished {
		if pending.reported != nil {
			close(pending.reported)
		}
	}
	if len(finished) > 0 {
		clear(finished) // It shares its array with the queue, which would keep the payloads in memory.
		p.deadline, p.delays = time.Now().Add(p.client.timeout), backoff{}
	}
	if len(p.queue) == 0 {
		p.newest, p.isRunning, p.retryTime = nil, false, time.Time{}
	}
	return !p.isRunning
}

func (p *Producer) takeFinishedAppends() []*pendingAppend {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := 0
	for _, pending := range p.queue {
		if pending.state == stateSent && p.ctx.Err() != nil {
			pending.state, pending.hasUnknownAttempt = stateWaiting, true
		}
		if pending.state == stateWaiting {
			if reason := p.getStopReasonLocked(); reason != nil {
				pending.finishWithError(reason)
			}
		}
		if pending.state != stateFinished {
			break
		}
		if p.failure == nil {
			p.failure = pending.err
		}
		count++
	}
	finished := p.queue[:count]
	p.queue, p.sendIndex = p.queue[count:], max(p.sendIndex-count, 0)
	return finished
}
