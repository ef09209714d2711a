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
	expiry time.Time
}

// getSample returns a random, immutable sample of the live members.
func (c *discoveryCache) getSample(inspector service.Inspector) clientproto.Discovery {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); now.After(c.expiry) {
		addresses := make(map[service.Role][]string)
		members := inspector.ListMembers()
		for _, index := range rand.Perm(len(members)) {
			member := &members[index]
			if isRecommended(member) && len(addresses[member.Role]) < discoveryAddressesPerRole {
				addresses[member.Role] = append(addresses[member.Role], member.Address)
			}
		}
		status := inspector.GetStatus()
		// A copy's voter has stored the original's addresses, and must not lead the copy's members there.
		if status.Fork != nil && !slices.Contains(status.Voters, service.Endpoint{Name: status.Name, Address: status.Fork.Address}) {
			status.Assignments, status.Voters = nil, nil
		}
		c.sample = clientproto.Discovery{Role: status.Role, Addresses: addresses, Origin: status.Origin, Assignments: status.Assignments}
		if status.FeatureLevel < wire.FeatureLevel4 {
			c.sample.Voters = status.Voters
		}
		if c.expiry = now.Add(discoveryCacheLifetime); status.Origin == nil || len(addresses[service.RoleGateway]) < discoveryAddressesPerRole {
			c.expiry = now.Add(incompleteCacheLifetime)
		}
	}
	return c.sample
}

// isRecommended includes slow voters, which are a client's last choice in any case.
func isRecommended(member *service.Member) bool {
	delaysClients := func(impairment service.Impairment) bool { return impairment.Cause != service.ImpairmentUDPBlocked }
	return member.State == service.Alive && (member.Role == service.RoleVoter || !slices.ContainsFunc(member.Impairments, delaysClients))
}
