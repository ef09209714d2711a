package kafkaapi

import "time"

// Limits on connections and requests.
const (
	// maxPipelinedRequests exceeds the five of an idempotent producer.
	maxPipelinedRequests = 32
	// maxCoalescedBytes bounds the responses that share one write. No reservation covers them.
	maxCoalescedBytes = 4 << 10
	// maxSmallQueryBytes bounds the requests that are charged only for their length, and so all but Produce and those of requestLayouts.
	maxSmallQueryBytes = 64 << 10
	// maxLargeQueryBytes bounds those of requestLayouts. It holds a Fetch of 500,000 partitions.
	maxLargeQueryBytes = 16 << 20
	// queryEntryBytes is about what one partition of a Fetch takes in the decoded request, the scan and the response.
	queryEntryBytes = 512
	// maxPartitionsPerConnection is the number of partitions for which a connection keeps state between requests without a
	// charge, as a producer and as a consumer. It covers 1,000 topics of 12 partitions. Losing that state costs only time.
	maxPartitionsPerConnection = 16 << 10
	// maxChargedPartitions bounds that state. It covers 1,000 topics of event.MaxPartitionCount partitions.
	maxChargedPartitions = 256 << 10
	// maxLoginBytes bounds the requests of a client that has not authenticated.
	maxLoginBytes = 8 << 10
	// transferTimeout bounds the arrival of a request and the sending of a response.
	transferTimeout = 30 * time.Second
	// idleTimeout exceeds that of the Java client, so that the client closes first.
	idleTimeout = 10 * time.Minute
	// registryTimeout bounds a request's lookups of topics. A gateway without a quorum must still
	// answer Metadata in time, because that answer moves its clients.
	registryTimeout = time.Second
	// maxSingleTopicLookups is the number of a request's unlisted topics at which it loads the list of all topics.
	maxSingleTopicLookups = 8
	// maxConcurrentCalls bounds the calls to the leader that one request has in flight.
	maxConcurrentCalls = 64
	// maxProducerCalls bounds those of all producers together. It is half of the queries that the leader runs for one member.
	maxProducerCalls = 512
)

// Limits on producers.
const (
	// maxProduceBytes exceeds the 100 MiB that franz-go and sarama put in a request by default.
	maxProduceBytes = 128 << 20
	// maxStoredEnds bounds the partitions of producers that can reconnect without a refusal by checkOrder.
	maxStoredEnds = maxPartitionsPerConnection
	// appendOverheadBytes is charged for each batch and each append, beyond its payload.
	appendOverheadBytes = 512
	// splitWindowBytes bounds the unanswered appends of a connection's split batches.
	splitWindowBytes = 2 << 20
	// maxOverlapRounds bounds the rounds of maxConcurrentCalls lookups in checkOverlap for one Produce. They count against the
	// deadline of its appends, and kafkajs stores records twice if only some batches of a request miss that.
	maxOverlapRounds = 16
	// maxInflightBatches is how many batches of a partition an idempotent producer leaves unacknowledged.
	maxInflightBatches = 5
	// predecessorLookupTimeout leaves most of a batch's timeout to its append, if the lookup needs an archive that is down.
	predecessorLookupTimeout = time.Second
	// pauseRefusalDuration is the time in which a gateway that resumes reads what has waited in its sockets.
	pauseRefusalDuration = time.Second
	// minClientTimeout is the shortest request timeout that is assumed of kafkajs, whose Produce states another.
	minClientTimeout = 2 * time.Second
	// maxCachedEpochs is the number of a producer's epochs for which a connection reads its count of wraps once.
	maxCachedEpochs = 64
	// comparisonMemoryDivisor gives the limit of server.comparisonMemory from that of ClientMemory.
	comparisonMemoryDivisor = 4
	// maxResendGapEvents is the distance up to which the originals of two resent records share a read.
	// It is about two of the log's batches at peak load.
	maxResendGapEvents = 256
)

// Limits on consumers.
const (
	// replayPageEvents is constant, because a service.Reader prefetches only for an unchanged limit.
	replayPageEvents = 8192
	// maxPageBytes bounds what one scan encodes. Its last record may exceed it.
	maxPageBytes = 5 << 20
	// assumedEventBytes sizes a connection's first read.
	assumedEventBytes = 256
	// minScanDuration is how long a Fetch with a shorter wait may scan without finding a record.
	minScanDuration = 200 * time.Millisecond
	// fairScanPeriod gives every such scan to the partition that has waited longest, and the others
	// to the one that is furthest behind. That one then reaches the others, and shares their scans.
	fairScanPeriod = 4
	// streamActivityTimeout is how long scans serve a partition after its last Fetch. Java and librdkafka
	// omit a partition from their requests while they have records of it.
	streamActivityTimeout = 5 * time.Second

	// endWindowEvents is about one second of peak load. See getMinEndOffset.
	endWindowEvents = 1 << 16
	// firstEndSearchEvents usually has a record for each partition of a busy topic.
	firstEndSearchEvents = 256
	// maxHighWatermarkAge bounds how stale a high watermark may be.
	maxHighWatermarkAge = time.Second

	// maxEndConfirmationDuration bounds how long a Fetch waits for the leader before it serves records without a confirmed end.
	maxEndConfirmationDuration = 500 * time.Millisecond

	// maxElectionWait is how much longer a Fetch waits once, instead of guessing a high watermark. With
	// maxEndConfirmationDuration, it exceeds an election after a leader's pause.
	maxElectionWait = 1500 * time.Millisecond
	// confirmationRetryInterval separates its calls to the leader.
	confirmationRetryInterval = 20 * time.Millisecond

	// maxSearchBytes bounds the scan of one search by time. The bytes are uncompressed.
	maxSearchBytes = 256 << 20
	// maxSearchDuration bounds the scans of a request's searches by time, and the searches of a Fetch, whose records wait for them.
	maxSearchDuration = 3 * time.Second
	// memoryPollInterval bounds how long the search of a Fetch continues while a reader waits for memory.
	memoryPollInterval = 20 * time.Millisecond
	// offsetQueryTimeout bounds a ListOffsets or an OffsetFetch. It is below the 30 s after which most clients give up a request.
	offsetQueryTimeout = 20 * time.Second
	// commitTimeoutPerPartition extends the timeout of a commit, whose writes take turns in rounds of maxConcurrentCalls.
	commitTimeoutPerPartition = 10 * time.Millisecond
	// minSortedCommitPartitions is the size from which a commit first lists its group's cursors. See sortByUrgency.
	minSortedCommitPartitions = 4 * maxConcurrentCalls
	// maxSavedTimeSearches bounds the partitions whose interrupted search by time a member remembers.
	maxSavedTimeSearches = 4096
	// maxIdleCursorJobs bounds the topics of groups that wait for a search by moveIdleCursors.
	maxIdleCursorJobs = 1024
	// searchGrowthFactor multiplies the event count from each step of a search to the next.
	searchGrowthFactor = 8
)

// Reports of refusals and losses.
const (
	// refusalLogInterval separates the log lines of one API and error. The metrics count all.
	refusalLogInterval = 10 * time.Second
	// lossWarningDuration is how long the status names a producer with acks=0 after its connection broke.
	lossWarningDuration = time.Hour
	// maxLoggedClientIDBytes bounds a client ID in the log and in a warning.
	maxLoggedClientIDBytes = 200
)

// Logins.
const (
	// loginTimeout covers the TLS handshake and SASL.
	loginTimeout = 10 * time.Second
)

// The brokers that a client is sent to.
const (
	// coordinatorCount gateways share all groups. Clients accept only a coordinator that is in their
	// metadata, so every client's metadata lists these.
	coordinatorCount = 3
	// gatewaysPerClient counts a client's own gateway and its successor.
	gatewaysPerClient = 2
	// handoverDuration lets the other members learn that a client has another gateway.
	handoverDuration = 3 * time.Second
	// drainHandoverDelay lets the other members learn of a drain, so that their metadata sends no client back.
	drainHandoverDelay = time.Second
	// minPauseDuration is below the second of silence after which the other members send a gateway's clients elsewhere.
	minPauseDuration   = 750 * time.Millisecond
	pauseProbeInterval = minPauseDuration / 3
	// topologyLifetime lets concurrent clients share one copy of the member list.
	topologyLifetime = 100 * time.Millisecond
	// minTopicIDVersion is the first Fetch that names topics by their IDs. @platformatic/kafka sends IDs in any version.
	minTopicIDVersion = 13
	// redirectInterval is how long a gateway itself serves a consumer that has returned from its follower. Its
	// follower may be alive in gossip and still be lagging, or unreachable for that consumer.
	redirectInterval = time.Minute
	// maxReplicaPreference exceeds the 30 minutes after which franz-go returns from its follower by itself.
	maxReplicaPreference = 35 * time.Minute
	// followerArrivalTimeout is the time that a consumer has for its next Fetch at a follower.
	followerArrivalTimeout = 4 * time.Second
	// followerBypassDuration exceeds the time between sarama's metadata requests while its follower is silent, which can be several
	// dials of 30 s. It is below the 5 minutes after which a healthy client loads metadata.
	followerBypassDuration = 3 * time.Minute
	// bypassVerdictLifetime bounds the handshakes that the metadata requests of one routing key cause.
	bypassVerdictLifetime = time.Second
	// maxTrackedClients bounds each table of routing keys.
	maxTrackedClients = 4096
	// minSharingHosts is the number of hosts with one client key from which their addresses spread them.
	// It exceeds the connections that the producers and consumers of one process have open to one member.
	minSharingHosts = 16
	// maxSharedKeys bounds a BrokerState.
	maxSharedKeys = 256
)

// Checks of the brokers that metadata names.
const (
	// brokerCheckLifetime bounds the handshakes that a storm of metadata requests causes.
	brokerCheckLifetime = 2 * time.Second
	// brokerCheckTimeout is the longest that a silent broker delays a metadata request.
	brokerCheckTimeout = 250 * time.Millisecond
	// minPartitionDuration exceeds the time in which the members learn a new leader, so that an election moves no group.
	minPartitionDuration = 3 * time.Second
)
