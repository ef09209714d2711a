package kafkaapi

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// Every member must name the same brokers to a client. Behind a NAT or a proxy they see different addresses, so the key is the
// client's ID. A fleet with one ID would then use one gateway. That gateway sees the fleet's hosts, and states the key as shared
// in its BrokerState. All members then add the address to that key. See journal/decisions/kafka-routing.md.

// routingKey selects brokers.
type routingKey uint64

func newRoutingKey(text string) routingKey { return routingKey(xxh3.HashString(text)) }

// getClientKey is the same on all connections of a client.
func getClientKey(received *request) routingKey {
	return newRoutingKey(received.grant.GetTokenName() + " " + received.clientID)
}

// getRoutingKey may wait for the check of a broker. Members of release v0.3.0 always use the address, so all do while one may run.
func (c *connection) getRoutingKey(received *request) routingKey {
	if key := getClientKey(received); c.Store.GetFeatureLevel() >= wire.FeatureLevel4 && !c.isKeyShared(key) {
		return key
	}
	return newRoutingKey(c.clientHost + " " + received.clientID)
}

// isKeyShared returns the statement of the gateway that key selects.
func (s *server) isKeyShared(key routingKey) bool {
	for {
		switch gateways := s.topology.getTopology().selectGateways(key); {
		case len(gateways) == 0:
			return false
		case gateways[0].name == s.Name:
			return slices.Contains(s.SharedKeys.ListKeys(), uint64(key))
		case s.topology.checkBrokers(gateways[:1], s.Name):
			return slices.Contains(s.topology.getSharedKeys(gateways[0]), uint64(key))
		}
	}
}

// SharedKeyDetector finds the client keys that many hosts use. It is safe for concurrent use, and the zero value is ready.
type SharedKeyDetector struct {
	mutex sync.Mutex
	// hostsByKey has the number of recorded connections of each host.
	hostsByKey *lru.Cache[routingKey, map[string]int]
	// sharedKeys is replaced instead of changed. A key that leaves it is found again once its hosts have returned.
	sharedKeys []uint64
}

// ListKeys returns the shared keys, which the caller must not change.
func (d *SharedKeyDetector) ListKeys() []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sharedKeys
}

// addHost returns true if key has thereby reached minSharingHosts.
func (d *SharedKeyDetector) addHost(key routingKey, host string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hostsByKey == nil {
		d.hostsByKey, _ = lru.New[routingKey, map[string]int](maxTrackedClients) // The size is positive.
	}
	if slices.Contains(d.sharedKeys, uint64(key)) {
		return false
	}
	hosts, exists := d.hostsByKey.Get(key)
	if !exists {
		hosts = map[string]int{}
		d.hostsByKey.Add(key, hosts)
	}
	if hosts[host]++; len(hosts) < minSharingHosts {
		return false
	}
	d.hostsByKey.Remove(key)
	d.sharedKeys = slices.Concat(d.sharedKeys[max(len(d.sharedKeys)+1-maxSharedKeys, 0):], []uint64{uint64(key)})
	return true
}

// removeHost reverts one call of addHost. A shared key stays shared, because its hosts have then left for other gateways.
func (d *SharedKeyDetector) removeHost(key routingKey, host string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	hosts, _ := d.hostsByKey.Peek(key)
	if hosts[host] > 1 {
		hosts[host]--
	} else {
		delete(hosts, host)
	}
}

// recordHost runs on the receiver. A client need not load its metadata from its gateway, so its Produce and Fetch count too.
func (c *connection) recordHost(received *request) {
	if c.isHostRecorded || received.key != kmsg.Metadata && received.key != kmsg.Produce && received.key != kmsg.Fetch {
		return
	}
	key := getClientKey(received)
	c.isHostRecorded = true
	// One client behind a NAT pool uses many addresses in turn, so only open connections count. Closed ones are no load either.
	c.releaseHost = func() { c.SharedKeys.removeHost(key, c.clientHost) }
	if c.SharedKeys.addHost(key, c.clientHost) {
		c.Logger.Info("Kafka clients on many hosts have one client.id, so their IP addresses also select their gateways and followers; "+
			"behind a NAT or proxies, give each its own client.id", "client_id", received.clientID, "host_count", minSharingHosts)
	}
}
