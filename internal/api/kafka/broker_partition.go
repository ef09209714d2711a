package kafkaapi

import (
	"slices"
	"time"
)

// Gossip lists a gateway as alive although it is partitioned from the voters. A member finds that by comparing whether
// it follows a leader with whether that broker does. An election or a loss of the quorum affects both alike.

// leaderComparison is guarded by topologyCache.mutex.
type leaderComparison struct {
	// hasLeader and lacksLeader are the broker's answer to the last check. Both are false if it gave none.
	hasLeader, lacksLeader bool
	// differenceStart, unless zero, is the first of the consecutive answers that differed from this member's state.
	differenceStart time.Time
	// isConfirmed means that those answers span minPartitionDuration.
	isConfirmed bool
	// isPartitioned is true from a confirmed lack of a leader until the broker has one.
	isPartitioned bool
}

func (l *leaderComparison) recordAnswer(now time.Time, hasLeader, hasOwnLeader bool) {
	if hasLeader == hasOwnLeader {
		l.differenceStart = time.Time{}
	} else if l.differenceStart.IsZero() || hasLeader != l.hasLeader {
		l.differenceStart = now
	}
	l.hasLeader, l.lacksLeader = hasLeader, !hasLeader
	l.isConfirmed = !l.differenceStart.IsZero() && now.Sub(l.differenceStart) >= minPartitionDuration
	l.isPartitioned = !hasLeader && (l.isPartitioned || l.isConfirmed)
}

func (l *leaderComparison) recordFailure() { *l = leaderComparison{isPartitioned: l.isPartitioned} }

func (c *topologyCache) hasOwnLeader() bool { return c.inspector.GetStatus().Origin != nil }

func (c *topologyCache) isKnownLeaderless(listed broker) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	check := c.checks[listed.address]
	return check != nil && check.lacksLeader
}

// preferGatewayWithLeader replaces a first broker that lacks a leader, as this member does, by a gateway that has one. Two partitioned
// gateways would otherwise name each other, and kafkajs asks no third. isConfirmed keeps an election from moving all clients to the coordinators.
func (c *topologyCache) preferGatewayWithLeader(brokers []broker) []broker {
	if len(brokers) == 0 || !c.isKnownLeaderless(brokers[0]) {
		return brokers
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, listed := range brokers {
		if check := c.checks[listed.address]; check != nil && check.hasLeader && check.isConfirmed && listed.NodeID != FollowerNodeID {
			return slices.Insert(brokers, 0, listed)
		}
	}
	return brokers
}

// checkCoordinators starts the checks that are due, and does not wait for them. It reports whether
// another coordinator has followed a leader for minPartitionDuration, while this member has not.
func (c *topologyCache) checkCoordinators(ownName string) (isLeaderConfirmed bool) {
	coordinators := c.getTopology().coordinators
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, other := range coordinators {
		if c.inspectBroker != nil && other.name != ownName {
			check := c.refreshCheckLocked(time.Now(), other.address)
			isLeaderConfirmed = isLeaderConfirmed || check.hasLeader && check.isConfirmed
		}
	}
	return isLeaderConfirmed
}

// confirmCoordinators waits for the checks of the other coordinators. It returns false while one of them lacks a leader, because
// another member may already omit that one from its metadata, and no broker that a client asks would then list its groups.
func (c *topologyCache) confirmCoordinators(ownName string) bool {
	for {
		if coordinators := c.getTopology().coordinators; c.checkBrokers(coordinators, ownName) {
			return !slices.ContainsFunc(coordinators, c.isKnownLeaderless)
		}
	}
}

// isPartitioned reports whether this member alone lacks a leader.
func (s *server) isPartitioned() bool {
	return !s.topology.hasOwnLeader() && s.topology.checkCoordinators(s.Name)
}

// confirmPartition is isPartitioned after the checks that are due.
func (s *server) confirmPartition() bool {
	s.topology.checkBrokers(s.topology.getTopology().coordinators, s.Name)
	return s.isPartitioned()
}

// listCoordinatorNames checks the coordinators for a group, but not for the empty name, which every member asks for periodically.
func (s *server) listCoordinatorNames(groupName string) []string {
	if groupName != "" {
		s.topology.checkCoordinators(s.Name)
	}
	return s.topology.listCoordinatorNames(groupName)
}
