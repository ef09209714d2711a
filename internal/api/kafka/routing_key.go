package kafkaapi

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// routingKey selects brokers.
type routingKey uint64

func newRoutingKey(text string) routingKey { return routingKey(xxh3.HashString(text)) }

// getRoutingKey is the same on all connections of a client, so that it gets the same brokers from every member.
// Behind a NAT or a proxy, its address is not. Members of release v0.3.0 use the address, so all do while one may run.
func (c *connection) getRoutingKey(received *request) routingKey {
	if c.routesByAddress() {
		return newRoutingKey(c.clientHost + " " + received.clientID)
	}
	return newRoutingKey(received.grant.GetTokenName() + " " + received.clientID)
}

func (s *server) routesByAddress() bool {
	return s.RoutesByAddress || s.Store.GetFeatureLevel() < wire.FeatureLevel4
}

// sharedKeyDetector finds a routing key that many hosts use. It is safe for concurrent use.
type sharedKeyDetector struct {
	mutex      sync.Mutex
	hostsByKey *lru.Cache[routingKey, []string]
}

// addHost returns true once for a key, when it reaches maxHostsPerKey.
func (d *sharedKeyDetector) addHost(key routingKey, host string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hostsByKey == nil {
		d.hostsByKey, _ = lru.New[routingKey, []string](maxTrackedClients) // The size is positive.
	}
	hosts, _ := d.hostsByKey.Get(key)
	if len(hosts) == maxHostsPerKey || slices.Contains(hosts, host) {
		return false
	}
	d.hostsByKey.Add(key, append(hosts, host))
	return len(hosts)+1 == maxHostsPerKey
}

func (c *connection) warnOfSharedKey(received *request) {
	if c.sharedKeys.addHost(c.getRoutingKey(received), c.clientHost) {
		c.Logger.Warn("Kafka clients on many hosts have one client.id, so one gateway and one follower serve them all; "+
			"give each its own client.id, or start all gateways and followers with --kafka-route-by-address",
			"client_id", received.clientID, "host_count", maxHostsPerKey)
	}
}
