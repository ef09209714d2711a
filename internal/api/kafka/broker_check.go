package kafkaapi

import (
	"context"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// Gossip keeps listing a member that follows a copy of the cluster, and a Kafka client cannot tell
// the difference. A member therefore asks each broker for its voters before it names that broker.

// brokerCheck is guarded by topologyCache.mutex.
type brokerCheck struct {
	// isForeign is the broker's last answer.
	isForeign bool
	expiry    time.Time
	// done is closed when the latest question has ended.
	done chan struct{}
}

// checkBrokers returns false if one of brokers is foreign. The next topology omits it.
func (c *topologyCache) checkBrokers(brokers []broker, ownName string) bool {
	var checks []*brokerCheck
	var results []chan struct{}
	c.mutex.Lock()
	for _, selected := range brokers {
		if c.followsOtherVoters != nil && selected.name != ownName {
			check := c.refreshCheckLocked(time.Now(), selected.address)
			checks, results = append(checks, check), append(results, check.done)
		}
	}
	c.mutex.Unlock()
	for _, done := range results {
		<-done
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(checks, func(check *brokerCheck) bool { return check.isForeign })
}

func (c *topologyCache) refreshCheckLocked(now time.Time, address string) *brokerCheck {
	check := c.checks[address]
	if check == nil {
		check = new(brokerCheck)
		c.checks[address] = check
	}
	if now.After(check.expiry) {
		check.expiry, check.done = now.Add(brokerCheckLifetime), make(chan struct{})
		go c.runCheck(address, check, check.done)
	}
	return check
}

func (c *topologyCache) runCheck(address string, check *brokerCheck, done chan<- struct{}) {
	defer close(done)
	ctx, cancel := context.WithTimeout(context.Background(), brokerCheckTimeout)
	defer cancel()
	isForeign, err := c.followsOtherVoters(ctx, address)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && isForeign != check.isForeign {
		check.isForeign, c.expiry = isForeign, time.Time{}
	}
}

// removeForeignLocked also asks the foreign members again, and deletes the checks of addresses that gossip no longer lists.
func (c *topologyCache) removeForeignLocked(now time.Time, members []service.Member) (remaining []service.Member) {
	previous := c.checks
	c.checks = map[string]*brokerCheck{}
	for _, member := range members {
		check := previous[member.Address]
		if check != nil {
			c.checks[member.Address] = check
		}
		if check != nil && check.isForeign {
			c.refreshCheckLocked(now, member.Address)
		} else {
			remaining = append(remaining, member)
		}
	}
	return remaining
}
