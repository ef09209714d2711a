package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
)

type server struct {
	address      string
	isConfigured bool
	// role and zone are empty while they are unknown.
	role Role
	zone string
	// returnTime is when to try the server after the stop that it has announced. It is zero once appends use the server again.
	returnTime  time.Time
	failureTime time.Time
	// stallTime is when appends last left this gateway because it gave no receipt.
	stallTime time.Time
	// minHedgeDelay is the least time that the preceding candidate gets before this one starts beside it. It doubles with each
	// ErrLagging, and expires with failureTime. A fast server that lags would otherwise win every race against a slow one.
	minHedgeDelay time.Duration
	// suspicionTime is when a gateway or follower without a leader last named this server, which is then probably
	// on its side of a partition. It is zero if another member has named the server since.
	suspicionTime time.Time
	// isLastChoice is set in the result of listCandidates, for a voter or a server on a silent host.
	isLastChoice bool
	// needsLookup is set in the result of listCandidates, for a discovered server without a known IP address.
	needsLookup bool
}

// serverSet knows the members that a client can use, and connects to them.
type serverSet struct {
	// ctx ends when the client is closed.
	ctx                    context.Context
	silenceTimeout         time.Duration
	disableDiscovery       bool
	measureSchedulingDelay func() time.Duration
	// identity pins the ID of the first cluster that the client exchanges data with.
	identity    transport.Identity
	resolver    transport.Resolver
	counters    counters
	busyBackoff busyBackoff
	// leaderlessHandshakeCount counts the handshakes with members of the cluster that followed no leader,
	// and the failed connection races in which a member answered no_quorum.
	leaderlessHandshakeCount atomic.Uint64

	mutex sync.Mutex
	// servers holds the configured servers in order, then the discovered ones, newest first, then those from members without a leader.
	servers         []server
	configuredCount int
	hasConnected    bool
	// zone is the client's own, or empty.
	zone             string
	refusals         refusalSeries
	overloadMoveTime time.Time
	// silentAddress is that of the last server that was replaced, at silenceTime.
	silentAddress string
	silenceTime   time.Time
	// A search is a series of errors in servers' replies, each within failurePenalty of the one before.
	// No failure since searchStartTime expires before the search ends, so that it reaches every server.
	searchStartTime, searchEndTime time.Time
}

func newServerSet(ctx context.Context, config Config) *serverSet {
	set := &serverSet{
		ctx: ctx, silenceTimeout: config.SilenceTimeout, disableDiscovery: config.DisableDiscovery, zone: config.Zone,
		measureSchedulingDelay: measureSchedulingDelay,
	}
	for _, address := range config.Servers {
		if set.findLocked(address) == nil {
			set.servers = append(set.servers, server{address: address, isConfigured: true})
		}
	}
	set.configuredCount = len(set.servers)
	return set
}

func (s *serverSet) findLocked(address string) *server {
	if index := slices.IndexFunc(s.servers, func(known server) bool { return known.address == address }); index >= 0 {
		return &s.servers[index]
	}
	return nil
}

// recordSilence is recordFailure for a fault that the server's whole host may have.
func (s *serverSet) recordSilence(address string) {
	s.recordFailure(address)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.silentAddress, s.silenceTime = address, time.Now()
}

func (s *serverSet) recordFailure(address string) { s.updateFailure(address, false) }

func (s *serverSet) updateFailure(address string, isLagging bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.findLocked(address)
	if known == nil {
		return
	}
	if !isLagging || time.Since(known.failureTime) > failurePenalty {
		known.minHedgeDelay = 0
	}
	if known.failureTime = time.Now(); isLagging {
		known.minHedgeDelay = laggingHedgeDelays.GetDelay(known.minHedgeDelay)
	}
}

// recordError is recordFailure for a request that ended with err.
func (s *serverSet) recordError(address string, err error) {
	if isServerFailure(err) && !errors.Is(err, ErrUnreachable) {
		s.extendSearch(time.Now())
	}
	// Every server has the same error without a quorum or without the archive.
	s.updateFailure(address, errors.Is(err, ErrLagging) && !errors.Is(err, ErrNoQuorum) && !problem.IsArchiveFailure(err))
}

func (s *serverSet) extendSearch(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.After(s.searchEndTime) {
		s.searchStartTime = now
	}
	s.searchEndTime = now.Add(failurePenalty)
}

// hasHealthyAlternative reports whether some server other than address has not failed recently.
func (s *serverSet) hasHealthyAlternative(address string) bool {
	return slices.ContainsFunc(s.listCandidates(service.RoleFollower), func(known server) bool { return known.address != address && known.failureTime.IsZero() })
}

func (s *serverSet) hasEverConnected() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasConnected
}

func (s *serverSet) hasFailedSince(address string, since time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.findLocked(address)
	return known != nil && known.failureTime.After(since)
}
