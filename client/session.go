package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

var errSessionRetired = errors.New("the client closed the connection")

// replyHandler receives a reply or an error, on the session's receiving goroutine. It is called
// exactly once, except that a tail's handler gets each page before its error. It may also
// get errSessionReplaced once from abandonCalls, on another goroutine and in any order with its result.
type replyHandler func(reply clientproto.Reply, err error)

type pendingCall struct {
	handler replyHandler
	kind    transport.Kind
	// timeout is how long after its arrival the server must answer the request.
	timeout time.Duration
	// deadline is zero until a ping has proven that the request arrived.
	deadline time.Time
	// endPosition is the session's sentPosition after the request.
	endPosition int64
}

// session multiplexes requests on one connection.
type session struct {
	address  string
	conn     *transport.Conn
	openTime time.Time
	// role is empty unless this is a data session.
	role Role
	// leader is the one that the server followed at openTime. It is zero if the server named none.
	leader service.Endpoint
	// isLeaderless is true if the server followed no leader at openTime.
	isLeaderless bool
	// moveDelay is how long after openTime ErrNoQuorum does not retire the session.
	moveDelay time.Duration
	// isHistoryVerified belongs to the goroutine that borrowed the session from the pool.
	isHistoryVerified bool
	// isLeaderVerified is set by verifyLeader. Until then the session carries no append or lookup.
	isLeaderVerified atomic.Bool
	stall            stallDetector
	// sentPosition sums the sizes of the requests, and confirmedPosition those through the last answered one. Stores need the mutex.
	sentPosition, confirmedPosition atomic.Int64
	// sender is nil until the session has been selected for an append.
	sender atomic.Pointer[sender]

	mutex         sync.Mutex
	lastID        clientproto.CorrelationID
	calls         map[clientproto.CorrelationID]pendingCall
	peakCallCount int
	buffer        []byte
	watchdog      watchdog
	isRetired     bool
	isAbandoned   bool
	drain         drainNotice
	// isFlushScheduled is true until the timer of the coalesced requests fires.
	isFlushScheduled bool
	// failure is why the connection closed, and matches ErrUnreachable.
	failure error
}

// startSession takes ownership of conn, and closes it at the latest when ctx ends.
func startSession(ctx context.Context, address string, conn *transport.Conn, silenceTimeout time.Duration) *session {
	s := &session{address: address, conn: conn, openTime: time.Now(), calls: make(map[clientproto.CorrelationID]pendingCall)}
	s.watchdog.liveness = newLiveness(silenceTimeout)
	stopClosing := context.AfterFunc(ctx, s.close)
	go func() {
		defer stopClosing()
		err := s.receiveReplies()
		s.mutex.Lock()
		s.failLocked(err)
		calls := s.calls
		s.calls = nil
		s.mutex.Unlock()
		failCalls(calls, s.failure)
	}()
	return s
}

// startCall is queueCall followed by flushCalls.
func (s *session) startCall(request *clientproto.Request, handler replyHandler) error {
	defer s.flushCalls()
	return s.queueCall(request, handler)
}

// queueCall does not block. After an error, no byte of request has left the process and handler is not called.
func (s *session) queueCall(request *clientproto.Request, handler replyHandler) error {
	if err := request.CheckVersionSupport(s.conn.Version()); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isAbandoned {
		return errSessionReplaced
	}
	if len(s.calls) == 0 && s.failure == nil {
		s.startWatchdogLocked()
	}
	if err := s.queueLocked(request); err != nil {
		return err
	}
	s.calls[request.ID] = pendingCall{handler: handler, kind: request.Kind, timeout: request.Timeout + request.Read.Wait, endPosition: s.sentPosition.Load()}
	s.peakCallCount = max(s.peakCallCount, len(s.calls))
	return nil
}

// flushCalls writes a single call at once, and lets many share a write. It does nothing on a nil session.
func (s *session) flushCalls() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	isPipelined := len(s.calls) > 1
	isCoalesced := len(s.calls) >= minCoalescedCallCount && s.conn.QueuedBytes() < maxCoalescedBytes
	if isCoalesced && !s.isFlushScheduled {
		s.isFlushScheduled = true
		time.AfterFunc(coalescingDelay, s.flushCoalescedRequests)
	}
	s.mutex.Unlock()
	if !isPipelined {
		s.conn.Flush()
	} else if !isCoalesced {
		s.conn.FlushAsync()
	}
}

// countUnconfirmedBytes counts the requests after the last one that the server has answered. Earlier
// ones have reached it, so an append that the leader defers for its predecessor blocks no other.
func (s *session) countUnconfirmedBytes() int64 {
	return s.sentPosition.Load() - s.confirmedPosition.Load()
}

func (s *session) confirmPositionLocked(position int64) {
	s.confirmedPosition.Store(max(s.confirmedPosition.Load(), position))
}

// resumeSender follows the replies of each read. The sender applies their results together, and they may have made room in its window.
func (s *session) resumeSender() {
	if sender := s.sender.Load(); sender != nil {
		sender.processInbox()
	}
}

func (s *session) flushCoalescedRequests() {
	s.mutex.Lock()
	s.isFlushScheduled = false
	s.mutex.Unlock()
	s.conn.Flush()
}

func (s *session) queueLocked(request *clientproto.Request) error {
	if s.failure != nil {
		return s.failure
	}
	s.lastID++
	request.ID = s.lastID
	payload := request.Encode(s.buffer[:0])
	if s.buffer = payload; !transport.IsCopied(payload) {
		s.buffer = nil
	}
	if err := s.conn.Queue(request.Kind, payload); errors.Is(err, transport.ErrQueueFull) {
		return fmt.Errorf("%w: connection to %s: %w; send fewer appends at once", ErrOverloaded, s.address, err)
	} else if err != nil {
		s.failLocked(err)
	}
	s.sentPosition.Add(int64(len(payload)))
	return s.failure
}

func (s *session) receiveReplies() error {
	defer s.resumeSender()
	for {
		if !s.conn.HasBufferedFrame() {
			s.resumeSender()
		}
		frame, err := s.conn.Receive()
		if err != nil {
			return err
		}
		reply, err := clientproto.DecodeReply(frame)
		if err != nil {
			return err
		}
		if reply.Kind == clientproto.KindDraining {
			s.recordDrainNotice(reply.DrainTimeout)
			continue
		}
		handler, err := s.takeHandler(&reply)
		if err != nil {
			return err
		}
		if handler != nil {
			s.watchdog.isInHandler.Store(true)
			handler(reply, reply.Err())
			s.watchdog.isInHandler.Store(false)
		}
	}
}

// takeHandler returns nil for the reply to a ping.
func (s *session) takeHandler(reply *clientproto.Reply) (replyHandler, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if reply.ID == s.watchdog.pingID {
		s.watchdog.isReportedSlow = errors.Is(reply.Err(), ErrLagging)
		s.confirmPositionLocked(s.watchdog.pingPosition)
		return nil, s.finishPingLocked()
	}
	call, exists := s.calls[reply.ID]
	if !exists || !reply.Answers(call.kind) {
		return nil, fmt.Errorf("unexpected reply of kind %d with correlation ID %d", reply.Kind, reply.ID)
	}
	s.watchdog.recordReply(clock.Now())
	s.confirmPositionLocked(call.endPosition)
	if call.kind == clientproto.KindTail && reply.Kind == clientproto.KindPage {
		call.deadline = time.Time{}
		s.calls[reply.ID] = call
	} else {
		if delete(s.calls, reply.ID); len(s.calls) == 0 {
			s.stopWatchdogLocked()
		}
		s.closeIfDrainedLocked()
	}
	return call.handler, nil
}

func (s *session) isUsable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure == nil && !s.isRetired
}

// retire closes the session once its calls are answered. Closing it earlier would make their
// outcomes unknown.
func (s *session) retire() (isFirstCall bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFirstCall, s.isRetired = !s.isRetired, true
	s.closeIfDrainedLocked()
	return isFirstCall
}

func (s *session) closeIfDrainedLocked() {
	if s.isRetired && len(s.calls) == 0 {
		s.failLocked(errSessionRetired)
	}
}

// abandonCalls tells the handlers to send their requests elsewhere. The session stays open for
// their results, which may still make an outcome definite.
func (s *session) abandonCalls() {
	s.mutex.Lock()
	calls := maps.Clone(s.calls)
	s.isAbandoned, s.watchdog.compare = true, nil
	s.mutex.Unlock()
	failCalls(calls, errSessionReplaced)
}

// failCalls passes err to the handlers in the order of their requests. A Producer resends each append
// at once, and later ones would otherwise fill the next member's client window before their predecessor.
func failCalls(calls map[clientproto.CorrelationID]pendingCall, err error) {
	for _, id := range slices.Sorted(maps.Keys(calls)) {
		calls[id].handler(clientproto.Reply{}, err)
	}
}

func (s *session) close() { s.closeWithCause(errSessionRetired) }

func (s *session) closeWithCause(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failLocked(cause)
}

func (s *session) failLocked(cause error) {
	if s.failure == nil {
		s.failure = fmt.Errorf("%w: connection to %s failed: %w", ErrUnreachable, s.address, cause)
		s.conn.Abort()
	}
}
