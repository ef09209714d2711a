package kafkagroup

import "time"

// Groups and their sessions.
const (
	// maxMemoryBytes bounds the subscriptions and assignments of all groups.
	maxMemoryBytes = 32 << 20
	// minSessionTimeout and maxSessionTimeout bound how soon and how late a silent consumer leaves its group.
	minSessionTimeout = time.Second
	maxSessionTimeout = 30 * time.Minute
	// maxConsumerCount and maxProtocolCount bound the work of one rebalance.
	maxConsumerCount = 256
	maxProtocolCount = 16
	// claimCheckTimeout keeps heartbeats within any session timeout while the cluster has no leader.
	claimCheckTimeout = minSessionTimeout / 4
	// claimExpiryInterval is the time between a coordinator's searches for claims whose consumers it does not have.
	claimExpiryInterval = 5 * time.Second
	// defaultRejoinTimeout applies to a claim without a RejoinTimeout.
	defaultRejoinTimeout = maxSessionTimeout
)
