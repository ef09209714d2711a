package client

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/capacity"
	"github.com/quorlog/quorlog/internal/native"
)

// checksPerTimeout is the number of checks in one silence timeout. The first sends a ping.
const checksPerTimeout = 4

// watchdog is the part of a session that detects a server that hangs without closing the
// connection. It runs only while calls are outstanding.
//
// On a slow link a ping waits behind large requests and its reply behind large pages, so
// transferred bytes count as progress too. Bytes sent after the ping do not, because the kernel
// of a paused server keeps acknowledging them.
type watchdog struct {
	silenceTimeout time.Duration
	// isInHandler is true while a slow consumer, and not the server, may be what delays replies.
	isInHandler atomic.Bool

	// The session's mutex guards the remaining fields.
	isArmed bool
	// pingID is 0 while no ping is outstanding.
	pingID native.CorrelationID
	// pingEndPosition is the length of the outgoing stream through the outstanding ping.
	pingEndPosition  uint64
	transferredBytes uint64
	silentCheckCount int
}

func (s *session) armWatchdogLocked() {
	if w := &s.watchdog; !w.isArmed {
		w.isArmed = true
		time.AfterFunc(w.silenceTimeout/checksPerTimeout, s.checkLiveness)
	}
}

// checkLiveness counts checks and not elapsed time, so a pause of this process accuses no server.
func (s *session) checkLiveness() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.calls = capacity.TrimMap(s.calls, &s.peakCallCount)
	w := &s.watchdog
	if w.isArmed = false; s.failure != nil || len(s.calls) == 0 {
		return
	}
	isNewPing := w.pingID == 0 && s.queueLocked(&native.Request{Kind: native.KindPing}) == nil
	progress := s.conn.GetStreamProgress()
	if w.pingID == 0 {
		w.pingEndPosition = progress.WrittenBytes + uint64(s.conn.QueuedBytes())
	}
	if isNewPing {
		w.pingID = s.lastID
		s.conn.FlushAsync()
	}
	transferredBytes := progress.ReceivedBytes + min(progress.AcknowledgedBytes, w.pingEndPosition)
	if transferredBytes != w.transferredBytes || w.isInHandler.Load() {
		w.transferredBytes, w.silentCheckCount = transferredBytes, 0
	}
	if w.silentCheckCount++; w.silentCheckCount >= checksPerTimeout {
		s.failLocked(fmt.Errorf("the server has been silent for %s", w.silenceTimeout))
		return
	}
	s.armWatchdogLocked()
}

// finishPingLocked detects a server that answers pings but not requests. The ping's reply proves
// that all earlier requests have arrived, and that no earlier reply is still in transit.
func (s *session) finishPingLocked() error {
	now := time.Now()
	for id, call := range s.calls {
		switch {
		case id > s.watchdog.pingID:
		case call.deadline.IsZero():
			call.deadline = now.Add(call.timeout + s.watchdog.silenceTimeout/checksPerTimeout)
			s.calls[id] = call
		case now.After(call.deadline):
			return fmt.Errorf("the server did not answer a request within its timeout of %s", call.timeout)
		}
	}
	s.watchdog.pingID = 0
	return nil
}
