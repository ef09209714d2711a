package sim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/failover"
)

// These equal the timeouts of package leaderprobe.
const (
	probeDialTimeout      = 1500 * time.Millisecond
	unacknowledgedTimeout = failover.PauseTimeout + 100*time.Millisecond
)

// leaderProbeTarget is one period of watching one leader. It models that leader's kernel, which refuses
// connections without a process, acknowledges probes while the process is paused, and is silent
// without power or behind a cut.
type leaderProbeTarget struct {
	observer, leader *voter
	conns            [failover.ConnectionCount]*probeConn
	// hasSegment is true if a TCP segment has arrived since the monitor's last tick.
	hasSegment bool
	// isRefused is true from a refusal until the next connection.
	isRefused bool
}

// probeConn is one dial, and the connection that results from it.
type probeConn struct {
	target *leaderProbeTarget
	index  int
	// processID is that of the leader's process. It is 0 until the greeting.
	processID   int
	dialedAt    clock.Instant
	redialDelay time.Duration
	// segmentCount counts the acknowledgements. isAwaitingSegment is true from a probe until the next one.
	segmentCount      int
	isAwaitingSegment bool
}

func (v *voter) setLeaderProbeTarget(leader raft.VoterID) {
	if v.leaderProbe = nil; leader == raft.NoVoter {
		return
	}
	v.leaderProbe = &leaderProbeTarget{observer: v, leader: v.selectRoute(leader)}
	for index := range v.leaderProbe.conns {
		v.leaderProbe.dialLeader(index, 0)
	}
}

func (v *voter) tickMonitor() {
	target := v.leaderProbe
	v.applyReplicaInput(func(now clock.Instant) {
		if target == nil {
			return
		}
		if target.hasSegment {
			target.hasSegment = false
			v.node.Monitor.ObserveAcknowledgement(now)
		}
		if v.node.TickMonitor(now) == failover.ActionProbe {
			for _, conn := range target.conns {
				conn.sendProbe()
			}
		}
	})
}

func (t *leaderProbeTarget) dialLeader(index int, redialDelay time.Duration) {
	conn := &probeConn{target: t, index: index, dialedAt: t.observer.getTime(), redialDelay: redialDelay}
	t.conns[index] = conn
	t.observer.schedule(probeDialTimeout, func() {
		if conn.processID == 0 {
			conn.applyObservation(conn.closeAndRedial)
		}
	})
	leader := t.leader
	leader.cluster.network.sendToKernel(conn.getRoute(), func() {
		if !leader.isRunning {
			conn.sendObservation(func(now clock.Instant) {
				t.isRefused = true
				t.observer.node.Monitor.ObserveRefusal(now)
				conn.closeAndRedial(now)
			})
			return
		}
		leader.acceptedProbeConns = append(leader.acceptedProbeConns, conn)
		leader.executeAction(conn.sendGreeting)
	})
}

func (w *probeConn) sendGreeting() {
	processID := w.target.leader.processID
	w.sendObservation(func(now clock.Instant) {
		w.processID, w.target.isRefused = processID, false
		w.target.observer.node.Monitor.ObserveConnection(now, uint64(processID))
	})
}

func (w *probeConn) sendProbe() {
	if w == nil || w.processID == 0 {
		return
	}
	observer, leader, network := w.target.observer, w.target.leader, &w.target.leader.cluster.network
	if segmentCount := w.segmentCount; !w.isAwaitingSegment {
		w.isAwaitingSegment = true
		observer.schedule(unacknowledgedTimeout, func() {
			if w.segmentCount == segmentCount {
				w.applyObservation(w.closeAndRedial)
			}
		})
	}
	network.sendToKernel(w.getRoute(), func() {
		if !leader.isRunning || leader.processID != w.processID {
			w.sendObservation(w.closeAndRedial)
			return
		}
		network.sendToKernel(w.getRoute().reverse(), func() {
			w.segmentCount, w.isAwaitingSegment, w.target.hasSegment = w.segmentCount+1, false, true
		})
	})
}

// resetProbeConns is what the kernel does when the process has exited.
func (v *voter) resetProbeConns() {
	for _, conn := range v.acceptedProbeConns {
		if !v.isPoweredOff && conn.isCurrent() {
			conn.sendObservation(conn.closeAndRedial)
		}
	}
	v.acceptedProbeConns = nil
}

func (w *probeConn) getRoute() route {
	return route{w.target.observer.host, w.target.leader.host, channelLeaderProbe + channel(w.index)}
}

func (w *probeConn) isCurrent() bool {
	return w.target.observer.leaderProbe == w.target && w.target.conns[w.index] == w
}

// sendObservation transmits a segment from the leader that makes the observer's process run observe.
func (w *probeConn) sendObservation(observe func(now clock.Instant)) {
	w.target.observer.cluster.network.sendOnce(w.getRoute().reverse(), 0, func() { w.applyObservation(observe) })
}

func (w *probeConn) applyObservation(observe func(now clock.Instant)) {
	if w.isCurrent() {
		w.target.observer.applyReplicaInput(observe)
	}
}

func (w *probeConn) closeAndRedial(now clock.Instant) {
	t, delay := w.target, w.redialDelay
	if t.conns[w.index] = nil; w.processID != 0 {
		t.observer.node.Monitor.ObserveDisconnection()
	}
	if now.Sub(w.dialedAt) > failover.RedialBackoff.Max {
		delay = 0
	}
	t.observer.schedule(delay, func() {
		if t.observer.leaderProbe == t {
			t.dialLeader(w.index, failover.RedialBackoff.GetDelay(delay))
		}
	})
}
