package kafkaapi

import (
	"context"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// A client with quirkStaysWithReplica never returns from a follower whose Kafka port it cannot reach, and only loads metadata
// again and again. No member can test that path, but two know a part of it: the client's gateway that it has sent the client
// away, and the follower that the client does not fetch. Metadata then gives FollowerNodeID the gateway's address.

// ConsumerTracker holds this member's part for recent clients. It is safe for concurrent use.
type ConsumerTracker struct {
	isFollower bool

	mutex     sync.Mutex
	consumers *lru.Cache[routingKey, trackedConsumer]
}

type trackedConsumer struct {
	// expiry is, on a gateway, when the client has left its follower by itself. On a follower it is when its next Fetch is due.
	expiry time.Time
	// absenceStart is when a follower was first asked after expiry.
	absenceStart time.Time
}

// NewConsumerTracker returns the tracker of a member with role.
func NewConsumerTracker(role service.Role) *ConsumerTracker {
	consumers, _ := lru.New[routingKey, trackedConsumer](maxTrackedClients) // The size is positive.
	return &ConsumerTracker{isFollower: role == service.RoleFollower, consumers: consumers}
}

// recordConsumer follows a gateway's redirect, or a Fetch at a follower.
func (t *ConsumerTracker) recordConsumer(key routingKey, lifetime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.consumers.Add(key, trackedConsumer{expiry: time.Now().Add(lifetime)})
}

// IsConsumerMissing is true on a gateway that has sent the client with key to its follower.
// On a follower it is true for followerBypassDuration once the client has had followerArrivalTimeout to fetch, and has not.
func (t *ConsumerTracker) IsConsumerMissing(key uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked, _ := t.consumers.Get(routingKey(key))
	now := time.Now()
	if isRecent := now.Before(tracked.expiry); !t.isFollower || isRecent {
		return !t.isFollower && isRecent
	}
	if now.Sub(tracked.absenceStart) > followerArrivalTimeout+followerBypassDuration {
		tracked.absenceStart = now
		t.consumers.Add(routingKey(key), tracked)
	}
	return now.Sub(tracked.absenceStart) >= followerArrivalTimeout
}

// trackFetch takes the longest wait of a Fetch, and whether its response names a preferred replica.
func (c *connection) trackFetch(received *request, wait time.Duration, isRedirected bool) {
	switch {
	case !received.quirks.has(quirkStaysWithReplica):
	case c.Role == service.RoleFollower:
		c.Consumers.recordConsumer(getClientKey(received), wait+followerArrivalTimeout)
	case isRedirected:
		c.Consumers.recordConsumer(getClientKey(received), maxReplicaPreference)
	}
}

// bypassUnreachableFollower takes the result of selectClientBrokers, which it may change.
func (c *connection) bypassUnreachableFollower(received *request, brokers []broker) []broker {
	if len(brokers) == 0 || !received.quirks.has(quirkStaysWithReplica) {
		return brokers
	}
	replica := brokers[0]
	replica.NodeID = FollowerNodeID
	switch index := slices.IndexFunc(brokers, func(listed broker) bool { return listed.NodeID == FollowerNodeID }); {
	case index < 0 && len(c.topology.getTopology().unreachableFollowers) > 0:
		// A gateway may redirect the client after another member has told it of the last follower's failure.
		return append(brokers, replica)
	case index > 0 && c.Store.GetFeatureLevel() >= wire.FeatureLevel4 && c.isFollowerBypassed(received, brokers[0], brokers[index]):
		brokers[index] = replica
	}
	return brokers
}

func (c *connection) isFollowerBypassed(received *request, gateway, follower broker) bool {
	key, clientKey := c.getRoutingKey(received), getClientKey(received)
	verdict, _ := c.bypassVerdicts.Get(key)
	if time.Since(verdict.checkTime) > bypassVerdictLifetime {
		wasBypassed := verdict.isBypassed
		verdict = bypassVerdict{time.Now(), c.isConsumerMissing(gateway, clientKey) && c.isConsumerMissing(follower, clientKey)}
		if c.bypassVerdicts.Add(key, verdict); verdict.isBypassed && !wasBypassed {
			c.Logger.Info("a Kafka consumer does not fetch from its follower, so its gateway serves it; check that it can reach that address",
				"client", c.clientHost, "client_id", received.clientID, "follower", follower.name, "host", follower.Host, "port", follower.Port)
		}
	}
	return verdict.isBypassed
}

type bypassVerdict struct {
	checkTime  time.Time
	isBypassed bool
}

// isConsumerMissing is false without an answer. Gossip removes a member that stays silent.
func (s *server) isConsumerMissing(asked broker, key routingKey) bool {
	if asked.name == s.Name || s.CheckConsumer == nil {
		return asked.name == s.Name && s.Consumers.IsConsumerMissing(uint64(key))
	}
	ctx, cancel := context.WithTimeout(context.Background(), brokerCheckTimeout)
	defer cancel()
	isMissing, err := s.CheckConsumer(ctx, asked.address, uint64(key))
	return err == nil && isMissing
}
