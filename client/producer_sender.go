package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

type appendState uint8

const (
	stateWaiting appendState = iota
	// stateSent lasts from just before a copy is sent until its result, or until its session is replaced.
	stateSent
	stateFinished
)

// pendingAppend is one append of a Producer, whose mutex guards the fields from state on.
type pendingAppend struct {
	request  event.Append
	callback func(Receipt, error)
	cost     int64
	// position is changed only by the sending goroutine.
	position chain.Position

	state  appendState
	copies appendCopies
	// session carries the latest copy. It is nil if no connection could be opened for that.
	session *session
	// hadPendingPredecessor is true if the latest attempt was sent before its predecessor finished.
	hadPendingPredecessor bool
	receipt               Receipt
	// err is that of the latest attempt, and the final error in stateFinished.
	err error
	// reported, unless nil, is closed after the callback.
	reported chan struct{}
}

func (a *pendingAppend) finishWithError(cause error) {
	a.state = stateFinished
	a.receipt, a.err = a.copies.getOutcome(a.request.RequestID, cause)
}

// runSender sends appends and runs callbacks until the queue is empty.
func (p *Producer) runSender() {
	for {
		p.sendWaitingAppends()
		if isIdle := p.reportResults(); isIdle {
			return
		}
		p.waitForWork()
	}
}

func (p *Producer) waitForWork() {
	var retry <-chan time.Time
	var budget retryBudget
	p.mutex.Lock()
	if p.needsBudget && !time.Now().Before(p.retryTime) {
		budget, retry = *p.client.appendRetries, time.After(time.Until(p.deadline)-minAttemptDuration)
	} else if !p.retryTime.IsZero() {
		retry = time.After(time.Until(p.retryTime))
	}
	p.mutex.Unlock()
	select {
	case <-p.wake:
		return
	case <-p.ctx.Done():
		return
	case <-retry:
		if budget.earned == nil {
			return
		}
	case <-budget.earned:
	case <-budget.ticks:
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.needsBudget = false
}

// appendCopy is one transmission of a pending append.
type appendCopy struct {
	*pendingAppend
	number int
}

func (p *Producer) sendWaitingAppends() {
	deadline, isDue := p.prepareAttempt()
	if !isDue {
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
	request := clientproto.Request{Kind: clientproto.KindAppend, Timeout: getAttemptTimeout(deadline)}
	sentAt := clock.Now()
	for _, sent := range p.takeWaitingAppends(current) {
		if err == nil {
			request.Append, request.ChainPosition = sent.request, sent.position
			err = current.startCall(&request, func(reply clientproto.Reply, err error) {
				p.client.sessions.reportAppendResult(current, sentAt, err)
				p.recordResult(sent, reply.Receipt, err, true)
			})
			p.client.sessions.reportError(current, err)
		}
		if err != nil {
			p.recordResult(sent, Receipt{}, err, false)
		}
	}
}

// prepareAttempt reports whether a waiting append is due. It fails the first append if too little time remains for its retry.
func (p *Producer) prepareAttempt() (deadline time.Time, isDue bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.needsBudget || time.Now().Before(p.retryTime) {
		return p.deadline, false
	}
	p.retryTime = time.Time{}
	if p.getStopReasonLocked() != nil {
		return p.deadline, false
	}
	if first := p.queue[0]; first.state == stateWaiting && first.err != nil && time.Until(p.deadline) < minAttemptDuration {
		first.finishWithError(addStopReason(first.err, context.DeadlineExceeded))
		return p.deadline, false
	}
	return p.deadline, slices.ContainsFunc(p.listUnsentLocked(), func(pending *pendingAppend) bool { return pending.state == stateWaiting })
}

// listUnsentLocked returns the appends from sendIndex on that may be sent if they are waiting.
func (p *Producer) listUnsentLocked() []*pendingAppend {
	if p.lacksQuorum || p.isFirstOverloaded {
		return p.queue[min(p.sendIndex, 1):1]
	}
	return p.queue[p.sendIndex:]
}

// takeWaitingAppends moves the appends that may be sent on current to stateSent, in order.
//
// It stops at an append that awaits its result on another session. If that session failed, the successors would
// fill the client window of current's member, which would then refuse the predecessor until they expire.
func (p *Producer) takeWaitingAppends(current *session) (waiting []appendCopy) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current != p.session {
		p.session, p.sendIndex = current, 0
	}
	for _, pending := range p.listUnsentLocked() {
		if pending.state == stateSent && pending.session != current {
			break
		}
		if pending.state == stateWaiting {
			pending.state, pending.session, pending.hadPendingPredecessor = stateSent, current, p.sendIndex > 0
			pending.position.RaiseSettledCount(p.nextPosition.SettledCount)
			waiting = append(waiting, appendCopy{pending, pending.copies.startCopy(&p.client.servers.counters)})
		}
		p.sendIndex++
	}
	return waiting
}

func (p *Producer) recordResult(sent appendCopy, receipt Receipt, err error, isSent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if sent.state == stateFinished {
		return // Another copy was acknowledged, or the producer stopped.
	}
	defer p.wake.Notify()
	copies := &sent.copies
	copies.recordResult(sent.number, receipt, err, isSent)
	switch err = copies.err; {
	case copies.isAcknowledged():
		sent.state, sent.receipt, sent.err = stateFinished, copies.receipt, nil
		p.nextPosition.RaiseSettledCount(sent.position.Sequence + 1)
		p.lacksQuorum, p.isFirstOverloaded, p.needsBudget = false, false, false
		p.client.appendRetries.recordSuccess()
	case copies.isAwaited || sent.state != stateSent:
	case p.client.failFast && sent.pendingAppend == p.queue[0] && copies.isFinalRefusal(err):
		sent.finishWithError(err)
	case isRetryable(err) || sent.hadPendingPredecessor && errors.Is(err, ErrPredecessorMissing):
		sent.state, sent.err, p.sendIndex = stateWaiting, err, 0
		p.isFirstOverloaded = p.isFirstOverloaded || sent.pendingAppend == p.queue[0] && errors.Is(err, ErrOverloaded)
		p.scheduleRetryLocked(err)
	default:
		sent.finishWithError(err)
	}
}

func (p *Producer) scheduleRetryLocked(cause error) {
	p.lacksQuorum = p.lacksQuorum || errors.Is(cause, ErrNoQuorum)
	if p.retryTime.IsZero() && !errors.Is(cause, errSessionReplaced) {
		p.retryTime = time.Now().Add(min(p.delays.takeDelay(), time.Until(p.deadline)))
		p.needsBudget = isRetryable(cause) && needsRetryBudget(cause)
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
		if len(p.queue) > 0 && p.sendIndex < len(p.queue) {
			p.wake.Notify() // With lacksQuorum or isFirstOverloaded, the new first append may be due.
		}
		clear(finished) // It shares its array with the queue, which would keep the payloads in memory.
		p.deadline, p.delays = time.Now().Add(p.client.timeout), retrySchedule{}
	}
	if len(p.queue) == 0 {
		p.newest, p.session, p.isRunning, p.retryTime, p.needsBudget = nil, nil, false, time.Time{}, false
	}
	return !p.isRunning
}

func (p *Producer) takeFinishedAppends() []*pendingAppend {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := 0
	for _, pending := range p.queue {
		if pending.state == stateSent && p.ctx.Err() != nil {
			pending.state = stateWaiting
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
