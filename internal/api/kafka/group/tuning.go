package kafkagroup

import "time"

// Groups and their sessions.
const (
	// minSessionTimeout and maxSessionTimeout bound how soon and how late a silent consumer leaves its group.
	minSessionTimeout = time.Second
	maxSessionTimeout = 30 * time.Minute
	// maxConsumerCount and maxProtocolCount bound the work of one rebalance. Each thread of Kafka Streams is a consumer.
	maxConsumerCount = 1024
	maxProtocolCount = 16
	// maxProtocolTypeBytes bounds what each list of groups reads from the replicated state.
	maxProtocolTypeBytes = 255
	// entryCheckTimeout keeps heartbeats within any session timeout while the cluster has no leader.
	entryCheckTimeout = minSessionTimeout / 4
	// timeoutGracePeriod lets a coordinator that was paused read the waiting requests before it removes their senders.
	timeoutGracePeriod = 250 * time.Millisecond
	// reconcileInterval is the time between a coordinator's searches for groups that no consumer has made it load.
	reconcileInterval = 5 * time.Second
)
