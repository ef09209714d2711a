package client

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// watchdog is the part of a session that drives its liveness. It runs only while calls are outstanding.
//
// On a slow link a ping waits behind large requests and its reply behind large pages, so
// transferred bytes count as progress too. The acknowledgement of the ping and of later bytes
// does not, because the kernel of a paused server keeps sending those.
type watchdog struct {
	// isInHandler is true while a slow consumer, and not the server, may be what delays replies.
	isInHandler atomic.Bool

	// The session's mutex guards the remaining fields.
	liveness
	// compare, unless nil, runs on its own goroutine for actionCompare, one call at a time.
	compare     func()
	isComparing bool
	timer       *time.Timer
	checkAt     clock.Instant
	// pingID is 0 while no ping is outstanding.
	pingID clientproto.CorrelationID
	// pingPosition is that ping's pendingCall.endPosition.
	pingPosition int64
	// pingEndPosition is an upper bound of the length of the outgoing stream through the outstanding ping.
	pingEndPosition uint64
	// pingStartBytes is the sum of the stream's acknowledged and received bytes when that ping was queued.
	pingStartBytes                   uint64
	acknowledgedBytes, receivedBytes uint64
	isPingDelayedLocally             bool
}

// setComparison sets what the session does when its server is suspected.
func (s *session) setComparison(compare func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watchdog.compare = compare
}

// startWatchdogLocked precedes the first call of an idle session.
func (s *session) startWatchdogLocked() {
	now := clock.Now()
	if s.watchdog.startWaiting(now) {
		s.queuePingLocked(now)
	}
	s.scheduleCheckLocked(now)
}

func (s *session) stopWatchdogLocked() {
	if s.peakCallCount <= maxUntrimmedCallCount {
		s.watchdog.timer.Stop()
	}
}

func (s *session) scheduleCheckLocked(now clock.Instant) {
	w := &s.watchdog
	if w.checkAt = w.getNextCheckTime(now); w.timer == nil {
		w.timer = time.AfterFunc(w.checkAt.Sub(now), s.checkLiveness)
	} else {
		w.timer.Reset(w.checkAt.Sub(now))
	}
}

func (s *session) checkLiveness() {
	s.mutex.Lock()
	action := s.applyLivenessLocked(clock.Now())
	s.mutex.Unlock()
	if action == actionPing {
		s.conn.Flush()
	}
}

func (s *session) applyLivenessLocked(now clock.Instant) livenessAction {
	if s.calls = capacity.TrimMap(s.calls, &s.peakCallCount); s.failure != nil || len(s.calls) == 0 {
		return actionWait
	}
	w := &s.watchdog
	w.excludePause(now, clock.MeasurePause(now, w.checkAt))
	s.observeProgressLocked(now)
	action := w.takeAction(now, w.canCompare())
	switch action {
	case actionPing:
		s.queuePingLocked(now)
	case actionCompare:
		s.startComparisonLocked()
	case actionClose:
		s.failLocked(fmt.Errorf("the server has been silent for %s", w.silenceTimeout))
	case actionWait:
	}
	s.scheduleCheckLocked(now)
	return action
}

func (w *watchdog) canCompare() bool { return w.compare != nil && !w.isComparing }

func (s *session) startComparisonLocked() {
	s.watchdog.isComparing = true
	go func(compare func()) {
		compare()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.watchdog.isComparing = false
	}(s.watchdog.compare)
}

// queuePingLocked treats a ping that does not fit the send queue as sent, and observeProgressLocked repeats it.
func (s *session) queuePingLocked(now clock.Instant) {
	w := &s.watchdog
	progress := s.enqueuePingLocked()
	w.recordPing(now)
	w.acknowledgedBytes, w.receivedBytes, w.isPingDelayedLocally = progress.AcknowledgedBytes, progress.ReceivedBytes, false
	w.pingStartBytes = progress.AcknowledgedBytes + progress.ReceivedBytes
}

func (s *session) enqueuePingLocked() (progress transport.StreamProgress) {
	if s.queueLocked(&clientproto.Request{Kind: clientproto.KindPing}) == nil {
		s.watchdog.pingID, s.watchdog.pingPosition = s.lastID, s.sentPosition.Load()
	}
	progress, s.watchdog.pingEndPosition = s.measureStream()
	return progress
}

// measureStream reads the send queue before the kernel's counters, so endPosition includes a concurrent
// write once or twice. In the other order it could omit megabytes, whose upload would then count as silence.
func (s *session) measureStream() (progress transport.StreamProgress, endPosition uint64) {
	queuedBytes := s.conn.QueuedBytes()
	progress = s.conn.GetStreamProgress()
	return progress, progress.WrittenBytes + uint64(queuedBytes)
}

// observeProgressLocked reads the kernel's counters, which include replies that this process has yet to read.
func (s *session) observeProgressLocked(now clock.Instant) {
	w := &s.watchdog
	if !w.isPingOutstanding {
		return
	}
	if w.pingID == 0 {
		s.enqueuePingLocked()
		s.conn.FlushAsync()
	}
	progress, endPosition := s.measureStream()
	w.pingEndPosition = min(w.pingEndPosition, endPosition)
	isInHandler := w.isInHandler.Load()
	isUploading := progress.AcknowledgedBytes != w.acknowledgedBytes &&
		(progress.AcknowledgedBytes < w.pingEndPosition || w.acknowledgedBytes+maxSampleBytes < w.pingEndPosition)
	// The server cannot be late with a ping that this process has yet to write, or with a reply that it has yet to read.
	isUnwritten := progress.WrittenBytes == progress.AcknowledgedBytes && progress.WrittenBytes < w.pingEndPosition && s.conn.QueuedBytes() > 0
	if isUploading || progress.ReceivedBytes != w.receivedBytes || isInHandler || isUnwritten || progress.UnreadBytes > 0 {
		w.silentSince = now
	}
	w.acknowledgedBytes, w.receivedBytes = progress.AcknowledgedBytes, progress.ReceivedBytes
	w.isPingDelayedLocally = w.isPingDelayedLocally || isInHandler || isUnwritten
}

// finishPingLocked detects a server that answers pings but not requests. The ping's reply proves
// that all earlier requests have arrived, and that no earlier reply is still in transit.
func (s *session) finishPingLocked() error {
	w, now := &s.watchdog, time.Now()
	for id, call := range s.calls {
		switch {
		case id > w.pingID:
		case call.deadline.IsZero():
			call.deadline = now.Add(call.timeout + w.silenceTimeout/pingsPerSilenceTimeout)
			s.calls[id] = call
		case now.After(call.deadline):
			return fmt.Errorf("the server did not answer a request within its timeout of %s", call.timeout)
		}
	}
	progress := s.conn.GetStreamProgress()
	isBehindTraffic := w.pingEndPosition+progress.ReceivedBytes > w.pingStartBytes+maxSampleBytes
	// The reply has waited for this process at least since the last data arrived.
	w.excludePause(clock.FromTime(now), progress.ReceiveIdleTime)
	w.recordPingReply(clock.FromTime(now), isBehindTraffic || w.isPingDelayedLocally)
	if w.canCompare() && w.takeSlowComparison(clock.FromTime(now)) {
		s.startComparisonLocked()
	}
	if w.pingID = 0; len(s.calls) > 0 {
		s.scheduleCheckLocked(clock.FromTime(now))
	}
	return nil
}

// getLiveness returns a copy of the session's liveness, with the progress up to now.
func (s *session) getLiveness() liveness {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.observeProgressLocked(clock.Now())
	}
	return s.watchdog.liveness
}

// updateLiveness calls update under the session's mutex.
func (s *session) updateLiveness(update func(*liveness)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.watchdog.liveness)
}
