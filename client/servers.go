package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

const voterRank = 4

type server struct {
	address      string
	isConfigured bool
	// role and zone are empty while they are unknown.
	role Role
	zone string
	// drainEndTime is the latest time of the stop that the server has announced. It is zero once appends use the server again.
	drainEndTime time.Time
	failureTime  time.Time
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

// canSubstitute reports whether role serves the requests of preferredRole. Followers take no appends.
func canSubstitute(role, preferredRole Role) bool {
	return role != service.RoleFollower || preferredRole != service.RoleGateway
}

// isSuspected is false for a configured server, whose position is the user's choice.
func (s *server) isSuspected(now time.Time) bool {
	return !s.isConfigured && now.Sub(s.suspicionTime) <= failurePenalty
}

// isOutsideZone is false for a configured server too.
func (s *server) isOutsideZone(zone string) bool {
	return !s.isConfigured && zone != "" && s.zone != zone
}

// getRank orders the servers that have not failed, for a request that suits preferredRole.
func (s *server) getRank(preferredRole Role) int {
	switch {
	case s.isConfigured && s.role == preferredRole:
		return 0
	case s.isConfigured:
		return 1
	case s.needsLookup:
		return voterRank + 1
	case s.role == preferredRole:
		return 2
	case s.role == service.RoleGateway:
		return 3
	}
	return voterRank
}

// serverSet knows the members that a client can use, and connects to them.
type serverSet struct {
	// ctx ends when the client is closed.
	ctx                    context.Context
	silenceTimeout         time.Duration
	disableDiscovery       bool
	measureSchedulingDelay func() time.Duration
	// identity pins the ID of the first cluster that the client exchanges data with.
	identity transport.Identity
	resolver transport.Resolver
	counters counters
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

// listCandidates returns all servers, best first. Among those that failed, the oldest failure is best.
// Servers that cannot serve the request come last, as sources of other addresses.
func (s *serverSet) listCandidates(preferredRole Role) []server {
	return s.listCandidatesAwayFrom(preferredRole, "")
}

// listCandidatesAwayFrom ranks the servers on the host of silentAddress, and of the last replaced server, behind others.
func (s *serverSet) listCandidatesAwayFrom(preferredRole Role, silentAddress string) []server {
	s.mutex.Lock()
	candidates, silentHosts := slices.Clone(s.servers), []string{getHost(silentAddress)}
	if time.Since(s.silenceTime) <= failurePenalty {
		silentHosts = append(silentHosts, getHost(s.silentAddress))
	}
	now, zone := time.Now(), s.zone
	oldestFailureTime := now.Add(-failurePenalty)
	if now.Before(s.searchEndTime) && s.searchStartTime.Before(oldestFailureTime) {
		oldestFailureTime = s.searchStartTime
	}
	s.mutex.Unlock()
	for i := range candidates {
		candidates[i].needsLookup = !candidates[i].isConfigured && !s.resolver.IsResolved(candidates[i].address)
		candidates[i].isLastChoice = candidates[i].getRank(preferredRole) >= voterRank || slices.Contains(silentHosts, getHost(candidates[i].address))
		if candidates[i].failureTime.Before(oldestFailureTime) {
			candidates[i].failureTime, candidates[i].minHedgeDelay = time.Time{}, 0
		}
	}
	slices.SortStableFunc(candidates, func(a, b server) int {
		return cmp.Or(compareBools(!canSubstitute(a.role, preferredRole), !canSubstitute(b.role, preferredRole)),
			a.failureTime.Compare(b.failureTime), compareBools(a.isLastChoice, b.isLastChoice),
			compareBools(a.isSuspected(now), b.isSuspected(now)), a.getRank(preferredRole)-b.getRank(preferredRole),
			compareBools(a.isOutsideZone(zone), b.isOutsideZone(zone)))
	})
	if preferredRole == service.RoleFollower && candidates[0].role == service.RoleVoter {
		promoteFollower(candidates, silentHosts)
	}
	return candidates
}

// promoteFollower moves one healthy follower to the front, so that reads do not compete with a voter's
// commits. The others stay behind the configured servers, which may be the only reachable ones.
func promoteFollower(candidates []server, silentHosts []string) {
	index := slices.IndexFunc(candidates, func(known server) bool {
		return known.role == service.RoleFollower && known.failureTime.IsZero() && !known.isSuspected(time.Now()) &&
			!slices.Contains(silentHosts, getHost(known.address))
	})
	if index > 0 {
		follower := candidates[index]
		copy(candidates[1:], candidates[:index])
		candidates[0] = follower
	}
}

// deferRepeatedHosts puts one healthy candidate of each host before the second of any, so that a host that is down costs one connect timeout.
func deferRepeatedHosts(candidates []server) {
	candidates = getHealthyPrefix(candidates)
	firstAddresses := map[string]string{}
	for _, known := range slices.Backward(candidates) {
		firstAddresses[getHost(known.address)] = known.address
	}
	isRepeated := func(known server) bool { return firstAddresses[getHost(known.address)] != known.address }
	slices.SortStableFunc(candidates, func(a, b server) int { return compareBools(isRepeated(a), isRepeated(b)) })
}

// deferZone puts the healthy candidates of zone behind the other healthy ones, so that a zone that is down costs one connect timeout.
func deferZone(candidates []server, zone string) {
	if zone != "" {
		slices.SortStableFunc(getHealthyPrefix(candidates), func(a, b server) int { return compareBools(a.zone == zone, b.zone == zone) })
	}
}

func getHealthyPrefix(candidates []server) []server {
	if index := slices.IndexFunc(candidates, func(known server) bool { return known.isLastChoice || !known.failureTime.IsZero() }); index >= 0 {
		return candidates[:index]
	}
	return candidates
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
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

// recordDiscovery adds to what is known and does not replace it, because a member that is
// partitioned lists only its side. If source isLeaderless, its addresses displace no others.
func (s *serverSet) recordDiscovery(source string, discovery clientproto.Discovery, isLeaderless bool) {
	// A voter without a leader raises no suspicion, so that reads stay on followers during a loss of the quorum.
	var suspicionTime time.Time
	if isLeaderless && discovery.Role != service.RoleVoter {
		suspicionTime = time.Now()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasConnected = true
	if known := s.findLocked(source); known != nil {
		known.role, known.zone = discovery.Role, discovery.Zone
		// All clients may list the same voters, and would then crowd into one zone.
		if known.isConfigured && known.role != service.RoleVoter {
			s.zone = cmp.Or(s.zone, known.zone)
		}
	}
	for role, addresses := range discovery.Addresses {
		// A random order spreads the clients of a failed member.
		for _, index := range rand.Perm(len(addresses)) {
			if known := s.findLocked(addresses[index]); known != nil {
				known.role, known.suspicionTime = role, suspicionTime
			} else if !s.disableDiscovery {
				position := s.configuredCount
				if isLeaderless {
					position = len(s.servers)
				}
				s.servers = slices.Insert(s.servers, position, server{address: addresses[index], role: role, suspicionTime: suspicionTime})
			}
		}
	}
	s.servers = s.servers[:min(len(s.servers), s.configuredCount+maxDiscoveredServers)]
	for i := range s.servers {
		s.servers[i].zone = cmp.Or(discovery.Zones[s.servers[i].address], s.servers[i].zone)
	}
	s.prefetchAddressesLocked()
}

// newDiscoveryQuery asks for the unknown zones of the configured servers.
func (s *serverSet) newDiscoveryQuery() *clientproto.DiscoveryQuery {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	query := &clientproto.DiscoveryQuery{}
	for _, known := range s.servers[:min(s.configuredCount, clientproto.MaxQueriedAddresses)] {
		if known.zone == "" {
			query.Addresses = append(query.Addresses, known.address)
		}
	}
	return query
}

// prefetchAddressesLocked resolves the next candidates, so that the client can change servers during a DNS outage.
func (s *serverSet) prefetchAddressesLocked() {
	discoveredCounts := map[Role]int{}
	for _, known := range s.servers {
		if !known.isConfigured {
			discoveredCounts[known.role]++
		}
		if (known.isConfigured || discoveredCounts[known.role] <= prefetchCount) && !s.resolver.IsResolved(known.address) {
			s.resolver.Refresh(known.address)
		}
	}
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
