// Package leaderprobe watches the leader on behalf of one voter. It gives package failover what
// dedicated TCP connections show of the leader's kernel.
package leaderprobe

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/detect/failover"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// Config holds a Watcher's dependencies.
type Config struct {
	Dialer  transport.Dialer
	Monitor *failover.Monitor
	// ApplyInput runs input under the mutex that guards Monitor, and then calls UpdateTimer.
	ApplyInput func(input func(now clock.Instant))
	// TickMonitor calls Monitor.Tick and acts on a suspicion. It runs within ApplyInput.
	TickMonitor func(now clock.Instant) failover.Action
}

// Watcher keeps the probe connections and the timer of a failover.Monitor. The mutex of
// Config.ApplyInput guards it, and the callers of SetTarget and UpdateTimer hold that mutex.
type Watcher struct {
	config Config

	// timer wakes Run. Each heartbeat postpones it, so it does not fire while the leader is healthy.
	timer *time.Timer
	// timerDeadline is the instant for which timer is set, or clock.Never.
	timerDeadline clock.Instant
	// target is the watched leader, or nil.
	target *target
	// dialed is the target whose connections Run maintains.
	dialed *target
}

// New returns a Watcher without a target.
func New(config Config) *Watcher {
	return &Watcher{config: config, timer: time.NewTimer(0), timerDeadline: clock.Never}
}

// SetTarget replaces the probe connections by ones to address, or by none if it is empty.
func (w *Watcher) SetTarget(address string) {
	if w.target = nil; address != "" {
		w.target = &target{address: address}
	}
}

// UpdateTimer schedules Run's next iteration. Call it after SetTarget and after any input to the monitor.
func (w *Watcher) UpdateTimer(now clock.Instant) {
	deadline := w.config.Monitor.NextDeadline()
	if w.dialed != w.target {
		deadline = min(now, w.timerDeadline)
	}
	if deadline == w.timerDeadline {
		return
	}
	if w.timerDeadline = deadline; deadline == clock.Never {
		w.timer.Stop()
	} else {
		w.timer.Reset(deadline.Sub(now))
	}
}

// Run watches until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	disconnect := func() {}
	for notify.Wait(ctx, w.timer.C) {
		var conns []*probeConn
		w.config.ApplyInput(func(clock.Instant) {
			if w.dialed != w.target {
				disconnect()
				if w.dialed = w.target; w.target != nil {
					disconnect = w.startConnections(ctx, w.target, &connections)
				}
			}
			if w.target != nil {
				conns = slices.Clone(w.target.conns)
			}
		})
		w.tickMonitor(conns)
	}
}

// tickMonitor makes its system calls on conns outside the mutex.
func (w *Watcher) tickMonitor(conns []*probeConn) {
	isAcknowledged, action := false, failover.ActionNone
	for _, conn := range conns {
		isAcknowledged = conn.checkAcknowledgement() || isAcknowledged
	}
	w.config.ApplyInput(func(now clock.Instant) {
		if w.timerDeadline = clock.Never; w.dialed != w.target {
			return
		}
		if isAcknowledged {
			w.config.Monitor.ObserveAcknowledgement(now)
		}
		action = w.config.TickMonitor(now)
	})
	if action == failover.ActionProbe {
		for _, conn := range conns {
			_ = conn.Send(kindProbe) // The connection's goroutine reports a failure.
		}
	}
}
