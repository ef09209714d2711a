// Package witness watches the leader on behalf of one voter. It gives package failover the
// heartbeats, and what dedicated TCP connections show of the leader's kernel.
package witness

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/failover"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
)

// Config holds a Watcher's dependencies.
type Config struct {
	Dialer transport.Dialer
	Logger *slog.Logger
	// Suspect is called once for each silence of the leader of term, with no lock of the Watcher held.
	Suspect func(term event.Term, evidence failover.Evidence)
}

// Watcher reports a failed leader. It is safe for concurrent use, and only Run blocks.
type Watcher struct {
	config Config

	mutex   sync.Mutex
	monitor *failover.Monitor
	// timer wakes Run. Each heartbeat postpones it, so it does not fire while the leader is healthy.
	timer *time.Timer
	// target is the watched leader, or nil.
	target *target
	// dialed is the target whose connections Run maintains.
	dialed *target
}

// New returns a Watcher that starts to watch at the first heartbeat.
func New(config Config) *Watcher {
	return &Watcher{config: config, monitor: failover.NewMonitor(), timer: time.NewTimer(0)}
}

// ObserveHeartbeat records a Raft heartbeat from the leader of term. isUnanswered is its raft.FlagUnanswered.
func (w *Watcher) ObserveHeartbeat(term event.Term, leader service.Endpoint, isUnanswered bool) {
	w.applyInput(func(now clock.Instant) {
		if w.monitor.ObserveHeartbeat(now, term, leader.Name, isUnanswered) {
			w.target = &target{address: leader.Address}
		}
	})
}

// ClearLeader stops watching until the next heartbeat. Call it when this voter follows no leader.
func (w *Watcher) ClearLeader() {
	w.applyInput(func(clock.Instant) {
		w.monitor.ClearLeader()
		w.target = nil
	})
}

// ObserveAccusation probes the leader at once if it is the member that gossip accuses.
func (w *Watcher) ObserveAccusation(name string) {
	w.applyInput(func(now clock.Instant) { w.monitor.ObserveAccusation(now, name) })
}

// ObserveOwnDeposition records that a higher term has ended this voter's leadership.
func (w *Watcher) ObserveOwnDeposition() { w.applyInput(w.monitor.ObserveOwnDeposition) }

// ObserveVoter records any Raft message. It shows whether a deposed leader's process was alive.
func (w *Watcher) ObserveVoter(name string, processNonce uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.monitor.ObserveVoter(clock.Now(), name, processNonce)
}

// GetEvidence returns the evidence of the standing suspicion, or else the current observation.
func (w *Watcher) GetEvidence() failover.Evidence {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.monitor.GetEvidence(clock.Now())
}

// GetSilence returns the time since the leader's last heartbeat, or 0 without a leader.
func (w *Watcher) GetSilence() time.Duration {
	return time.Duration(w.GetEvidence().SilenceMilliseconds) * time.Millisecond
}

// Run watches until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	disconnect := func() {}
	for notify.Wait(ctx, w.timer.C) {
		var evidence failover.Evidence
		w.applyInput(func(now clock.Instant) {
			if w.dialed != w.target {
				disconnect()
				if w.dialed = w.target; w.target != nil {
					disconnect = w.startConnections(ctx, w.target, &connections)
				}
			}
			if w.target != nil && w.tickMonitor(now) == failover.ActionSuspect {
				evidence = w.monitor.GetEvidence(now)
			}
		})
		if evidence.Reason != failover.ReasonNone {
			w.config.Suspect(evidence.Term, evidence)
			w.config.Logger.Warn("suspecting the leader", "leader", evidence.Leader, "term", evidence.Term, "reason", evidence.Reason,
				"kernel", evidence.Kernel, "phi", evidence.Phi, "silence_ms", evidence.SilenceMilliseconds)
		}
	}
}

func (w *Watcher) tickMonitor(now clock.Instant) failover.Action {
	for _, conn := range w.target.conns {
		if conn.checkAcknowledgement() {
			w.monitor.ObserveAcknowledgement(now)
		}
	}
	action := w.monitor.Tick(now)
	if action == failover.ActionProbe {
		for _, conn := range w.target.conns {
			_ = conn.Send(kindProbe) // The connection's goroutine reports a failure.
		}
	}
	return action
}

// applyInput runs input under the mutex, and then schedules Run's next iteration.
func (w *Watcher) applyInput(input func(now clock.Instant)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := clock.Now()
	input(now)
	switch deadline := w.monitor.NextDeadline(); {
	case w.dialed != w.target:
		w.timer.Reset(0)
	case deadline == clock.Never:
		w.timer.Stop()
	default:
		w.timer.Reset(deadline.Sub(now))
	}
}
