package leaderprobe

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/detect/failover"
)

// target is one period of watching one leader.
type target struct {
	address string
	// conns are the open probe connections. The mutex of Config.ApplyInput guards them.
	conns []*probeConn
}

func (w *Watcher) startConnections(ctx context.Context, leader *target, group *sync.WaitGroup) (disconnect func()) {
	ctx, cancel := context.WithCancel(ctx)
	for range failover.ConnectionCount {
		group.Go(func() { w.maintainConnection(ctx, leader) })
	}
	return cancel
}

func (w *Watcher) maintainConnection(ctx context.Context, leader *target) {
	var delay time.Duration
	for {
		start := time.Now()
		w.runConnection(ctx, leader)
		if time.Since(start) > failover.RedialBackoff.Max {
			delay = 0
		}
		if !notify.Sleep(ctx, delay) {
			return
		}
		delay = failover.RedialBackoff.GetDelay(delay)
	}
}

// runConnection dials leader once, and returns when that connection has ended.
func (w *Watcher) runConnection(ctx context.Context, leader *target) {
	conn, err := dialLeader(ctx, w.config.Dialer, leader.address)
	if err != nil {
		if errors.Is(err, syscall.ECONNREFUSED) {
			w.reportObservation(leader, w.config.Monitor.ObserveRefusal)
		}
		return
	}
	defer conn.Abort()
	defer context.AfterFunc(ctx, conn.Abort)()
	w.reportObservation(leader, func(now clock.Instant) {
		leader.conns = append(leader.conns, conn)
		w.config.Monitor.ObserveConnection(now, conn.processID)
	})
	discardFrames(conn.Conn)
	w.reportObservation(leader, func(clock.Instant) {
		leader.conns = slices.DeleteFunc(leader.conns, func(other *probeConn) bool { return other == conn })
		w.config.Monitor.ObserveDisconnection()
	})
}

// reportObservation drops observations of a former leader, which are no evidence against the current one.
func (w *Watcher) reportObservation(leader *target, observe func(now clock.Instant)) {
	w.config.ApplyInput(func(now clock.Instant) {
		if w.target == leader {
			observe(now)
		}
	})
}
