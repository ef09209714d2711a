package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
)

const (
	// failurePenalty is how long a server that failed ranks behind all others.
	failurePenalty       = 30 * time.Second
	maxDiscoveredServers = 48
	// prefetchCount is how many discovered servers of each role are resolved before they are needed.
	prefetchCount = 3
)

type server struct {
	address      string
	isConfigured bool
	// role is empty while it is unknown.
	role        Role
	failureTime time.Time
	// needsLookup is set in the result of listCandidates, for a discovered server without a known IP address.
	needsLookup bool
}

// canSubstitute reports whether role serves the requests of preferredRole. Followers take no appends.
func canSubstitute(role, preferredRole Role) bool {
	return role != service.RoleFollower || preferredRole != service.RoleGateway
}

// getRank orders the servers that have not failed, for a request that suits preferredRole.
func (s *server) getRank(preferredRole Role) int {
	switch {
	case s.isConfigured && s.role == preferredRole:
		return 0
	case s.isConfigured:
		return 1
	case s.needsLookup:
		return 5
	case s.role == preferredRole:
		return 2
	case s.role == service.RoleGateway:
		return 3
	}
	return 4
}

// serverSet knows the members that a client can use, and connects to them.
type serverSet struct {
	// ctx ends when the client is closed.
	ctx              context.Context
	silenceTimeout   time.Duration
	disableDiscovery bool
	hedgeSlots       chan struct{}
	// identity pins the ID of the first cluster that the client exchanges data with.
	identity transport.Identity
	resolver transport.Resolver
	counters counters

	mutex sync.Mutex
	// servers holds the configured servers in order, then the discovered ones, newest first.
	servers          []server
	configuredCount  int
	hasConnected     bool
	refusals         refusalSeries
	overloadMoveTime time.Time
}

func newServerSet(ctx context.Context, config Config) *serverSet {
	set := &serverSet{ctx: ctx, silenceTimeout: config.SilenceTimeout, disableDiscovery: config.DisableDiscovery, hedgeSlots: hedgeSlots}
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
	s.mutex.Lock()
	candidates := slices.Clone(s.servers)
	s.mutex.Unlock()
	for i := range candidates {
		candidates[i].needsLookup = !candidates[i].isConfigured && !s.resolver.IsResolved(candidates[i].address)
		if time.Since(candidates[i].failureTime) > failurePenalty {
			candidates[i].failureTime = time.Time{}
		}
	}
	slices.SortStableFunc(candidates, func(a, b server) int {
		switch canUseA, canUseB := canSubstitute(a.role, preferredRole), canSubstitute(b.role, preferredRole); {
		case canUseA && !canUseB:
			return -1
		case !canUseA && canUseB:
			return 1
		}
		return cmp.Or(a.failureTime.Compare(b.failureTime), a.getRank(preferredRole)-b.getRank(preferredRole))
	})
	return candidates
}

func (s *serverSet) recordFailure(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.findLocked(address); known != nil {
		known.failureTime = time.Now()
	}
}

// recordDiscovery adds to what is known and does not replace it, because a member that is
// partitioned lists nobody.
func (s *serverSet) recordDiscovery(source string, discovery native.Discovery) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasConnected = true
	if known := s.findLocked(source); known != nil {
		known.role = discovery.Role
	}
	for role, addresses := range discovery.Addresses {
		// A random order spreads the clients of a failed member.
		for _, index := range rand.Perm(len(addresses)) {
			if known := s.findLocked(addresses[index]); known != nil {
				known.role = role
			} else if !s.disableDiscovery {
				s.servers = slices.Insert(s.servers, s.configuredCount, server{address: addresses[index], role: role})
			}
		}
	}
	s.servers = s.servers[:min(len(s.servers), s.configuredCount+maxDiscoveredServers)]
	s.prefetchAddressesLocked()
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
