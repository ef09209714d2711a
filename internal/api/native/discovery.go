package nativeapi

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// discoveryCache keeps a storm of connecting clients from copying the member list once each.
type discoveryCache struct {
	mutex  sync.Mutex
	sample clientproto.Discovery
	// zones has the zone of each member that has one, by address.
	zones  map[string]string
	expiry time.Time
}

// getSample returns a random, immutable sample of the live members. It has zones only if query is not nil.
func (c *discoveryCache) getSample(inspector service.Inspector, query *clientproto.DiscoveryQuery) clientproto.Discovery {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); now.After(c.expiry) {
		members := inspector.ListMembers()
		addresses := sampleAddresses(members)
		c.zones = map[string]string{}
		for _, member := range members {
			if member.Zone != "" {
				c.zones[member.Address] = member.Zone
			}
		}
		status := inspector.GetStatus()
		// A copy's voter has stored the original's addresses, and must not lead the copy's members there.
		if status.Fork != nil && !slices.Contains(status.Voters, service.Endpoint{Name: status.Name, Address: status.Fork.Address}) {
			status.Assignments, status.Voters = nil, nil
		}
		c.sample = clientproto.Discovery{Role: status.Role, Zone: status.Zone, Addresses: addresses, Origin: status.Origin, Assignments: status.Assignments}
		if status.FeatureLevel < wire.FeatureLevel4 {
			c.sample.Voters = status.Voters
		}
		if c.expiry = now.Add(discoveryCacheLifetime); status.Origin == nil || len(addresses[service.RoleGateway]) < discoveryAddressesPerRole {
			c.expiry = now.Add(incompleteCacheLifetime)
		}
	}
	sample := c.sample
	if query != nil && len(c.zones) > 0 {
		sample.Zones = map[string]string{}
		for _, address := range slices.Concat(query.Addresses, sample.Addresses[service.RoleGateway], sample.Addresses[service.RoleFollower]) {
			if zone := c.zones[address]; zone != "" {
				sample.Zones[address] = zone
			}
		}
	}
	return sample
}

// sampleAddresses takes the members of a role from the zones in turn, so that a client learns of some in its own zone and in the others.
func sampleAddresses(members []service.Member) map[service.Role][]string {
	type group struct {
		role service.Role
		zone string
	}
	// rounds[i] has the i-th member of each group.
	var rounds [discoveryAddressesPerRole][]*service.Member
	counts := map[group]int{}
	for _, index := range rand.Perm(len(members)) {
		member := &members[index]
		if key := (group{member.Role, member.Zone}); counts[key] < len(rounds) && isRecommended(member) {
			rounds[counts[key]] = append(rounds[counts[key]], member)
			counts[key]++
		}
	}
	addresses := make(map[service.Role][]string)
	for _, member := range slices.Concat(rounds[:]...) {
		if len(addresses[member.Role]) < discoveryAddressesPerRole {
			addresses[member.Role] = append(addresses[member.Role], member.Address)
		}
	}
	return addresses
}

// isRecommended includes slow voters, which are a client's last choice in any case.
func isRecommended(member *service.Member) bool {
	delaysClients := func(impairment service.Impairment) bool { return impairment.Cause != service.ImpairmentUDPBlocked }
	return member.State == service.Alive && !member.IsDraining() &&
		(member.Role == service.RoleVoter || !slices.ContainsFunc(member.Impairments, delaysClients))
}
