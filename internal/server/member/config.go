// Package member has what all three roles share: listeners, gossip, the uplink and the APIs.
package member

import (
	"log/slog"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/server/sizing"
	"github.com/quorlog/quorlog/internal/write/uplink"
)

// Config holds the flags of `quorlog serve`, with defaults applied.
type Config struct {
	Role service.Role
	Name string
	// Zone is the member's failure domain. It may be empty.
	Zone string
	// ClusterID is the only cluster that the member joins. It may be zero on a voter, whose data directory has the ID.
	ClusterID event.ClusterID
	// ListenAddress is the host:port of the native protocol (TCP) and of gossip (UDP).
	ListenAddress string
	// AdvertiseAddress is where other members reach ListenAddress.
	AdvertiseAddress  string
	HTTPListenAddress string
	// HTTPAdvertiseAddress, unless empty, is where clients reach HTTPListenAddress.
	HTTPAdvertiseAddress string
	// KafkaListenAddress is empty unless the member serves Kafka clients.
	KafkaListenAddress string
	// KafkaAdvertiseAddress, unless empty, is where those clients reach it.
	KafkaAdvertiseAddress string
	// CredentialsDirectory is empty on a member without TLS and tokens, which must listen on loopback.
	CredentialsDirectory string
	// ReloadSignals requests that CredentialsDirectory be read again.
	ReloadSignals <-chan os.Signal

	// DrainTimeout bounds how long the member serves after it has announced its stop.
	DrainTimeout time.Duration

	// DataDirectory holds a voter's log or a follower's cache. Gateways store nothing.
	DataDirectory string
	// RuntimeDirectory holds a voter's freshness marker. It is outside DataDirectory.
	RuntimeDirectory string
	// PrepareRuntimeDirectory is voterstore.Config.PrepareRuntimeDirectory.
	PrepareRuntimeDirectory func() error
	// Voters is the voter set, on voters only.
	Voters []service.Endpoint
	// FindVoterProcess is uplink.ClientConfig.FindVoterProcess. The voter role sets it.
	FindVoterProcess func(name string) (nonce uint64, isFound bool)
	// SkipsDirectoryCheck makes a voter trust the ID in its data directory although the file's inode has changed.
	SkipsDirectoryCheck bool
	// AwaitsFork keeps a voter that has a cluster from serving until `quorlog cluster fork`.
	AwaitsFork bool
	// JoinAddresses are members to join through, on followers and gateways.
	JoinAddresses []string

	// Memory sizes the caches and queues. A size of 0, other than the tail's, selects that of a large machine.
	Memory sizing.Plan
	// CacheBytes bounds a follower's disk cache.
	CacheBytes int64
	// CacheBytesPerSecond bounds the writes to that cache, unless it is 0.
	CacheBytesPerSecond int64
	// KeyIndexBytes bounds a follower's key index on disk. 0 selects the default.
	KeyIndexBytes int64
	// OmitsKeyIndex makes a follower use the key index of other followers instead of building one.
	OmitsKeyIndex bool
	// Codec compresses the batches that a voter builds as the leader.
	Codec event.Codec
	// RelayMode is when a gateway sends its appends through another gateway.
	RelayMode uplink.RelayMode
	// ClientWindowBytes bounds the appends of one client on their way to the leader. 0 selects the default.
	ClientWindowBytes int64

	// Archive is zero unless a voter has an archive.
	Archive archive.Options
	// AllowsUnpinnedReads is as in service.HistoryGuard.
	AllowsUnpinnedReads bool

	// ReplacesPausedLeader makes a voter suspect a paused leader after about 100 ms instead of 1.1 s.
	ReplacesPausedLeader bool
	// ReadWallClock is a voter's source of timestamps. Nil selects time.Now.
	ReadWallClock func() time.Time
	// SystemResolver looks up the host names of other members. It is nil except in tests.
	SystemResolver *net.Resolver
	// Retained may be nil if the process calls Open only once.
	Retained *RetainedState

	// Logger never blocks its caller.
	Logger *slog.Logger
}

func (c Config) hasAdvertiseAddress() bool {
	return c.AdvertiseAddress != "" && c.AdvertiseAddress != c.ListenAddress
}

// getAdvertiseAddress defaults to the host of ListenAddress, which is valid, with boundPort.
func (c Config) getAdvertiseAddress(boundPort int) string {
	if c.hasAdvertiseAddress() {
		return c.AdvertiseAddress
	}
	host, _, _ := net.SplitHostPort(c.ListenAddress)
	return net.JoinHostPort(host, strconv.Itoa(boundPort))
}
