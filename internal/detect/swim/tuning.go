package swim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/phi"
)

// Timers.
const (
	// tickInterval is the heartbeat period, and the only timer of an idle node.
	tickInterval = time.Second
	// roundInterval is the period of the timer that runs while there is new gossip or a pending
	// timeout. Timeouts count rounds, so a pause of the node itself cannot expire them.
	roundInterval = 50 * time.Millisecond
	// maxHarmlessPause is the longest pause after which the node keeps its evidence. Discarding it
	// after every pause would keep a node on a busy machine from ever reaching a verdict.
	maxHarmlessPause = 250 * time.Millisecond
	// randomProbeTicks is the period of the probes of random members.
	randomProbeTicks = 3
)

// Heartbeats.
const (
	// ringCount is the number of hash rings. Each gives a member one observer.
	ringCount = 5
	// ringWindow is how many successors are searched for one on another host. Without the
	// bound, the only member of a second host would observe the whole cluster.
	ringWindow = 4
	// maxHeartbeatDelay is how much slower than the fastest one a heartbeat may travel. Without
	// the bound, a queue that releases a dead member's heartbeats slowly would keep it alive.
	maxHeartbeatDelay = time.Second
	// initialLateness is each model's first sample, so that it starts near the short timeout.
	initialLateness = 100 * time.Millisecond
	// provenSilence is the silence from which a missed heartbeat counts fully towards a verdict.
	provenSilence = tickInterval + missedHeartbeatRounds*roundInterval - 40*time.Millisecond
	// backlogGracePeriod is below the 4.2 s in which the observers declare a silent member dead.
	backlogGracePeriod = 4 * time.Second
	// pauseGracePeriod covers two lost time slices of a member that runs once in 3 s.
	pauseGracePeriod = 10 * time.Second
	// recoveryRounds is how long a member must run after a pause before it ends its grace period.
	// Until then, its silence cannot be told from the wait for its next time slice.
	recoveryRounds = 5
	// probeLead is how long before the end of a grace period the observers start to probe, so that their
	// verdict is due at its end. Earlier suspicion reports would only cost every member two more records of gossip.
	probeLead = 3 * time.Second
	// A node starts to ask the voters for grace periods graceQueryRounds before a verdict, which is not delayed if none answers.
	graceQueryRounds    = 8
	graceFilterLifetime = 600 * time.Millisecond
	// A filter has 0.05% false positives, and 2% with 1,000 lagging members, for which a packet is too short.
	graceFilterBytesPerMember, graceFilterHashCount = 3, 4
	// A node is starved while minPausedTickCount of its last 8 ticks were later than maxHarmlessPause.
	minPausedTickCount = 2
	// minLaggingSubjectCount lagging subjects suggest that a whole host is starved.
	minLaggingSubjectCount = 2
)

// latenessBounds apply to the time by which a heartbeat is overdue. Phi starts a probe after 1.25 s
// of silence on a quiet network, and after up to 2.5 s on a jittery one.
var latenessBounds = phi.Bounds{MinTimeout: 250 * time.Millisecond, MaxTimeout: 1500 * time.Millisecond, Threshold: 8}

// Probes.
const (
	// A probe makes one direct attempt, and two that are both direct and indirect.
	// It lasts at least 1 s, so that a pause of 900 ms causes no suspicion.
	probeAttempts      = 3
	probeAttemptRounds = 7
	// relaysPerAttempt is SWIM's number of indirect probes.
	relaysPerAttempt = 3
	// relayRounds is below probeAttemptRounds, so that a nack arrives within the attempt.
	relayRounds = 5
	// maxRelays bounds the memory for indirect probes on behalf of other members.
	maxRelays = 256
	// maxHealthPenalty bounds Lifeguard's local health multiplier.
	maxHealthPenalty = 7
	// decisiveTCPOnlyProbes is how many consecutive probes must succeed only over TCP.
	decisiveTCPOnlyProbes = 2
	// tcpProbeDelay is added to the next heartbeat timeout. It bounds the dials if all UDP is blocked.
	tcpProbeDelay = 3 * time.Second
	// tcpCheckRounds is the period at which an accuser tries a suspect over TCP.
	tcpCheckRounds = 20
)

// roundTripBounds apply to the direct pings of random probes. Phi decides how long a sample of the
// members is awaited before it shows a mass failure.
var roundTripBounds = phi.Bounds{MinTimeout: 200 * time.Millisecond, MaxTimeout: time.Second, Threshold: 8}

// Suspicions.
const (
	// A suspicion lasts 1.2 s with maxSuspicionReports accusers, and 8 s with one.
	minSuspicionRounds = 24
	// maxSuspicionRounds is the length of a suspicion that nobody confirms.
	maxSuspicionRounds = 160
	// suspicionPingRounds is the period of the pings to a suspect.
	suspicionPingRounds = 4
	// missedHeartbeatRounds is the least silence that a missed heartbeat proves.
	missedHeartbeatRounds = 20
	// lostPingRounds keeps a pause of 3 s harmless if it starts after a probe's first ping was lost.
	lostPingRounds = 3
	// minSilenceRounds is the least time from a member's last ack to its death verdict, 3.25 s.
	minSilenceRounds = probeAttempts*probeAttemptRounds + missedHeartbeatRounds + minSuspicionRounds
	// decisiveRefusals is the number of observers whose refused connections prove a death.
	decisiveRefusals = 2
	// unrefutedSuspicionAge is the age from which a suspicion makes a death verdict expected.
	unrefutedSuspicionAge = 500 * time.Millisecond
	// An expected verdict gets 4 pings in 200 ms.
	expectedVerdictRounds, expectedVerdictPingRounds = 5, 1
	// Any other gets 6 pings in 3.5 s, so a slow member has as long as its observers would give it.
	unexpectedVerdictRounds, unexpectedVerdictPingRounds = 70, 10
)

// The full probe after a mass failure.
const (
	// With 64 members in a sample, a silent 5% pass for a mass failure once in 100,000 samples.
	sampleSize = 64
	// samplePingRounds is the period of the pings to the sample.
	samplePingRounds = 2
	// A mass failure has at least minSilentCount members. The full probe accepts a smaller share than
	// the sample, whose error would otherwise decide.
	minSilentCount = 4
	// minSampleSilentPercent and minFullProbeSilentPercent are the shares of silent members that count as a mass failure.
	minSampleSilentPercent, minFullProbeSilentPercent = 20, 15
	// A member that joins a full probe waits up to resultWaitRounds for the result of another; see fullProbe_result.go.
	resultWaitRounds = 10
	// The first pings are spread over firstPingRounds, so that they do not overflow sockets, and later ones over fullProbePingRounds.
	firstPingRounds      = 4
	fullProbeStartRounds = resultWaitRounds + firstPingRounds
	fullProbePingRounds  = 13
	// At fullProbeSuspectRounds, each silent member has missed two pings, of this node or of a requester.
	fullProbeSuspectRounds = fullProbeStartRounds + fullProbePingRounds + 3
	fullProbeVerdictRounds = fullProbeStartRounds + minSilenceRounds
	// Up to reachabilityCheckCount silent members are also tried through relays and over TCP. If
	// decisiveIndirectAnswers answer only that way, a path has failed rather than the members.
	reachabilityCheckCount, decisiveIndirectAnswers = 4, 2
	// Failed members never answer. If one member answered after lateAnswerDelay for each maxSilentPerLateAnswer
	// that are still silent, those are only the slowest of a starved host.
	lateAnswerDelay          = 500 * time.Millisecond
	maxSilentPerLateAnswer   = 4
	fullProbeRequestLifetime = 2 * time.Second
	// Within ringRepairDuration, a starved member pulls the verdicts, verifies them, and turns to its new observers.
	ringRepairDuration = 20 * time.Second
	// resultRound leaves the last of the first pings 100 ms for its answer.
	resultRound    = fullProbeStartRounds + 1
	resultLifetime = (fullProbePingRounds + firstPingRounds) * roundInterval
	// A requester's last result arrives about five rounds before the verdicts. A node without one from conclusiveResultRound on
	// pings each silent member from lastPingsRound, which finds one whose pause has just ended.
	conclusiveResultRound = fullProbeVerdictRounds - 9
	lastPingRounds        = 3
	lastPingsRound        = fullProbeVerdictRounds - lastPingRounds - 1
)

// fullProbeBackoff spaces the censuses that find nothing, so that an overloaded host is not loaded further.
var fullProbeBackoff = backoff.Policy{Min: 5 * time.Second, Max: time.Minute}

// Gossip and state exchanges.
const (
	// Each member forwards a new record to 5 random peers, which misses a fraction of e^-5 at any cluster
	// size, and to its successor, which reaches the rest. Its next heartbeat carries the record too,
	// which repairs packet loss with no further packet.
	gossipFanout = 3
	// gossipRounds is the number of rounds in which a new record is forwarded.
	gossipRounds = 2
	// gossipRepeatDelay lets the first round's packets end before the second round's begin.
	// Together they would saturate a host that runs hundreds of members.
	gossipRepeatDelay = 150 * time.Millisecond
	// leaveFanout is larger than gossipFanout, because a member that leaves sends only once.
	leaveFanout = 12
	// maxHeartbeatRecords bounds the recent records that a heartbeat repeats.
	maxHeartbeatRecords = 8
	// minBacklogLength is the queue length above which records may be dropped.
	minBacklogLength = 48

	// The time between exchanges grows with the view, so that their bytes per second are bounded.
	minExchangeInterval = 50 * time.Millisecond
	// exchangeIntervalPerMember makes exchanges rarer as they become larger.
	exchangeIntervalPerMember = time.Millisecond
	// Digests differ for churnDuration after each suspicion or refutation, so those of a few starved
	// members would cause exchanges without end. Meanwhile the interval is churnExchangeDelay longer.
	churnDuration      = 500 * time.Millisecond
	churnExchangeDelay = 4 * time.Second
	// restartChurnDuration is churnDuration for the records of a planned restart.
	restartChurnDuration = time.Second
	// maxReplyBytes is the length at which a reply ends. It holds maxMembers typical records.
	maxReplyBytes = 6 << 20
	// maxForwardedRecords is the most changes from one exchange that are gossiped. More mean
	// that this node was behind, rather than its peers.
	maxForwardedRecords = 16
)

// The member list.
const (
	// maxMembers bounds a view's memory. Records of further names are ignored.
	maxMembers = 1 << 15
	// retentionAge is the age up to which the record of a departed member is accepted.
	retentionAge = time.Hour
	// purgeAge exceeds retentionAge, so that a purged record is not learned again.
	purgeAge = retentionAge + 10*time.Minute
	// conflictRounds is how many pings the holder must miss to lose the name.
	conflictRounds = 8
)

var (
	// joinBackoff applies while the node knows no live peer, and seedBackoff otherwise.
	joinBackoff = backoff.Policy{Min: 20 * time.Millisecond, Max: 500 * time.Millisecond}
	seedBackoff = backoff.Policy{Min: joinBackoff.Min, Max: 10 * time.Second}

	// conflictBackoff spaces the claims of two processes with one name, so that they cannot flood gossip.
	conflictBackoff = backoff.Policy{Min: time.Second, Max: 5 * time.Minute}
)

// Impairments.
const (
	// A member is impaired if a value exceeds peerFactor times that of its peers, plus the margin.
	peerFactor = 3
	// roundTripMargin, lossMargin and lateTickMargin are added to the limits, because the peers' values may be near zero.
	roundTripMargin = 20 * time.Millisecond
	lossMargin      = 0.07
	lateTickMargin  = 2
	// The windows are counts of the latest samples.
	roundTripWindow, lossWindow, tickWindow = 8, 64, 8
	// confirmationTicks gives the peers time to measure a fault that they share.
	confirmationTicks = 5
	// extraProbesPerTick are sent while the latest samples are worse than the peers'.
	extraProbesPerTick = 4
	// A lost ping is followed by lossFollowUpCount extra probes, unless the peers lose more than maxQuietLoss.
	lossFollowUpCount = 32
	maxQuietLoss      = 0.03
	// A reporter repeats its report, which repairs packet loss and informs new members. Without
	// that, the report expires.
	reportRenewalInterval = 20 * time.Second
	// reportLifetime removes a report that is no longer renewed.
	reportLifetime = 50 * time.Second
)
