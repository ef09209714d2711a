package leaderprobe

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/detect/failover"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// fixture is a Watcher with open probe connections to a leader on loopback.
type fixture struct {
	mutex          sync.Mutex
	monitor        *failover.Monitor
	watcher        *Watcher
	suspicions     chan failover.Evidence
	leaderConns    chan *transport.Conn
	isReplaced     atomic.Bool
	stopLeader     func()
	stopHeartbeats func()
	skipIfPaused   func()
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{suspicions: make(chan failover.Evidence, 100), leaderConns: make(chan *transport.Conn, 100)}
	f.monitor, f.skipIfPaused = failover.NewMonitor(), servicetest.WatchPauses(t)
	f.watcher = New(Config{
		Dialer: transport.Dialer{Identity: &transport.Identity{Name: "b"}}, Monitor: f.monitor, ApplyInput: f.applyInput, TickMonitor: f.tickMonitor,
	})
	var goroutines, heartbeats sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	leaderContext, cancelLeader := context.WithCancel(t.Context())
	heartbeatContext, cancelHeartbeats := context.WithCancel(t.Context())
	f.stopLeader, f.stopHeartbeats = cancelLeader, func() { cancelHeartbeats(); heartbeats.Wait() }
	goroutines.Go(func() {
		transport.Serve(leaderContext, listener, &transport.Identity{Name: "a"}, transport.Handlers{transport.ChannelLeaderProbe: f.serveConn})
	})
	goroutines.Go(func() { f.watcher.Run(t.Context()) })
	heartbeats.Go(func() {
		for ; heartbeatContext.Err() == nil; time.Sleep(5 * time.Millisecond) {
			f.applyInput(func(now clock.Instant) {
				if f.monitor.ObserveHeartbeat(now, 3, "a", false) {
					f.watcher.SetTarget(listener.Addr().String())
				}
			})
		}
	})
	for f.countConnections() < failover.ConnectionCount {
		time.Sleep(time.Millisecond)
	}
	return f
}

func (f *fixture) applyInput(input func(now clock.Instant)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := clock.Now()
	input(now)
	f.watcher.UpdateTimer(now)
}

func (f *fixture) tickMonitor(now clock.Instant) failover.Action {
	action := f.monitor.Tick(now)
	if action == failover.ActionSuspect {
		f.suspicions <- f.monitor.GetEvidence(now)
	}
	return action
}

func (f *fixture) serveConn(conn *transport.Conn) {
	if f.isReplaced.Load() {
		_ = conn.Send(kindGreeting, binary.LittleEndian.AppendUint64(nil, ownProcessID^2))
		discardFrames(conn)
		return
	}
	f.leaderConns <- conn
	ServeConn(conn)
}

func (f *fixture) countConnections() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.watcher.target == nil {
		return 0
	}
	return len(f.watcher.target.conns)
}

func receiveValue[Value any](t *testing.T, values <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(15 * time.Second):
		t.Fatalf("no %T within 15 s", value)
	}
	return value
}

func (f *fixture) requireSuspicion(t *testing.T, reason failover.Reason, kernel failover.KernelState, minSilence time.Duration) {
	t.Helper()
	evidence := receiveValue(t, f.suspicions)
	if evidence.Term != 3 || evidence.Reason != reason || evidence.Kernel != kernel || evidence.SilenceMilliseconds < minSilence.Milliseconds() {
		f.skipIfPaused() // The kernel's timeouts continue during a pause, and may have ended the probe connections.
		t.Fatalf("evidence is %+v, expected %s in term 3 with kernel %s after at least %v", evidence, reason, kernel, minSilence)
	}
}

func TestClosedPortMeansAnExitedProcess(t *testing.T) {
	f := newFixture(t)
	f.stopHeartbeats()
	f.stopLeader()
	f.requireSuspicion(t, failover.ReasonProcessExited, failover.KernelRefusing, 0)
}

func TestOtherProcessOnThePortMeansAnExitedProcess(t *testing.T) {
	f := newFixture(t)
	f.stopHeartbeats()
	f.isReplaced.Store(true)
	receiveValue(t, f.leaderConns).Abort()
	f.requireSuspicion(t, failover.ReasonProcessExited, failover.KernelOtherProcess, 0)
}

func TestResetAndAcknowledgingKernelMeanAPause(t *testing.T) {
	f := newFixture(t)
	receiveValue(t, f.leaderConns).Abort()
	f.applyInput(func(now clock.Instant) { f.monitor.ObserveSuspicionReport(now, "a") })
	f.stopHeartbeats()
	f.requireSuspicion(t, failover.ReasonPauseExceeded, failover.KernelAcknowledging, failover.PauseTimeout)
}

func TestDroppedSegmentsMeanASilentHostAndCauseARedial(t *testing.T) {
	f := newFixture(t)
	for range failover.ConnectionCount {
		// The kernel silently drops segments whose time to live is below this minimum.
		if err := transport.SetSocketOption(receiveValue(t, f.leaderConns).SyscallConn(), unix.IPPROTO_IP, unix.IP_MINTTL, 255); err != nil {
			t.Fatal(err)
		}
	}
	f.stopHeartbeats()
	f.requireSuspicion(t, failover.ReasonHostSilent, failover.KernelSilent, 300*time.Millisecond)
	for range failover.ConnectionCount {
		receiveValue(t, f.leaderConns)
	}
}

func TestClearLeaderClosesTheConnections(t *testing.T) {
	f := newFixture(t)
	f.stopHeartbeats()
	f.applyInput(func(clock.Instant) {
		f.monitor.ClearLeader()
		f.watcher.SetTarget("")
	})
	for range failover.ConnectionCount {
		receiveValue(t, receiveValue(t, f.leaderConns).Context().Done())
	}
	if len(f.suspicions) > 0 {
		t.Errorf("suspicion %+v, expected none", <-f.suspicions)
	}
}

func FuzzDecodeGreeting(f *testing.F) {
	f.Add(uint8(kindGreeting), []byte{1, 2, 3, 4, 5, 6, 7, 8})
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		if processID, err := decodeGreeting(transport.Frame{Kind: transport.Kind(kind), Payload: payload}); err == nil && (processID == 0 || len(payload) != 8) {
			t.Errorf("payload %x was accepted with process ID %d", payload, processID)
		}
	})
}
