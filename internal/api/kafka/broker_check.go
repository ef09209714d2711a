package kafkaapi

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// Gossip lists an address for seconds after its process has died, or has restarted in another cluster.
// A member therefore asks each broker for its state before it names that broker.

// BrokerState is another member's answer to a check.
type BrokerState struct {
	// IsInOtherCluster means that the member has another cluster ID.
	IsInOtherCluster bool
	// HasLeader means that the member has a route to a leader.
	HasLeader bool
	// SharedKeys is the result of its SharedKeyDetector.ListKeys.
	SharedKeys []uint64
}

// brokerCheck is guarded by topologyCache.mutex.
type brokerCheck struct {
	leaderComparison
	// isForeign and sharedKeys are from the broker's last answer.
	isForeign  bool
	sharedKeys []uint64
	// isRefused shows a dead process before gossip does, which takes seconds when many die together.
	isRefused bool
	expiry    time.Time
	// done is closed when the latest question has ended.
	done chan struct{}
}

// checkBrokers returns false if one of brokers is foreign, or a gateway that has just died or is partitioned. The next topology omits it.
func (c *topologyCache) checkBrokers(brokers []broker, ownName string) bool {
	checks := map[*brokerCheck]broker{}
	var results []chan struct{}
	c.mutex.Lock()
	for _, selected := range brokers {
		if c.inspectBroker != nil && selected.name != ownName {
			check := c.refreshCheckLocked(time.Now(), selected.address)
			checks[check], results = selected, append(results, check.done)
		}
	}
	c.mutex.Unlock()
	for _, done := range results {
		<-done
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for check, selected := range checks {
		if check.isForeign || (check.isRefused || check.isPartitioned) && selected.isAliveGateway {
			return false
		}
	}
	return true
}

func (c *topologyCache) getSharedKeys(checked broker) []uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if check := c.checks[checked.address]; check != nil {
		return check.sharedKeys
	}
	return nil
}

func isAliveGateway(member service.Member) bool {
	return member.Role == service.RoleGateway && member.State == service.Alive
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
	state, err := c.inspectBroker(ctx, address)
	isForeign, hasOwnLeader := state.IsInOtherCluster, c.hasOwnLeader()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isRefused := errors.Is(err, syscall.ECONNREFUSED); isRefused != check.isRefused {
		check.isRefused, c.expiry = isRefused, time.Time{}
	}
	if err == nil && isForeign != check.isForeign {
		check.isForeign, c.expiry = isForeign, time.Time{}
	}
	wasPartitioned := check.isPartitioned
	if err == nil {
		check.sharedKeys = state.SharedKeys
		check.recordAnswer(time.Now(), state.HasLeader, hasOwnLeader)
	} else {
		check.recordFailure()
	}
	if check.isPartitioned != wasPartitioned {
		c.expiry = time.Time{}
	}
}

// removeForeignLocked also asks the foreign members again, and deletes the checks of addresses that gossip no longer lists.
func (c *topologyCache) removeForeignLocked(now time.Time, members []service.Member) (remaining []service.Member) {
	previous, remaining := c.checks, make([]service.Member, 0, len(members))
	c.checks = map[string]*brokerCheck{}
	for _, member := range members {
		check := previous[member.Address]
		if check != nil {
			c.checks[member.Address] = check
			if (check.isRefused || check.isPartitioned) && isAliveGateway(member) {
				member.State = service.Suspect
				c.refreshCheckLocked(now, member.Address)
			} else if !check.differenceStart.IsZero() {
				c.refreshCheckLocked(now, member.Address)
			}
		}
		if check != nil && check.isForeign {
			c.refreshCheckLocked(now, member.Address)
		} else {
			remaining = append(remaining, member)
		}
	}
	return remaining
}
