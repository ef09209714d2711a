package uplink

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/recycle"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/net/rawtimer"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// dispatcher drives a forward.Forwarder: it gives it inputs, steps and ticks, and performs its effects on the open connections.
type dispatcher struct {
	memberName        string
	maySuspendProcess bool
	getPendingLimit   func() int
	inbox             inbox
	localSteps        localStepQueue

	mutex     sync.Mutex
	forwarder *forward.Forwarder[attemptToken]
	peers     map[string]*voterPeer
	// relayConn is not nil while the forwarder regards a relay as connected.
	relayConn *transport.Conn
	steps     stepState
	// localServer is nil except on a voter, whose own blocks take no connection.
	localServer *Server
	// timer fires at timerDeadline, which is never after the deadline of forwarder. It is nil until startTimers.
	timer         *rawtimer.Timer
	timerDeadline clock.Instant
}

// attemptToken has the memory of chain.Request, or nil.
type attemptToken struct {
	completion
	memory *recycle.Buffer
}

// completion receives an attempt's result.
type completion interface{ complete(forward.Outcome) }

type appendCompletion service.AppendCallback

func (f appendCompletion) complete(outcome forward.Outcome) { f(outcome.Receipt, outcome.Err()) }

type outcomeCompletion func(forward.Outcome)

func (f outcomeCompletion) complete(outcome forward.Outcome) { f(outcome) }

func newDispatcher(config *ClientConfig, receiptKey block.ReceiptKey) *dispatcher {
	forwarderConfig := forward.Config{MaxPendingBytes: config.MaxPendingBytes, ClientWindowBytes: config.ClientWindowBytes, Seed: rand.Uint64(), ReceiptKey: receiptKey}
	return &dispatcher{
		memberName: config.Dialer.Identity.Name, maySuspendProcess: config.MaySuspendProcess, getPendingLimit: config.GetPendingLimit,
		forwarder: forward.New[attemptToken](forwarderConfig, clock.Now()), peers: map[string]*voterPeer{}, steps: stepState{due: notify.NewSignal()},
	}
}

// startTimers runs the ticks and the steps until ctx ends.
func (d *dispatcher) startTimers(ctx context.Context, goroutines *sync.WaitGroup) error {
	pacer, err := rawtimer.NewPacer()
	if err != nil {
		return err
	}
	timer, err := rawtimer.New(d.handleTimer)
	if err != nil {
		pacer.Close()
		return err
	}
	d.applyInput(func(clock.Instant) { d.timer, d.timerDeadline = timer, clock.Never })
	timer.Reset(0)
	goroutines.Go(func() {
		defer timer.Close()
		defer pacer.Close()
		d.runSteps(ctx, pacer)
	})
	return nil
}

func (d *dispatcher) handleTimer() {
	d.applyInput(func(now clock.Instant) {
		d.timerDeadline = clock.Never
		if d.getPendingLimit != nil {
			d.forwarder.SetMaxPendingBytes(d.getPendingLimit())
		}
		d.forwarder.ProbeKernels(now, d.getKernelSilence)
		d.forwarder.Tick(now)
	})
}

func (d *dispatcher) getKernelSilence(voter string, sincePing time.Duration) time.Duration {
	return d.peers[voter].conn.GetKernelSilence(sincePing)
}

// Close fails the pending requests and all later ones. An append that may commit gets problem.OutcomeUnknown.
func (d *dispatcher) Close() { d.applyInput(func(now clock.Instant) { d.forwarder.Close(now) }) }

// Append implements service.Appender. An append that was resent after a failure can get
// Receipt.Duplicate from its own first copy; see the outcomes in package forward.
func (d *dispatcher) Append(request event.Append, deadline time.Time, callback service.AppendCallback) {
	d.AppendInChain(request, chain.Position{}, deadline, callback)
}

// GetLeadership returns what the voters have announced. It names a leader only while this member
// can reach it, directly or through another voter.
func (d *dispatcher) GetLeadership() service.Leadership {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.forwarder.GetLeadership()
}

// GetEndOffset returns the end of the committed log, as far as announcements and receipts show it.
func (d *dispatcher) GetEndOffset() event.Offset {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.forwarder.GetEndOffset()
}

func (d *dispatcher) submitOperation(operation forward.Operation, deadline time.Time, receiver completion) {
	d.applyInput(func(now clock.Instant) {
		d.forwarder.Submit(now, operation, clock.FromTime(deadline), attemptToken{completion: receiver})
	})
}

// IsRefusing reports whether every new request is refused at once, for lack of a quorum or after Close.
func (d *dispatcher) IsRefusing() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.forwarder.IsRefusing(clock.Now())
}

// GetLeaderHash identifies the leader by its term, name and address. It returns 0 without a leader.
func (d *dispatcher) GetLeaderHash() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.getLeaderHashLocked()
}

func (d *dispatcher) getLeaderHashLocked() uint64 {
	leadership := d.forwarder.GetLeadership()
	if !leadership.HasQuorum {
		return 0
	}
	return xxh3.HashStringSeed(leadership.Leader+"="+d.peers[leadership.Leader].getAddress(), uint64(leadership.Term))
}
