package tokenstore

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/backoff"
)

// Fetching the list of tokens.
const (
	// dialTimeout lets a new member pass two silent voters within auth.StartupTimeout.
	dialTimeout = 1200 * time.Millisecond
	// The wait for one voter's confirmation starts short, because that voter may be catching up.
	minReplyTimeout = 3 * confirmationDelay
	// maxReplyTimeout bounds the growth of the timeout over repeated attempts.
	maxReplyTimeout = 2 * time.Second
	// minFetchInterval bounds the load that a false count in gossip can cause.
	minFetchInterval = time.Second
	// maxFetchInterval is how often a member without a quorum asks a voter, which may know more revocations.
	maxFetchInterval = 30 * time.Second
	// warningInterval keeps a long outage from flooding the log.
	warningInterval = time.Minute
	// renewalInterval leaves 3 s of the lease for a failover, which therefore holds no request.
	renewalInterval = 2 * time.Second
	// renewalTimeout leaves 1 s of the lease for a fetch from a voter.
	renewalTimeout = 2 * time.Second
	// minRenewalInterval bounds the load that clients with unlisted tokens can cause.
	minRenewalInterval = 20 * time.Millisecond
	// endOffsetMargin is how long before the end of a late lease the end of the log is recorded.
	endOffsetMargin = 500 * time.Millisecond
)

// retryBackoff is short, because clients may be waiting for the list.
var retryBackoff = backoff.Policy{Min: 5 * time.Millisecond, Max: 250 * time.Millisecond}

// Serving the list.
const (
	// maxRequestBytes covers the record of any token. It is below budget.UnreservedBytes, so this
	// channel, which members also use, needs no share of the clients' memory.
	maxRequestBytes = 4 * auth.MaxTokenBytes
	// confirmationDelay is how long a fetch waits for a quorum before it gets the unconfirmed list,
	// and the delay between attempts to reach one.
	confirmationDelay = 100 * time.Millisecond
	// expiredRetention keeps the revocation of an expired token for members whose clocks are behind.
	expiredRetention    = 24 * time.Hour
	replicaPollInterval = 500 * time.Millisecond
	// peerListTimeout is how long a voter with an intact log but without that file prefers another voter's list.
	peerListTimeout = auth.StartupTimeout - replicaPollInterval
)

// Propagating a new token.
const (
	// propagationTimeout is the time within which a member that reaches the leader renews its lease unprompted.
	propagationTimeout = renewalInterval + 500*time.Millisecond
	// maxPropagationDials bounds the concurrent connections of WaitUntilPropagated.
	maxPropagationDials = 64
)
