package client

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/phi"
	"github.com/quorlog/quorlog/internal/base/service"
)

// Defaults of the API.
const (
	// Defaults of [Config].
	DefaultTimeout        = 30 * time.Second
	DefaultSilenceTimeout = 2 * time.Second

	// DefaultMaxPendingBytes is the default of ProducerConfig.MaxPendingBytes.
	DefaultMaxPendingBytes = 2 << 20
	// pendingOverheadBytes is charged for the bookkeeping of each pending append.
	pendingOverheadBytes = 512
	// DefaultReadLimit is the event count of a read whose Limit is zero.
	DefaultReadLimit = 1000
)

// Connecting.
const (
	// connectTimeout allows for two lost SYN segments.
	connectTimeout = 4 * time.Second
	// firstHedgeDelay is how long the first connection attempt runs before the next starts beside it.
	// The delay then doubles, because more handshakes prolong one that is slow for lack of CPU.
	firstHedgeDelay = 150 * time.Millisecond
	// Near a deadline, the next attempt starts after 1/deadlineShareCount of the remaining time, but not before minHedgeDelayNearDeadline.
	deadlineShareCount        = 6
	minHedgeDelayNearDeadline = firstHedgeDelay / 2
	// leaderlessVerificationTimeout bounds a reader's wait for a server that has no leader, while another has not failed.
	leaderlessVerificationTimeout = time.Second
	// followerConnectTimeout bounds the attempt to read from a follower instead of a connected voter.
	followerConnectTimeout = 500 * time.Millisecond
	// handshakeWakeupCount is how often a connection attempt waits for a CPU, with a margin.
	handshakeWakeupCount = 4 * handshakeRoundTripCount
	// failurePenalty is how long a server that failed ranks behind all others.
	failurePenalty = 30 * time.Second
	// maxVoterSkips is the number of voters in the largest usual cluster.
	maxVoterSkips = 5
	// maxDiscoveredServers bounds the addresses that the client keeps beyond the configured ones.
	maxDiscoveredServers = 48
	// prefetchCount is how many discovered servers of each role are resolved before they are needed.
	prefetchCount = 3
	// maxIdleReadSessions bounds the connections that stay open after a burst of parallel reads.
	maxIdleReadSessions = 16
)

// Without a quorum every server refuses at once, and each move costs a handshake. Successive
// append sessions are therefore kept for moveDelays.
var moveDelays = backoff.Policy{Min: 100 * time.Millisecond, Max: 4 * time.Second}

// busyDelays follow the handshakes that servers refuse for lack of time.
var busyDelays = backoff.Policy{Min: 500 * time.Millisecond, Max: 4 * time.Second}

// gatewayReturnDelays separate the attempts to move appends from a discovered voter to a gateway.
var gatewayReturnDelays = backoff.Policy{Min: 100 * time.Millisecond, Max: failurePenalty}

// configuredReturnDelays separate the attempts to move appends back to a configured gateway.
var configuredReturnDelays = backoff.Policy{Min: time.Second, Max: failurePenalty}

// drainRetryDelays separate the attempts to leave a server that is about to stop. Each tries maxDrainCandidates others.
var drainRetryDelays = backoff.Policy{Min: 100 * time.Millisecond, Max: time.Second}

const (
	maxDrainCandidates = 4
	// Clients spread their moves over the first 1/moveSpreadDivisor of a drain, so that their handshakes delay no append.
	moveSpreadDivisor = 2
	// They return at a random time within the drain's length after its end, at most maxReturnSpread, because starting servers need the CPUs first.
	maxReturnSpread = 8 * time.Second
	// No call waits for such a move, and a hedge only adds a handshake to busy servers. So the first
	// hedge follows after 1/drainHedgeDivisor of the drain, at most maxDrainHedgeDelay.
	drainHedgeDivisor  = 5
	maxDrainHedgeDelay = time.Second
)

// laggingHedgeDelays are the values of server.minHedgeDelay.
var laggingHedgeDelays = backoff.Policy{Min: firstHedgeDelay, Max: connectTimeout}

// Detecting a silent or slow server.
const (
	// pingsPerSilenceTimeout is the least rate of pings while calls are outstanding.
	pingsPerSilenceTimeout = 4
	// sampleInterval is the least time between pings that only train the model.
	sampleInterval = time.Second
	// After minSlowSampleCount round trips in a row above slowRoundTrip, a server is compared with
	// another, once in comparisonInterval. It may have been slow from the start, and then no ping is late.
	minSlowSampleCount = 3
	slowRoundTrip      = 150 * time.Millisecond
	comparisonInterval = 5 * time.Minute
	// minSlowedSampleCount replaces minSlowSampleCount for a server that has been fast. Its ping timeout has
	// judged the onset, and an overload of all gateways must not make every client dial.
	minSlowedSampleCount = 60
	// comparisonMemory is how long after a comparison the next needs twice the silence, also of a later ping.
	comparisonMemory = 2 * time.Second
	// reportComparisonInterval is the least time between comparisons of gateways that report themselves slow.
	reportComparisonInterval = 30 * time.Second
	// maxSampleBytes is the most traffic ahead of a ping whose round trip counts as a sample.
	maxSampleBytes = 16 << 10
	// maxUntrimmedCallCount is the peak of calls up to which an idle session needs no further check.
	maxUntrimmedCallCount = 64
)

var (
	// roundTripBounds limit the timeout that is fitted to a server's round trips.
	roundTripBounds = phi.Bounds{MinTimeout: 60 * time.Millisecond, MaxTimeout: time.Second, Threshold: 5}
	// These bound the silence that starts a ping. It grows while pings are answered and calls are
	// not, as with a slow leader or an idle tail. A ping costs a gateway nearly as much as an append.
	appendPingDelays = backoff.Policy{Min: 50 * time.Millisecond, Max: 400 * time.Millisecond}
	// readPingDelays space the pings while a read waits.
	readPingDelays = backoff.Policy{Min: 50 * time.Millisecond, Max: 250 * time.Millisecond}
)

// Moving to another server.
const (
	// A server that answers is replaced only if confirmationCount requests in a row take over
	// 1.5 times as long as on the other server, plus minRoundTripGain.
	confirmationCount = 2
	minRoundTripGain  = 30 * time.Millisecond
	// handshakeRoundTripCount covers TCP, TLS, the hello and the discovery.
	handshakeRoundTripCount = 4
	// maxComparisonWidth is connectionRace.maxWidth for a comparison.
	maxComparisonWidth = 4
	// minComparisonHedgeDelay exceeds a handshake with a gateway that has thousands of moving clients to
	// accept. A hedge there only adds a handshake, and a host that is down needs none: its connect times out.
	minComparisonHedgeDelay = 500 * time.Millisecond
	// An overload is sustained once its refusals have continued for sustainedOverloadDuration,
	// each within maxRefusalInterval of the one before.
	sustainedOverloadDuration = 2 * time.Second
	maxRefusalInterval        = 2 * maxRetryDelay
	// One attempt with the default timeout can show a stall. Short ones also expire for seconds at the start of an overload.
	minStalledAttemptDuration = service.DefaultTimeout - time.Second
	minStalledSeriesDuration  = 15 * time.Second
)

// Retries.
const (
	// minRetryDelay and maxRetryDelay let a retry follow a short failover closely, and limit the load during a long outage.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// minAttemptDuration is the least time before the deadline at which a retry starts. A retry
	// that the deadline interrupts would turn a refused append into an unknown one.
	minAttemptDuration = 150 * time.Millisecond
	// maxReplyMargin is how long before the deadline the server is asked to answer.
	maxReplyMargin = 250 * time.Millisecond
	// maxRetryBurst bounds the retries that earlier successes can save up.
	maxRetryBurst = 10
	// retryInterval spaces the retries of all calls together while none succeeds.
	retryInterval = 100 * time.Millisecond
	// retriesPerSuccess doubles the resumed calls in each round trip after an outage.
	retriesPerSuccess = 2
)

// retryDelays follow the first retry, which is immediate.
var retryDelays = backoff.Policy{Min: minRetryDelay, Max: maxRetryDelay}

// Many concurrent appends. journal/decisions/client-sender.md and journal/decisions/client-append-cost.md have the measurements.
const (
	// maxWindowBytes and the largest append fit a connection's send queue. minWindowBytes take 130 ms at 1 Mbit/s.
	minWindowBytes = 16 << 10
	maxWindowBytes = 24 << 20
	// maxPayloadBufferBytes is the largest buffer that a sender keeps.
	maxPayloadBufferBytes = 8 << 10
	// maxOperationCount bounds the posted operations that delay one reply.
	maxOperationCount = 64
	// From minCoalescedCallCount outstanding calls, requests wait up to coalescingDelay to share a write
	// of maxCoalescedBytes. At a latency of 4 ms, that takes 32,000 appends a second on one session.
	minCoalescedCallCount = 128
	coalescingDelay       = time.Millisecond
	maxCoalescedBytes     = 32 << 10
)

// Reads and tails.
const (
	// tailPageTimeout is how long a responsive server may take to send the next page. It exceeds the
	// 5 s after which a server that is partitioned from the leader says so.
	tailPageTimeout = 2 * service.DefaultTimeout
	// historyReadTimeout is how long a server first tries to obtain the batch for a check of its history, so that an outage of its archive shows early.
	historyReadTimeout = time.Second
	// minTransferBytes exceeds the replies to the pings during one read, so more received bytes are part of its page.
	minTransferBytes = 32 << 10
	// readAheadPageCount bounds the pages of a tail that wait for the consumer.
	readAheadPageCount = 4
	// minReplayPageBytes is the size from which a page is decoded on its own goroutine.
	minReplayPageBytes = 64 << 10
)
