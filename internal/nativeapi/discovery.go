package nativeapi

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	discoveryAddressesPerRole = 8
	discoveryCacheLifetime    = time.Second
)

// discoveryCache keeps a storm of connecting clients from copying the member list once each.
type discoveryCache struct {
	mutex  sync.Mutex
	sample native.Discovery
	expiry time.Time
}

// getSample returns a random, immutable sample of the live members.
func (c *discoveryCache) getSample(inspector service.Inspector) native.Discovery {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); now.After(c.expiry) {
		c.sample, c.expiry = native.Discovery{}, now.Add(discoveryCacheLifetime)
		members := inspector.ListMembers()
		for _, index := range rand.Perm(len(members)) {
			member := &members[index]
			if member.State == service.Alive && len(c.sample[member.Role]) < discoveryAddressesPerRole {
				c.sample[member.Role] = append(c.sample[member.Role], member.Address)
			}
		}
	}
	return c.sample
}
