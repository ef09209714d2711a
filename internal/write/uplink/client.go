package uplink

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/recycle"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/detect/slowgateway"
	"github.com/quorlog/quorlog/internal/net/rawtimer"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// ClientConfig holds a Client's dependencies.
type ClientConfig struct {
	// Dialer's Identity has the only cluster ID that the client accepts.
	Dialer transport.Dialer
	// IsVoter leaves the voters' addresses to this process's own replica.
	IsVoter bool
	// FindVoterProcess is nil except on a voter. It reports whether that voter and a process with name accept each other, and
	// returns the nonce that this process announces, or 0 if it is unknown. Call Client.RefreshVoters when the answer changes.
	FindVoterProcess func(name string) (nonce uint64, isFound bool)
	// ListGateways returns the live gateways, from which a relay is selected, and those of this member's zone. It must not call the Client.
	ListGateways func() (all, zonePeers []service.Endpoint)
	// ReportSlowness is nil except on gateways. It gets each change of GetHealth's SlowEvidence, and must not call the Client.
	ReportSlowness func(evidence string)
	// MaxPendingBytes and ClientWindowBytes are as in forward.Config.
	MaxPendingBytes   int
	ClientWindowBytes int
	RelayMode         RelayMode
	// MaySuspendProcess lets a process with one thread sleep between its steps under load. It suits gateways, which have no other urgent work.
	MaySuspendProcess bool
	Logger            *slog.Logger
}

// Client is a member's path to the leader. It implements service.Appender,
// service.RequestFinder and service.CommitConfirmer, and is safe for concurrent use.
type Client struct {
	config        ClientConfig
	receiptKey    block.ReceiptKey
	votersChanged notify.Signal
	confirmations confirmationRounds
	inbox         inbox
	localSteps    localStepQueue
	// logStart is nil until the log is trimmed.
	logStart atomic.Pointer[event.LogPosition]
	// log is nil until SetLog.
	log CommittedLog

	mutex     sync.Mutex
	forwarder *forward.Forwarder[attemptToken]
	peers     map[string]*voterPeer
	table     voterTable
	// leaderSeenAt is about when a leader was last known, or the start.
	leaderSeenAt clock.Instant
	relay        relayPeer
	steps        stepState
	// localServer is nil except on a voter, whose own blocks take no connection.
	localServer *Server
	verdict     slowgateway.HealthStatus
	// slowEvidence is the last argument of ReportSlowness.
	slowEvidence string
	// timer fires at timerDeadline, which is never after the deadline of forwarder. It is nil until Run.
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

// NewClient returns a Client that holds requests until Run has connected it.
func NewClient(config ClientConfig) *Client {
	receiptKey := generateReceiptKey()
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, forward.DefaultMaxPendingBytes)
	forwarderConfig := forward.Config{MaxPendingBytes: config.MaxPendingBytes, ClientWindowBytes: config.ClientWindowBytes, Seed: rand.Uint64(), ReceiptKey: receiptKey}
	return &Client{
		config:        config,
		receiptKey:    receiptKey,
		votersChanged: notify.NewSignal(),
		forwarder:     forward.New[attemptToken](forwarderConfig, clock.Now()),
		peers:         map[string]*voterPeer{},
		relay:         relayPeer{targetChanged: notify.NewSignal()},
		leaderSeenAt:  clock.Now(),
		steps:         stepState{due: notify.NewSignal()},
	}
}

// SetLog must precede Run, and is required on a voter.
func (c *Client) SetLog(log CommittedLog) { c.log = log }

// Run keeps a connection to every voter until ctx ends. It then fails the pending requests.
func (c *Client) Run(ctx context.Context) {
	if err := c.maintainConnections(ctx); err != nil {
		c.config.Logger.Error("the uplink stopped", "error", err)
		c.Close()
	}
}

func (c *Client) maintainConnections(ctx context.Context) error {
	timer, err := rawtimer.New(c.handleTimer)
	if err != nil {
		return err
	}
	defer timer.Close()
	pacer, err := rawtimer.NewPacer()
	if err != nil {
		return err
	}
	defer pacer.Close()
	c.applyInput(func(clock.Instant) { c.timer, c.timerDeadline = timer, clock.Never })
	timer.Reset(0)
	var peers sync.WaitGroup
	defer peers.Wait()
	peers.Go(func() { c.maintainRelayConnection(ctx) })
	peers.Go(func() { c.runSteps(ctx, pacer) })
	c.RefreshVoters()
	for {
		select {
		case <-c.votersChanged:
			c.updatePeers(ctx, &peers)
		case <-ctx.Done():
			c.Close()
			return nil
		}
	}
}

func (c *Client) handleTimer() {
	c.applyInput(func(now clock.Instant) {
		c.timerDeadline = clock.Never
		c.forwarder.ProbeKernels(now, c.getKernelSilence)
		c.forwarder.Tick(now)
	})
}

// Close fails the pending requests and all later ones. An append that may commit gets problem.OutcomeUnknown.
func (c *Client) Close() { c.applyInput(func(now clock.Instant) { c.forwarder.Close(now) }) }

// RefreshVoters makes the client redial disconnected voters at once. It never blocks.
func (c *Client) RefreshVoters() { c.votersChanged.Notify() }

// Append implements service.Appender. An append that was resent after a failure can get
// Receipt.Duplicate from its own first copy; see the outcomes in package forward.
func (c *Client) Append(request event.Append, deadline time.Time, callback service.AppendCallback) {
	c.AppendInChain(request, chain.Position{}, deadline, callback)
}

// GetLeadership returns what the voters have announced. It names a leader only while this member
// can reach it, directly or through another voter.
func (c *Client) GetLeadership() service.Leadership {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.forwarder.GetLeadership()
}

// GetEndOffset returns the end of the committed log, as far as announcements and receipts show it.
func (c *Client) GetEndOffset() event.Offset {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.forwarder.GetEndOffset()
}

func (c *Client) submitOperation(operation forward.Operation, deadline time.Time, receiver completion) {
	c.applyInput(func(now clock.Instant) {
		c.forwarder.Submit(now, operation, clock.FromTime(deadline), attemptToken{completion: receiver})
	})
}
