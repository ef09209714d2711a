package client

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// sender sends all appends of a Client, one from each stream in turn. It copies and encodes a call's events only when the
// window has room, so waiting calls take no bytes, and one whose caller has gone costs nothing further. It keeps no goroutine: whichever goroutine
// brings an append, a result or a timer does the work that follows. See journal/decisions/client-sender.md.
type sender struct {
	client *Client
	inbox  senderInbox
	// Stores of isClosed need the mutex.
	isClosed atomic.Bool

	mutex sync.Mutex
	// A stream with an append to send is in one of these lists.
	readyCalls, readyProducers, delayed, awaitingBudget streamList
	isProducerNext                                      bool
	window                                              sendWindow
	payloadBuffer                                       []byte
	// abandonmentAge is how long the last call that ended by its deadline or its context had lasted.
	abandonmentAge time.Duration
	// retryCount is the budget's balance. Beyond it, one retry may start at nextRetryTime.
	retryCount    int
	nextRetryTime time.Time
	isConnecting  bool
}

func newSender(client *Client) *sender {
	return &sender{client: client, window: sendWindow{maxWindowBytes}, retryCount: maxRetryBurst}
}

// run calls change under the mutex, and then sends what is due.
func (s *sender) run(change func(now time.Time)) {
	s.mutex.Lock()
	s.runAndUnlock(nil, change)
}

// runAndUnlock sends on current, or on the pool's session if that is nil.
func (s *sender) runAndUnlock(current *session, change func(now time.Time)) {
	change(time.Now())
	used := s.sendDueLocked(current, time.Now())
	s.mutex.Unlock()
	used.flushCalls()
}

// updateCallLocked follows the start of call and the end of its context, in either order.
func (s *sender) updateCallLocked(call *appendCall, now time.Time) {
	if call.pending.stream == nil {
		s.addAppendsLocked(&call.stream, now, &call.pending)
	} else {
		s.updateStreamLocked(&call.stream, now)
	}
}

func (s *sender) addAppendsLocked(stream *appendStream, now time.Time, added ...*pendingAppend) {
	for _, pending := range added {
		pending.stream, pending.position = stream, stream.nextPosition
		stream.nextPosition.Sequence++
	}
	stream.queue = append(stream.queue, added...)
	s.updateStreamLocked(stream, now)
}

// updateStreamLocked follows every change of stream. It reports the finished appends, and selects the stream's list and timer.
func (s *sender) updateStreamLocked(stream *appendStream, now time.Time) {
	stream.isClosed = stream.isClosed || s.isClosed.Load()
	for len(stream.queue) > 0 && s.finishFirstLocked(stream, now) {
		s.reportFirstLocked(stream, now)
	}
	var target *streamList
	wakeTime := stream.deadline
	switch {
	case stream.sendIndex >= stream.countSendable():
	case now.Before(stream.retryTime):
		target, wakeTime = &s.delayed, stream.retryTime
	case stream.needsBudget:
		target = &s.awaitingBudget
	case stream.producer != nil:
		target = &s.readyProducers
	default:
		target = &s.readyCalls
	}
	if stream.moveTo(target); len(stream.queue) > 0 && wakeTime.After(now) && (target == &s.delayed || stream.producer != nil) {
		s.setTimerLocked(stream, wakeTime, now)
	}
}

func (s *sender) setTimerLocked(stream *appendStream, wakeTime, now time.Time) {
	if !stream.timerTime.IsZero() && !wakeTime.Before(stream.timerTime) {
		return
	}
	stream.timerTime = wakeTime
	if stream.timer != nil {
		stream.timer.Reset(wakeTime.Sub(now))
		return
	}
	stream.timer = time.AfterFunc(wakeTime.Sub(now), func() {
		s.post(func(now time.Time) {
			stream.timerTime = time.Time{}
			s.updateStreamLocked(stream, now)
		})
	})
}

// finishFirstLocked reports whether the first append of stream is finished, and finishes it if it must stop.
func (s *sender) finishFirstLocked(stream *appendStream, now time.Time) (isFinished bool) {
	first := stream.queue[0]
	if first.state == stateFinished {
		return true
	}
	reason := stream.findStopReason(now)
	if reason == nil {
		return false
	}
	if !stream.isClosed && stream.failure == nil {
		if stream.producer == nil {
			s.abandonmentAge = min(now.Sub(stream.startTime), stream.deadline.Sub(stream.startTime))
		}
		s.shrinkWindowLocked(first, now)
		if first.err == nil && first.state == stateWaiting && s.isConnecting {
			first.err = errNoHandshake
		}
		reason = addStopReason(first.err, reason)
	}
	first.finish(reason)
	return true
}

// reportFirstLocked removes the first append, which is finished, and passes it to its owner.
func (s *sender) reportFirstLocked(stream *appendStream, now time.Time) {
	first := stream.queue[0]
	stream.queue[0], stream.queue, stream.sendIndex = nil, stream.queue[1:], max(stream.sendIndex-1, 0)
	if first.copies.isStored {
		s.client.view.observeReceipt(first.request.RequestID, first.copies.receipt)
	}
	if stream.producer == nil {
		first.finished <- struct{}{}
		return
	}
	if stream.failure == nil {
		_, stream.failure = first.getOutcome()
	}
	stream.startTime, stream.deadline, stream.delays = now, now.Add(s.client.timeout), retrySchedule{}
	stream.producer.addResult(first, stream.failure)
}

// selectStreamLocked returns nil if no stream is ready. It takes calls in the order of their arrival, unless the
// oldest has waited about as long as callers do. In a backlog, every call would otherwise be sent just before its
// caller leaves. The newest is then taken, until the oldest has ended or has shown that its caller waits longer.
func (s *sender) selectStreamLocked(now time.Time) *appendStream {
	oldest := s.readyCalls.GetFirst()
	s.isProducerNext = !s.isProducerNext
	if oldest == nil || s.isProducerNext && s.readyProducers.GetFirst() != nil {
		return s.readyProducers.GetFirst()
	}
	if age := now.Sub(oldest.startTime); age > s.abandonmentAge/2 && age/2 < s.abandonmentAge {
		return s.readyCalls.GetLast()
	}
	return oldest
}

// sendDueLocked returns the session to flush, or nil.
func (s *sender) sendDueLocked(current *session, now time.Time) (used *session) {
	s.releaseRetriesLocked(now)
	for s.readyCalls.GetFirst() != nil || s.readyProducers.GetFirst() != nil {
		if current == nil {
			used.flushCalls()
			if current = s.client.sessions.loadAppendSession(); current == nil {
				s.startConnectingLocked()
				return nil
			}
		}
		current.sender.Store(s)
		if current.countUnconfirmedBytes() >= s.window.byteCount {
			break
		}
		stream := s.selectStreamLocked(now)
		if s.updateStreamLocked(stream, now); stream.link.GetList() != &s.readyCalls && stream.link.GetList() != &s.readyProducers {
			continue
		}
		if used = current; s.sendNextLocked(stream, current, nil, now) != nil {
			current = nil
		}
	}
	return used
}

// sendNextLocked sends one append of stream on current, or fails that attempt with connectError.
func (s *sender) sendNextLocked(stream *appendStream, current *session, connectError error, now time.Time) error {
	stream.moveTo(nil)
	pending := stream.takeWaitingAppend(current)
	if pending == nil {
		return nil // The result on the other session makes the stream ready again.
	}
	number, err := pending.copies.startCopy(&s.client.servers.counters, current != nil), connectError
	if err == nil {
		err = s.queueCopyLocked(pending, number, now)
	}
	if err != nil {
		s.recordResultLocked(pending, number, Receipt{}, err, false, now)
	} else {
		s.updateStreamLocked(stream, now)
	}
	return err
}

func (s *sender) queueCopyLocked(pending *pendingAppend, number int, now time.Time) error {
	stream, current, sentAt := pending.stream, pending.session, clock.FromTime(now)
	// A literal would put a second Request in this frame, and a goroutine that only appends would outgrow a stack of 4 KiB.
	var request clientproto.Request
	request.Kind, request.Timeout = clientproto.KindAppend, getAttemptTimeout(stream.deadline.Sub(now))
	request.Append, request.ChainPosition = pending.request, pending.position
	if stream.producer == nil {
		// A Producer states neither, because the refusal of one append would waste all later ones.
		request.SendTime, request.Append.AttemptNumber = sentAt, uint32(pending.copies.sentCount)
		if err := request.Append.EncodePayload(s.payloadBuffer, pending.events); err != nil {
			return err
		}
		if cap(request.Append.Payload) <= maxPayloadBufferBytes {
			s.payloadBuffer = request.Append.Payload
		}
	}
	pending.sendTime, pending.byteCount = now, request.Append.Size()
	err := current.queueCall(&request, func(reply clientproto.Reply, err error) {
		s.client.sessions.reportAppendResult(current, sentAt, err)
		receipt := Receipt(reply.Receipt)
		s.inbox.results.push(func(now time.Time) {
			s.observeResultLocked(pending, err, now)
			s.recordResultLocked(pending, number, receipt, err, true, now)
		})
		if err != nil {
			s.processInbox() // A receipt comes from the session's goroutine, which calls resumeSender.
		}
	})
	s.client.sessions.reportError(current, err)
	return err
}

// observeResultLocked adjusts the window and the retry budget.
func (s *sender) observeResultLocked(pending *pendingAppend, err error, now time.Time) {
	if isServed(err) {
		s.retryCount += retriesPerSuccess
	}
	if errors.Is(err, ErrOutcomeUnknown) {
		s.shrinkWindowLocked(pending, now)
	} else if stream := pending.stream; err == nil && pending.state == stateSent {
		s.window.recordReceipt(pending.byteCount, now.Sub(pending.sendTime), stream.deadline.Sub(stream.startTime))
	}
}

// shrinkWindowLocked takes an append whose time has run out. That counts only if it spent most of the time on its way.
func (s *sender) shrinkWindowLocked(pending *pendingAppend, now time.Time) {
	if pending.state == stateSent && now.Sub(pending.sendTime) >= pending.sendTime.Sub(pending.stream.startTime) {
		s.window.recordAbandonment(pending.byteCount, pending.session.countUnconfirmedBytes())
	}
}

func (s *sender) recordResultLocked(pending *pendingAppend, number int, receipt Receipt, err error, isSent bool, now time.Time) {
	if stream := pending.stream; pending.state != stateFinished {
		pending.copies.recordResult(number, receipt, err, isSent)
		stream.applyResult(pending, s.client.failFast)
		s.updateStreamLocked(stream, now)
	}
}

// releaseRetriesLocked spends the retry budget on the streams that wait for it.
func (s *sender) releaseRetriesLocked(now time.Time) {
	for stream := s.awaitingBudget.GetFirst(); stream != nil; stream = s.awaitingBudget.GetFirst() {
		if s.retryCount > 0 {
			s.retryCount--
		} else if now.Before(s.nextRetryTime) {
			break
		} else {
			s.nextRetryTime = now.Add(retryInterval)
			time.AfterFunc(retryInterval, s.processInbox)
		}
		stream.needsBudget = false
		if s.updateStreamLocked(stream, now); stream.link.GetList() == nil {
			s.retryCount++ // The stream has ended instead.
		}
	}
	s.retryCount = min(s.retryCount, maxRetryBurst)
}

// startConnectingLocked opens a session for the ready streams. A failure is an attempt of each.
func (s *sender) startConnectingLocked() {
	if s.isConnecting {
		return
	}
	s.isConnecting = true
	go func() {
		opened, err := s.client.sessions.openAppendSession()
		s.mutex.Lock()
		s.runAndUnlock(opened, func(now time.Time) {
			s.isConnecting = false
			if err != nil {
				for _, stream := range slices.AppendSeq(slices.Collect(s.readyCalls.IterateElements), s.readyProducers.IterateElements) {
					_ = s.sendNextLocked(stream, nil, err, now) // It returns err.
				}
			}
		})
	}()
}

// close ends the streams that have an append to send. The others end when their sessions do.
func (s *sender) close() {
	s.run(func(now time.Time) {
		s.isClosed.Store(true)
		for _, list := range []*streamList{&s.readyCalls, &s.readyProducers, &s.delayed, &s.awaitingBudget} {
			for list.GetFirst() != nil {
				s.updateStreamLocked(list.GetFirst(), now)
			}
		}
	})
}
