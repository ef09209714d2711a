package kafkastate

import (
	"time"

	"github.com/quorlog/quorlog/internal/state/logstate"
)

// Producers.
const (
	// retainedProducerCount is the number of producer entries up to which only groups are evicted.
	retainedProducerCount = logstate.MaxNamespaceKeys / 2
	// evictionDivisor gives the share of the entries above retainedProducerCount that one eviction deletes.
	// Each eviction lists the namespace, and a fleet that changes its gateway writes an entry for each partition of each producer.
	evictionDivisor = 4
	// maxConcurrentEvictions is a quarter of the queries that the leader runs for one member.
	maxConcurrentEvictions = 256
	// maxEvictedCount bounds one eviction, for which a batch waits.
	maxEvictedCount = 1250
	// fenceLifetime is how long no eviction removes a fence, from feature level 5. It is twice the time after which a gateway discards what a connection has sent.
	fenceLifetime = 20 * time.Minute
	// evictionRetryDelay bounds the rate of a gateway's lists while all entries have such a fence.
	evictionRetryDelay = time.Second
	// maxUpdateAttempts exceeds the number of gateways that have batches of one partition of a producer.
	maxUpdateAttempts = 4
	// epochFloorStep is the distance between the stored floors of epochs. A batch may be 16,384 epochs behind the floor, or ahead of it.
	epochFloorStep = epochModulus / 8
	// floorStep is the distance between stored floors. With a quarter of the modulus, both the
	// producer's next batches and its retries are nearer to the floor than any alias of theirs.
	floorStep = sequenceModulus / 4
	// defaultMaxRecordCount is the batch length up to which a producer needs no entry. A gateway looks up
	// that many request IDs for the first batch of a run, which takes one round of concurrent calls.
	defaultMaxRecordCount = 64
)

// Groups.
const (
	// MaxMembershipBytes bounds a Membership before compression. It is the memory that a coordinator has for all its groups.
	MaxMembershipBytes = 32 << 20
	// membershipWindowBytes reaches from one member's subscriptions to those of the previous one, with 1,000 of the longest topic names.
	membershipWindowBytes = 2 << 20
)
