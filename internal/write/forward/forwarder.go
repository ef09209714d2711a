// Package forward decides where a member sends appends and leader queries, when it resends
// them, and what outcome the caller is told.
//
// A Forwarder does no I/O, starts no goroutine and reads no clock. Its driver gives it
// operations, messages and time, and performs its Effects.
//
// Connections may lose, delay and reorder any message, and duplicate replies and announcements. A
// voter must execute each TransmissionID at most once, which TCP ensures: a refusal speaks for one
// execution, so it would be false if the network delivered the same copy again.
package forward

import (
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/phi"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/write/admission"
)

// Config is fixed for the life of a Forwarder.
type Config struct {
	// MaxPendingBytes bounds the operations without a result. 0 means DefaultMaxPendingBytes.
	MaxPendingBytes int
	// ClientWindowBytes is admission.Queue.SenderWindowBytes.
	ClientWindowBytes int
	// Seed must differ in every process. It keeps TransmissionIDs distinct across restarts, and spreads
	// indirect routes over the voters.
	Seed uint64
	// ReceiptKey authenticates the outcomes that a relay passes on. The driver sends it to each voter.
	ReceiptKey ReceiptKey
}

// Forwarder holds one member's operations until each has a result. Token is the driver's handle
// for an attempt, such as a callback. A Forwarder is not safe for concurrent use.
type Forwarder[Token any] struct {
	config        Config
	effects       Effects[Token]
	router        router
	pending       attemptTable[Token]
	settledCounts chain.SettledCounts
	chainGaps     chain.Table[chainGap]
	// route is where the latest copy of every pending attempt went, unless the relay has it.
	route route
	// routeStart is when route was selected.
	routeStart clock.Instant
	// previousRouteFailedAt keeps a route that never worked from restarting NoQuorumTimeout. In a
	// partition, a connection with a longer round trip stalls later, and is the route until then.
	previousRouteFailedAt clock.Instant
	// refusalStart, while there is no route, is when new operations begin to be refused.
	refusalStart clock.Instant
	// urgentPingAt keeps the answers to an urgent ping from causing the next one.
	urgentPingAt clock.Instant
	// pingAt is when the voters are pinged, unless the route's voter sends a message first.
	pingAt clock.Instant
	// searchDelay is the last delay of searchBackoff, or 0 while there is a route.
	searchDelay time.Duration
	// routeLatency is fitted to the successful replies of voters.
	routeLatency  phi.Model
	lastAttemptID uint64
	commit        event.LogPosition
	// endOffset is a lower bound of the committed log's end. Invariant: >= commit.EndOffset.
	endOffset                   event.Offset
	isClosed                    bool
	errMemoryFull, errCongested *problem.Error

	// relayName is the argument of SetRelay.
	relayName       string
	relay           relayConn
	relayStatistics service.RelayStatistics
	hedgeBudget     phi.HedgeBudget
	authenticator   *Authenticator
	bulk            bulkDetector
	standby         standbyFilter
	leaderBusyUntil clock.Instant
	// relayingUntil is relayingDuration after the last append of another gateway.
	relayingUntil   clock.Instant
	smoothedLatency time.Duration
}

// New returns a Forwarder with no connections.
func New[Token any](config Config, now clock.Instant) *Forwarder[Token] {
	if config.MaxPendingBytes == 0 {
		config.MaxPendingBytes = DefaultMaxPendingBytes
	}
	return &Forwarder[Token]{
		config:        config,
		router:        router{seed: config.Seed, indirectStart: clock.Never},
		pending:       attemptTable[Token]{byID: map[uint64]*attempt[Token]{}, queue: admission.Queue[*attempt[Token]]{SenderWindowBytes: config.ClientWindowBytes}},
		relay:         noRelayConn,
		routeLatency:  phi.NewModel(routeLatencyBounds),
		authenticator: NewAuthenticator(config.ReceiptKey),
		errMemoryFull: newMemoryError(config.MaxPendingBytes),
		errCongested:  errCongested,
		refusalStart:  now.Add(NoQuorumTimeout),
		pingAt:        now.Add(idlePingDelay),
		lastAttemptID: config.Seed >> 1, // IDs order the attempts, so they must not wrap.
	}
}

// Submit starts an attempt. Exactly one Result with token follows, at the latest in the first
// Tick at or after deadline.
func (f *Forwarder[Token]) Submit(now clock.Instant, operation Operation, deadline clock.Instant, token Token) {
	a := &attempt[Token]{operation: operation, deadline: deadline, token: token}
	a.mayUseRelay = operation.Kind == KindAppend && !f.bulk.observeAppend(now, a.getSize()) && f.standby.admitAppend(now)
	f.admitAttempt(now, a)
}

// SubmitAfterLocalCopy is Submit for an append that this voter's own sequencer has answered with
// localErr. That copy counts as one of the attempt's.
func (f *Forwarder[Token]) SubmitAfterLocalCopy(now clock.Instant, operation Operation, deadline clock.Instant, localErr error, token Token) {
	f.admitAttempt(now, &attempt[Token]{operation: operation, deadline: deadline, token: token, hasUnknownReply: errors.Is(localErr, problem.OutcomeUnknown)})
}

// SubmitForPeer is Submit for a Request with IsIndirect. The operation goes only to the leader
// itself, so that routes cannot form a cycle. Without such a route, the result is NotLeader.
func (f *Forwarder[Token]) SubmitForPeer(now clock.Instant, operation Operation, deadline clock.Instant, token Token) {
	chain.DetachIfDependent(&operation.Append, operation.ChainPosition)
	f.admitAttempt(now, &attempt[Token]{operation: operation, deadline: deadline, token: token, isForPeer: true})
}

func (f *Forwarder[Token]) admitAttempt(now clock.Instant, a *attempt[Token]) {
	if refusal := f.checkAdmission(now, a); refusal != nil {
		f.effects.Results = append(f.effects.Results, Result[Token]{a.token, Outcome{Problem: a.selectProblem(refusal)}})
		return
	}
	f.lastAttemptID++
	a.id, a.submittedAt, a.dueAt = f.lastAttemptID, now, a.deadline
	f.pending.add(a)
	f.startAttempt(now, a)
}

func (f *Forwarder[Token]) checkAdmission(now clock.Instant, a *attempt[Token]) *problem.Error {
	switch {
	case f.isClosed:
		return errClosed
	case a.isForPeer && !f.route.isDirect():
		return errNoDirectRoute
	case f.IsRefusing(now):
		return errNoQuorum
	}
	return f.checkMemory(a)
}

// Tick performs what is due at now. Calling it before NextDeadline is harmless.
func (f *Forwarder[Token]) Tick(now clock.Instant) {
	f.tickConns(now)
	f.tickRelay(now)
	for a := f.pending.getEarliest(); a != nil && a.dueAt <= now; a = f.pending.getEarliest() {
		if now >= a.deadline {
			f.expireAttempt(now, a)
		} else {
			f.sendCopy(now, a)
		}
	}
	f.dispatchAppends(now)
}

// NextDeadline returns when Tick next has work. Any input may change it.
func (f *Forwarder[Token]) NextDeadline() clock.Instant {
	deadline := min(f.pingAt, f.router.getDeadline(), f.relay.getDeadline(), f.pending.queue.GetDeadline())
	if a := f.pending.getEarliest(); a != nil {
		deadline = min(deadline, a.dueAt)
	}
	return deadline
}

// Close ends every pending attempt, and makes later ones fail at once.
func (f *Forwarder[Token]) Close() {
	f.isClosed = true
	for _, a := range f.pending.listInOrder() {
		f.abandonAttempt(a, errClosed)
	}
}

// TakeEffects returns and clears the accumulated effects. Their slices are valid until the next input.
func (f *Forwarder[Token]) TakeEffects() Effects[Token] {
	taken := f.effects
	f.effects = Effects[Token]{Sends: taken.Sends[:0], RelaySends: taken.RelaySends[:0], Results: taken.Results[:0]}
	return taken
}

// GetLeadership returns the member's view. It names a leader only while a route to it exists.
func (f *Forwarder[Token]) GetLeadership() service.Leadership {
	leadership := service.Leadership{Term: f.router.term, Commit: f.commit, IsCommitStalled: f.isCommitStalled()}
	if f.route.exists() {
		leadership.Leader, leadership.HasQuorum = f.router.leader, true
	}
	if conn := f.router.findConn(f.route.voter); conn != nil {
		leadership.IsLinkCongested = conn.view.IsLinkCongested
	}
	return leadership
}

// GetEndOffset returns the highest end of the committed log that any message has proven.
func (f *Forwarder[Token]) GetEndOffset() event.Offset { return f.endOffset }

func (f *Forwarder[Token]) observeCommit(commit event.LogPosition) {
	if commit.Index > f.commit.Index {
		f.commit, f.endOffset = commit, max(f.endOffset, commit.EndOffset)
	}
}
