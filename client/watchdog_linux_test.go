package client

import (
	"context"
	"errors"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// dialUnreadSession returns a session without a receiving goroutine. Its server echoes one frame once mayReply is closed.
func dialUnreadSession(t *testing.T, mayReply <-chan struct{}) *session {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go transport.Serve(t.Context(), listener, new(transport.Identity), transport.Handlers{transport.ChannelClient: func(conn *transport.Conn) {
		if frame, err := conn.Receive(); err == nil {
			<-mayReply
			_ = conn.Send(frame.Kind, frame.Payload) // The test waits for these bytes.
		}
		<-t.Context().Done()
	}})
	conn, err := transport.Dialer{Identity: new(transport.Identity)}.Dial(t.Context(), listener.Addr().String(), transport.ChannelClient)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	opened := &session{conn: conn}
	opened.watchdog.liveness = newLiveness(time.Hour)
	return opened
}

func TestOwnBacklogIsNoSilenceOfTheServer(t *testing.T) {
	mayReply := make(chan struct{})
	s, now := dialUnreadSession(t, mayReply), clock.Now()
	expectSilence := func(state string, expected time.Duration) {
		t.Helper()
		s.observeProgressLocked(now)
		now = now.Add(time.Second)
		s.observeProgressLocked(now)
		if silence := s.watchdog.getPingSilence(now); silence != expected {
			t.Errorf("with %s the silence is %s, expected %s", state, silence, expected)
		}
	}
	waitUntil := func(isMet func(transport.StreamProgress) bool) {
		for !isMet(s.conn.GetStreamProgress()) {
			runtime.Gosched()
		}
	}
	waitUntil(func(p transport.StreamProgress) bool { return p.WrittenBytes == p.AcknowledgedBytes })
	s.queuePingLocked(now)
	expectSilence("an unwritten ping", 0)
	s.conn.Flush()
	expectSilence("an unanswered ping", time.Second)
	close(mayReply)
	waitUntil(func(p transport.StreamProgress) bool { return p.UnreadBytes > 0 })
	expectSilence("an unread reply", 0)
}

func TestPingPositionIncludesAConcurrentWrite(t *testing.T) {
	payload := make([]byte, 256<<10)
	mayReply := make(chan struct{})
	defer close(mayReply)
	for delay := time.Duration(0); delay < 200*time.Microsecond; delay += time.Microsecond {
		s := dialUnreadSession(t, mayReply)
		minPosition := s.conn.GetStreamProgress().AcknowledgedBytes + uint64(len(payload))
		if err := s.conn.Queue(clientproto.KindAppend, payload); err != nil {
			t.Fatal(err)
		}
		s.conn.FlushAsync()
		for startTime := time.Now(); time.Since(startTime) < delay; {
			runtime.Gosched()
		}
		s.queuePingLocked(clock.Now())
		if s.observeProgressLocked(clock.Now()); s.watchdog.pingEndPosition < minPosition {
			t.Fatalf("pingEndPosition is %d at %s after the flush, expected at least %d", s.watchdog.pingEndPosition, delay, minPosition)
		}
		s.conn.Abort()
	}
}

func TestComparisonOfARecoveredSessionDoesNotDial(t *testing.T) {
	servers, suspect := newServerSet(t.Context(), Config{Servers: []string{"127.0.0.1:0"}}), new(session)
	suspect.watchdog.liveness = newLiveness(time.Hour)
	suspect.watchdog.recordRoundTrip(time.Millisecond)
	_, err := servers.connectToAlternative(t.Context(), suspect, "")
	if dialCount := servers.counters.dials.Load(); !errors.Is(err, context.Canceled) || dialCount != 0 {
		t.Errorf("connectToAlternative returned %v after %d dials, expected context.Canceled and 0", err, dialCount)
	}
}

func TestTimedOutPingIsJudgedByTheOtherRoundTrip(t *testing.T) {
	mayReply := make(chan struct{})
	defer close(mayReply)
	for otherRoundTrip, expected := range map[time.Duration]bool{time.Millisecond: true, time.Hour: false} {
		suspect, other := dialUnreadSession(t, mayReply), new(session)
		suspect.watchdog.recordRoundTrip(time.Millisecond)
		other.watchdog.liveness = newLiveness(time.Hour)
		other.watchdog.recordRoundTrip(otherRoundTrip)
		suspect.queuePingLocked(clock.Now())
		for suspect.conn.Flush(); !isSilent(suspect); {
			time.Sleep(time.Millisecond)
		}
		if actual := isSlower(t.Context(), suspect, other); actual != expected {
			t.Errorf("with another round trip of %s, isSlower returned %t, expected %t", otherRoundTrip, actual, expected)
		}
	}
}
