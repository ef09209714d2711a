// Package client is the Go client of quorlog, on the native TCP protocol.
//
// [Client.Append] stores events and waits for their offset. A [Producer] pipelines appends and
// keeps their order. [Client.Read] returns a page of events, and [Client.Tail] iterates over
// them as they commit.
//
// Every call retries by itself, through other servers and with the same request ID, so an
// append is stored at most once. A client's view of the log never moves backward, and never
// switches to a different history.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/security/credentials"
)

// Config configures a [Client]. Only Servers is required.
type Config struct {
	// Servers holds native-protocol addresses (host:port) of members of any role, in order of
	// preference. The client also learns of other members, and uses them when these fail.
	// It reads from a follower instead of a voter, unless DisableDiscovery is set.
	Servers []string
	// Zone, unless empty, is the --zone of the members that the client prefers among those that it has discovered.
	// The default is the zone of the first gateway or follower in Servers that it connects to.
	Zone string
	// Timeout bounds a call whose context has no deadline, retries included. It also bounds how
	// long a Producer or a tail goes without progress. Zero selects DefaultTimeout.
	Timeout time.Duration
	// CompletesArrivingPages lets a read outlast Timeout, but not its context, while its page arrives on a slow link.
	CompletesArrivingPages bool
	// SilenceTimeout is how long a server may stay silent, with requests and a ping outstanding,
	// before the client closes the connection. If another server answers, the client moves much
	// sooner, by the round trips that it has measured. Zero selects DefaultSilenceTimeout.
	SilenceTimeout time.Duration
	// FailFast makes an append, also of a Producer, return a refusal with [ErrNoQuorum],
	// [ErrOverloaded] or [ErrQuotaExceeded] at once. By default it is retried until the deadline, which hides a failover
	// from the caller. An append that may be stored is retried in either case.
	FailFast bool
	// DisableDiscovery restricts the client to Servers.
	DisableDiscovery bool
	// ClusterID, unless empty, makes any other cluster, such as a restored one, fail with
	// [ErrHistoryMismatch]. See [Client.GetClusterID]. If it is empty and the cluster was restored,
	// an offset or an expected version above 0 fails likewise, unless AllowUnpinnedReads is set.
	ClusterID string
	// AllowUnpinnedReads states that every offset and version which the program passes to this Client comes from
	// this Client: from a named cursor, a receipt or a page. It then needs no ClusterID after a restore.
	// A program that stores offsets elsewhere must not set it, or it skips events after a restore.
	AllowUnpinnedReads bool
	// Credentials are required by members that run with --credentials.
	Credentials Credentials
}

// Credentials holds the cluster's CA certificates and a token. Files are read again for each new connection,
// so they can be replaced while the client runs. With the zero value, the client uses no TLS.
type Credentials = struct {
	// CAFile is the path of the cluster's ca.pem. CAPEM is its content, as an alternative.
	CAFile, CAPEM string
	// TokenFile is the path of a file that holds the token. Token is its content, as an alternative.
	TokenFile, Token string
}

// NewDirectoryCredentials names the files ca.pem and token in directory. For "" it returns the zero value.
func NewDirectoryCredentials(directory string) Credentials {
	return credentials.NewDirectorySource(directory)
}

// Client is a handle to one cluster. It is safe for concurrent use.
type Client struct {
	timeout  time.Duration
	failFast bool
	// ctx ends when the client is closed.
	ctx      context.Context
	cancel   context.CancelFunc
	servers  *serverSet
	sessions *sessionPool
	view     view
	sender   *sender
	// queryRetries is separate from the sender's budget, because followers answer queries while appends lack a quorum.
	queryRetries *retryBudget

	// trustsOffsets is true if Config has a ClusterID or AllowUnpinnedReads.
	trustsOffsets          bool
	completesArrivingPages bool
}

// New validates config and returns a Client, which connects on first use.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("the list of servers is empty; give the host:port of at least one member")
	}
	for _, address := range config.Servers {
		if err := validateAddress(address); err != nil {
			return nil, err
		}
	}
	if config.Timeout < 0 || config.SilenceTimeout < 0 {
		return nil, fmt.Errorf("the timeout is %s and the silence timeout is %s; neither may be negative", config.Timeout, config.SilenceTimeout)
	}
	loaded, err := credentials.LoadClient(config.Credentials)
	if err != nil {
		return nil, err
	}
	config.SilenceTimeout = cmp.Or(config.SilenceTimeout, DefaultSilenceTimeout)
	client := &Client{timeout: cmp.Or(config.Timeout, DefaultTimeout), failFast: config.FailFast, queryRetries: newRetryBudget()}
	client.sender = newSender(client)
	client.ctx, client.cancel = context.WithCancel(context.Background())
	client.servers = newServerSet(client.ctx, config)
	client.servers.identity.Client = loaded
	client.trustsOffsets = config.ClusterID != "" || config.AllowUnpinnedReads
	client.completesArrivingPages = config.CompletesArrivingPages
	client.sessions = newSessionPool(client.servers, &client.view)
	if err := client.pinCluster(config.ClusterID); err != nil {
		return nil, err
	}
	return client, nil
}

// Close closes all connections. Calls in progress and later calls fail with [ErrClosed], so
// flush producers first. It always returns nil.
func (c *Client) Close() error {
	c.sender.close()
	c.cancel()
	return nil
}

func validateAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil || strings.ContainsAny(address, "/ ") {
		return fmt.Errorf("server address %q is not host:port; use a native-protocol address such as 127.0.0.1:7400", address)
	}
	return nil
}
