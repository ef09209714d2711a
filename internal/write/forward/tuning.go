package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/phi"
)

// Attempts.
const (
	// AnnouncementInterval is how often the leader repeats its announcement to each member.
	AnnouncementInterval = time.Second
	// NoQuorumTimeout is how long new operations are held while no majority is reachable.
	NoQuorumTimeout = 3 * time.Second
	// DefaultMaxPendingBytes lets one member hold 70,000 appends a second of 1 KB through a
	// failover of 1.3 s.
	DefaultMaxPendingBytes = 128 << 20
	// quorumWait is how long an append that WaitsForCapacity outlasts the loss of the quorum.
	quorumWait = 5 * time.Second
	// A copy's timeout ends before the deadline by an eighth of the remaining time, at most
	// maxReplyMargin, so that a refusal at the timeout arrives before the attempt ends as unknown.
	replyMarginDivisor = 8
	maxReplyMargin     = 200 * time.Millisecond
	// callerCheckDelay is the wait from which an append is dropped if its caller has gone. Without a backlog, a
	// client that closes only its sending side therefore gets its receipt.
	callerCheckDelay = 100 * time.Millisecond
	// A refusal states a multiple of retryDelayStep, up to maxRetryDelay, because the overload may end at any time.
	retryDelayStep = 100 * time.Millisecond
	maxRetryDelay  = 2 * time.Second
	// horizonDistance separates the searches for attempts that are due soon.
	horizonDistance = 500 * time.Millisecond
	// maxRetainedEffectCount bounds the memory that is kept for reuse.
	maxRetainedEffectCount = 4 << 10
)

// Blocks.
const (
	// With minSteppedCount pending attempts, a member forms blocks stepsPerLatency times within the latency of an append.
	minSteppedCount = 6
	stepsPerLatency = 3
	// maxStepInterval bounds the latency that a step adds.
	maxStepInterval = 6 * time.Millisecond
	// maxRelayStepInterval replaces it on a relay, whose appends may have waited for a step of their gateway too.
	maxRelayStepInterval = 1500 * time.Microsecond
	// A step of fullStepCount appends spreads its fixed cost and compresses well. The rate is measured over arrivalInterval.
	fullStepCount   = 48
	arrivalInterval = 100 * time.Millisecond
	// A relay that gets fullStepCount appends within maxFrameStepInterval waits that long for up to frameStepCount.
	// The leader then has half as many frames to read, and decodes them faster. See journal/decisions/leader-cpu.md.
	maxFrameStepInterval = 4 * time.Millisecond
	frameStepCount       = 128
	// From minSharedStepSenderCount senders, a step waits for up to sharedStepCount appends, so that each socket is read and written less often.
	// That would slow a lone producer, whose window waits for each step. See journal/measurements/producer-protocols.md.
	minSharedStepSenderCount = 64
	sharedStepCount          = 256
	// Each latency sample has a weight of 1/latencySmoothing.
	latencySmoothing = 16
	// fullStepBytes exceed frameStepCount usual appends, so that such a step leaves no rest that is too small to compress.
	fullStepBytes = 160 << 10
	// A refusal measures the link only if its transit was at least lateRefusalTransit.
	lateRefusalTransit = 100 * time.Millisecond
	// A block that is unanswered lostBlockDelay after its last deadline no longer counts as in flight.
	lostBlockDelay = 5 * time.Second
)

// retryBackoff starts low, so that a brief refusal adds little latency.
var retryBackoff = backoff.Policy{Min: 2 * time.Millisecond, Max: 256 * time.Millisecond}

// Connections and routes to voters.
const (
	// The voters are pinged when the route has been silent for getBusyPingDelay with attempts
	// pending, or for idlePingDelay without. A healthy direct route therefore needs no pings.
	// busyPingDelay applies until a latency is measured, and after a change of the route.
	busyPingDelay = 200 * time.Millisecond
	idlePingDelay = AnnouncementInterval + 250*time.Millisecond
	// stallTimeout is how long a pinged voter may be silent. It outlasts the pauses that a leader
	// survives, and AnnouncementInterval, because a ping can wait behind a large append.
	stallTimeout = 1200 * time.Millisecond
	// kernelSilenceTimeout is how long the voter's kernel may leave a ping unacknowledged. It exceeds
	// the longest delayed acknowledgement. Waiting for TCP's backoff instead would stretch an outage
	// of 900 ms to 1.4 s.
	kernelSilenceTimeout = 220 * time.Millisecond
	// probeInterval is how often a connection with an unanswered ping is checked for kernelSilenceTimeout.
	probeInterval = 125 * time.Millisecond
	// resumeDelay lets a process that was paused read the answers that wait in its sockets.
	resumeDelay = 200 * time.Millisecond
	// quorumLossDelay is about how long voters take to notice that they have lost the majority.
	quorumLossDelay = time.Second
	// indirectDelay is how long the leader must be unreachable before another voter is used. When a
	// leader dies, the others report it for a moment longer; resending through them would only add
	// load to the election.
	indirectDelay = 300 * time.Millisecond
	// successorDelay replaces indirectDelay when another voter reports a new leader. That leader is
	// alive, and tells every member that it can reach within this time.
	successorDelay = 100 * time.Millisecond
)

var (
	// The lower bound outlasts the replacement of a vanished leader, which the pings of hundreds of members would delay.
	routeLatencyBounds = phi.Bounds{MinTimeout: busyPingDelay, MaxTimeout: 400 * time.Millisecond, Threshold: 8}
	// searchBackoff repeats the pings while attempts wait for a route. A voter that does not lead
	// tells only when asked that it hears the leader again, or can be an intermediary again.
	searchBackoff = backoff.Policy{Min: busyPingDelay, Max: idlePingDelay}
)

// A busy leader.
const (
	// The leader becomes busy at busyReadsPerSecond socket reads from other hosts. Relays reduce
	// the reads but not the requests, so it stays busy down to busyRequestsPerSecond.
	busyReadsPerSecond    = 12_000
	busyRequestsPerSecond = 8_000
	// busyDuration is how long that state outlasts its last evidence. It spans a failover, after
	// which the new leader would otherwise get the backlog on hundreds of connections.
	busyDuration = 5 * time.Second
	// A member that submits more than bulkBytes within bulkInterval fills its own packets, and
	// would only delay the other users of a relay.
	bulkBytes    = 2 << 20
	bulkInterval = 500 * time.Millisecond
)

// Relays.
const (
	// The relay is pinged when it has been silent for relayPingDelay with copies unanswered. It answers
	// pings itself, so a slow leader causes no bypass.
	relayPingDelay = 20 * time.Millisecond
	// A relay that sends late also sends steadily. Late replies therefore postpone the ping, and then
	// the bypass, only up to lateReplyTimeout. The pong may be queued behind the replies to a backlog.
	lateReplyTimeout = 75 * time.Millisecond
	// A relay is used only if its round trip is at most negligibleRoundTrip, or the latency without it.
	// It is bypassed after two round trips above maxRelayRoundTrip.
	negligibleRoundTrip = 20 * time.Millisecond
	maxRelayRoundTrip   = 50 * time.Millisecond
	// What the leader's stated latency exceeds backlogLatency by extends both that limit and the wait for a pong, by up to maxRelaySlack.
	backlogLatency = 50 * time.Millisecond
	maxRelaySlack  = 500 * time.Millisecond
	// relayProbeInterval separates the pings of a bypassed relay.
	relayProbeInterval = 250 * time.Millisecond
	// relayRouteDelay is how much later than this member the relay may reach a leader.
	relayRouteDelay = 150 * time.Millisecond
	// relayReplacementDelay outlasts a tolerated pause of a relay. Appends go directly meanwhile.
	relayReplacementDelay = 1500 * time.Millisecond
	// maxRelayCount bounds the leader's busy connections. It is near the square root of 600
	// gateways, so that a relay has about as many connections as the leader.
	maxRelayCount = 24
	// gatewaysPerRelay is how many gateways of one host share a relay.
	gatewaysPerRelay = 32

	// An append is overdue at the relay after minRelayDelay plus twice the latency that the leader states.
	minRelayDelay = 60 * time.Millisecond
)

var (
	// relayLatencyBounds limit the timeout that is fitted to the latency of relayed appends.
	relayLatencyBounds = phi.Bounds{MinTimeout: 20 * time.Millisecond, MaxTimeout: time.Second, Threshold: 6}
	// relayRoundTripBounds limit the wait for a relay's pong, after which the gateway bypasses it.
	relayRoundTripBounds = phi.Bounds{MinTimeout: 35 * time.Millisecond, MaxTimeout: 70 * time.Millisecond, Threshold: 6}
	// bypassBackoff is how long a bypass lasts at least. It starts again after Max without one.
	bypassBackoff = backoff.Policy{Min: relayProbeInterval, Max: 8 * time.Second}
	// avoidanceBackoff is how long a replaced relay is not selected, so that one which keeps failing is rarely tried.
	avoidanceBackoff = backoff.Policy{Min: 10 * time.Second, Max: 5 * time.Minute}
)
