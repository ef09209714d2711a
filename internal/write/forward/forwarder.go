// Package forward decides where a member sends appends and leader queries, when it resends
// them, and what outcome the caller is told. Appends wait in an admission.Queue, and leave it in blocks.
//
// A Forwarder does no I/O, starts no goroutine and reads no clock. Its driver gives it
// operations, messages and time, calls FormBlocks at the end of each step, and performs its Effects.
//
// Connections may lose, delay and reorder any message, and duplicate replies and announcements. A
// voter must execute each block.ID at most once, which TCP ensures: a refusal speaks for one
// execution, so it would be false if the network delivered the same copy again.
package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/base/phi"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/write/admission"
	"github.com/quorlog/quorlog/internal/write/block"
)

// Config holds the arguments of New.
type Config struct {
	// MaxPendingBytes bounds the operations without a result. 0 means DefaultMaxPendingBytes.
	MaxPendingBytes int
	// ClientWindowBytes is admission.Queue.SenderWindowBytes.
	ClientWindowBytes int
	// Seed must differ in every process. It keeps the IDs of transmissions distinct across restarts, and spreads
	// indirect routes over the voters.
	Seed uint64
	// ReceiptKey authenticates the outcomes that a relay passes on. The driver sends it to each voter.
	ReceiptKey block.ReceiptKey
}

// Forwarder holds one member's operations until each has a result. Token is the driver's handle
// for an attempt, such as a callback. A Forwarder is not safe for concurrent use.
type Forwarder[Token any] struct {
	config        Config
	effects       Effects[Token]
	router        router
	pending       attemptTable[Token]
	queue         admission.Queue[*attempt[Token]]
	sent          sentBlocks[Token]
	peers         peerAppends[Token]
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
	routeLatency phi.Model
	commit       event.LogPosition
	// endOffset is a lower bound of the committed log's end. Invariant: >= commit.EndOffset.
	endOffset                   event.Offset
	isClosed                    bool
	errMemoryFull, errCongested delayedErrors

	// relayName is the argument of SetRelay.
	relayName       string
	relay           relayConn
	relayStatistics service.RelayStatistics
	authenticator   *block.Authenticator
	fingerprints    []block.Fingerprint
	bulk            bulkDetector
	standby         standbyFilter
	leaderBusyUntil clock.Instant
	arrivals        arrivalMeter
	smoothedLatency time.Duration
}

// New returns a Forwarder with no connections.
func New[Token any](config Config, now clock.Instant) *Forwarder[Token] {
	if config.MaxPendingBytes == 0 {
		config.MaxPendingBytes = DefaultMaxPendingBytes
	}
	// IDs order the attempts and the blocks, so they must not wrap.
	return &Forwarder[Token]{
		config:        config,
		router:        router{seed: config.Seed, indirectStart: clock.Never},
		pending:       attemptTable[Token]{queries: map[uint64]*attempt[Token]{}, lastID: config.Seed >> 1},
		queue:         admission.Queue[*attempt[Token]]{SenderWindowBytes: config.ClientWindowBytes},
		sent:          sentBlocks[Token]{nextID: block.ID(config.Seed >> 1)},
		relay:         noRelayConn,
		routeLatency:  phi.NewModel(routeLatencyBounds),
		authenticator: block.NewAuthenticator(config.ReceiptKey),
		errMemoryFull: delayedErrors{detail: describeMemoryLimit(config.MaxPendingBytes)},
		errCongested:  delayedErrors{detail: congestionDetail},
		refusalStart:  now.Add(NoQuorumTimeout),
		pingAt:        now.Add(idlePingDelay),
	}
}

// Submit starts an attempt. Exactly one Result with token follows, at the latest in the first
// Tick at or after deadline.
func (f *Forwarder[Token]) Submit(now clock.Instant, operation Operation, deadline clock.Instant, token Token) {
	if operation.Kind == KindAppend {
		f.SubmitAppend(now, &block.Entry{Append: operation.Append}, deadline, token)
	} else {
		f.submitQuery(now, &operation, deadline, token, false)
	}
}

// SubmitForPeer is Submit for a Request with IsIndirect. The query goes only to the leader
// itself, so that routes cannot form a cycle. Without such a route, the result is NotLeader.
func (f *Forwarder[Token]) SubmitForPeer(now clock.Instant, query Operation, deadline clock.Instant, token Token) {
	f.submitQuery(now, &query, deadline, token, true)
}

// admitAttempt makes a new attempt pending, or else ends it.
func (f *Forwarder[Token]) admitAttempt(now clock.Instant, a *attempt[Token]) (isAdmitted bool) {
	var refusal *problem.Error
	switch {
	case f.isClosed:
		refusal = errClosed
	case a.isForPeer && a.entry.Origin.Gateway == "" && !f.route.isDirect():
		refusal = errNoDirectRoute
	case f.IsRefusing(now) && !a.waitsForQuorum():
		refusal = errNoQuorum
	default:
		refusal = f.checkCapacity(now, a)
	}
	if refusal != nil {
		f.reportOutcome(now, a, Outcome{Problem: refusal})
		f.pending.recycle(a)
		return false
	}
	f.pending.add(a, a.getCheckTime(now))
	return true
}

// IsRefusing reports whether every new operation is refused at once, because the Forwarder is
// closed or has had no route for NoQuorumTimeout.
func (f *Forwarder[Token]) IsRefusing(now clock.Instant) bool {
	return f.isClosed || !f.route.exists() && now >= f.refusalStart
}

// Tick performs what is due at now. Calling it before NextDeadline is harmless.
func (f *Forwarder[Token]) Tick(now clock.Instant) {
	f.tickConns(now)
	f.tickRelay(now)
	for a := f.pending.findDue(now); a != nil; a = f.pending.findDue(now) {
		switch {
		case now >= a.deadline || a.entry.Append.WaitsForCapacity && !a.waitsForQuorum() && (f.IsRefusing(now) || f.isCommitStalled()):
			f.expireAttempt(now, a)
		case a.isRetryScheduled:
			f.resendAttempt(now, a)
		default:
			f.pending.setDueTime(a, a.getCheckTime(now))
		}
	}
}

// NextDeadline returns when Tick next has work. Any input may change it.
func (f *Forwarder[Token]) NextDeadline() clock.Instant {
	return min(f.pingAt, f.router.getDeadline(), f.relay.getDeadline(), f.pending.getDeadline())
}

// Close ends every pending attempt, and makes later ones fail at once.
func (f *Forwarder[Token]) Close(now clock.Instant) {
	f.isClosed = true
	for a := range f.pending.all.IterateElements {
		f.abandonAttempt(now, a, errClosed)
	}
}

// HasEffects reports whether TakeEffects would return any.
func (f *Forwarder[Token]) HasEffects() bool {
	e := &f.effects
	return len(e.Blocks)+len(e.Sends)+len(e.Pings)+len(e.Redials)+len(e.Results)+len(e.PeerReplies.runs) > 0 || e.PingsRelay || e.ClosesRelay
}

// GetResultCount returns the number of Results that TakeEffects would return.
func (f *Forwarder[Token]) GetResultCount() int { return len(f.effects.Results) }

// TakeEffects moves the accumulated effects to taken, which must be zero or reset. Its memory is used for the next ones.
func (f *Forwarder[Token]) TakeEffects(taken *Effects[Token]) {
	f.effects.PeerReplies.reply.Credit = f.queue.Window.GetCredit()
	*taken, f.effects = f.effects, *taken
}

// TrimQueues releases the capacity of a past backlog. The driver calls it about once a second.
func (f *Forwarder[Token]) TrimQueues() {
	f.pending.trimCapacity()
	if !f.HasEffects() {
		f.effects = Effects[Token]{}
	}
	f.queue.TrimCapacity()
	f.sent.trimCapacity()
	f.peers.unsent, f.fingerprints = capacity.Trim(f.peers.unsent), nil
}

// GetLeadership returns the member's view. It names a leader only while a route to it exists.
func (f *Forwarder[Token]) GetLeadership() service.Leadership {
	leadership := service.Leadership{Term: f.router.term, Commit: f.commit, IsCommitStalled: f.isCommitStalled()}
	if f.route.exists() {
		leadership.Leader, leadership.HasQuorum = f.router.leader, true
	}
	if conn := f.router.findConn(f.route.voter); conn != nil {
		leadership.IsLinkCongested, leadership.IsSuperseded = conn.view.IsLinkCongested, conn.view.IsSuperseded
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
