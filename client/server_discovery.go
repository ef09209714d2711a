package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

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
