package uplink

import (
	"cmp"
	"context"
	"log/slog"
	"sync"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/detect/slowgateway"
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
	// HasZone is true if this member has a zone.
	HasZone bool
	// MaxPendingBytes and ClientWindowBytes are as in forward.Config.
	MaxPendingBytes   int
	ClientWindowBytes int
	// GetPendingLimit, unless nil, lowers MaxPendingBytes at each tick. It must not call the Client.
	GetPendingLimit func() int
	RelayMode       RelayMode
	// MaySuspendProcess lets a process with one thread sleep between its steps under load. It suits gateways, which have no other urgent work.
	MaySuspendProcess bool
	Logger            *slog.Logger
}

// Client is a member's path to the leader. It implements service.Appender, service.RequestFinder and service.CommitConfirmer,
// and is safe for concurrent use. Its own methods decide which voters are dialed and trusted.
type Client struct {
	*dispatcher
	querier
	relay         relayLink
	config        ClientConfig
	receiptKey    block.ReceiptKey
	votersChanged notify.Signal
	// log is nil until SetLog.
	log CommittedLog

	// dispatcher.mutex guards the remaining fields.
	table voterTable
	// leaderSeenAt is about when a leader was last known, or the start.
	leaderSeenAt clock.Instant
	verdict      slowgateway.HealthStatus
	// slowEvidence is the last argument of ReportSlowness.
	slowEvidence string
}

// NewClient returns a Client that holds requests until Run has connected it.
func NewClient(config ClientConfig) *Client {
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, forward.DefaultMaxPendingBytes)
	c := &Client{config: config, receiptKey: generateReceiptKey(), votersChanged: notify.NewSignal(), leaderSeenAt: clock.Now()}
	c.dispatcher = newDispatcher(&config, c.receiptKey)
	c.querier.submitOperation = c.dispatcher.submitOperation
	c.relay = relayLink{dispatcher: c.dispatcher, config: &c.config, targetChanged: notify.NewSignal()}
	return c
}

// SetLog must precede Run, and is required on a voter.
func (c *Client) SetLog(log CommittedLog) { c.log = log }

// Run keeps a connection to every voter until ctx ends. It then fails the pending requests.
func (c *Client) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer c.Close()
	if err := c.startTimers(ctx, &goroutines); err != nil {
		c.config.Logger.Error("the uplink stopped", "error", err)
		return
	}
	goroutines.Go(func() { c.relay.maintainConnection(ctx) })
	for c.RefreshVoters(); ; c.updatePeers(ctx, &goroutines) {
		select {
		case <-c.votersChanged:
		case <-ctx.Done():
			return
		}
	}
}

// RefreshVoters makes the client redial disconnected voters at once. It never blocks.
func (c *Client) RefreshVoters() { c.votersChanged.Notify() }
