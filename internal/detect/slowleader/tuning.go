package slowleader

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/phi"
)

// Measurements.
const (
	// ProbeInterval is how often each voter probes each other.
	ProbeInterval = 50 * time.Millisecond
	// HoldDownDuration separates the transfers of slow leaders, in case the fault follows the leadership.
	HoldDownDuration = 5 * time.Minute
	// delayWindow holds a whole cycle of a process that runs for 250 ms in every 500 ms.
	delayWindow = 500 * time.Millisecond
	// maxReportAge exceeds the pauses of such a process.
	maxReportAge = 500 * time.Millisecond
	// minRoundTripWindow outlasts any tolerated pause.
	minRoundTripWindow = 10 * time.Second
	// A pause counts from minPause, for at most maxCountedPause, and during pauseWindow.
	minPause        = 200 * time.Millisecond
	maxCountedPause = 600 * time.Millisecond
	pauseWindow     = 2 * time.Minute
	// PacketCountInterval is how often the driver calls Policy.ObservePackets.
	PacketCountInterval = 250 * time.Millisecond
	// lossIntervalCount intervals have a median that one burst of loss does not change.
	lossIntervalCount = 5
	// maxDuration stands for an infinite delay.
	maxDuration = time.Hour
	// loadTimeConstant is how far back the averages of load reach.
	loadTimeConstant = time.Second
	// maxUtilization exceeds that of a process which runs half the time.
	maxUtilization = 0.7
	// maxOverloadUtilization replaces it for an overloaded leader that does not pause.
	maxOverloadUtilization = 0.33
	// maxBusyLateness is the share of the time for which a process's own work may delay its timer.
	maxBusyLateness = 0.2

	// A path has a standing queue if its last queueingSampleCount round trips exceed its shortest by minQueueingDelay.
	queueingSampleCount = 2
	minQueueingDelay    = 15 * time.Millisecond
)

// roundTripBounds ignore differences below 20 ms, which do not justify a change of leader.
var roundTripBounds = phi.Bounds{MinTimeout: 20 * time.Millisecond, MaxTimeout: time.Second, Threshold: 2}

// Comparisons between voters.
const (
	// minPauseDuration exceeds maxCountedPause, so one pause of any length is no evidence.
	minPauseDuration = time.Second
	// minLossRatio keeps occasional retransmissions from counting as packet loss.
	minLossRatio = 0.01
	// A better voter has at most 1/pauseFactor of the pauses, or 1/lossFactor of the loss.
	pauseFactor = 4
	lossFactor  = 2
	// lossConfidenceScore is a standard score. A sample without a loss can hide its square in losses.
	lossConfidenceScore = 1.75
)

// The leader's decision.
const (
	// minSlowDuration precedes a transfer. It outlasts the effect of one pause: delayWindow, and the backlog.
	minSlowDuration = 1500 * time.Millisecond
	// A load test starts after loadTestStartDelay, so that its result has arrived by then.
	loadTestStartDelay = 750 * time.Millisecond
	// maxEvidenceGap outlasts a retransmission timeout, during which a congested leader gets no reports.
	maxEvidenceGap = 300 * time.Millisecond
	// A pause of minIsolatedPause restarts minSlowDuration. Such pauses count by their total instead.
	minIsolatedPause = 400 * time.Millisecond
	// pauseEvidenceLifetime is how long after its own pause a leader acts on the total.
	pauseEvidenceLifetime = 10 * time.Second
	// minReportedDuration exceeds the time that a transfer takes if nothing prevents it.
	minReportedDuration = 3 * time.Second
	// loadTestTimeout includes the waits of the request and the result in saturated queues.
	loadTestTimeout = loadTestDuration + time.Second
	// loadTestDuration is how long a successor carries the padding.
	loadTestDuration = 500 * time.Millisecond
	// loadTestResultWindow is the end of a load test, when a queue is longest.
	loadTestResultWindow = 200 * time.Millisecond
	// loadTestLoadFactor multiplies the bytes that the leader commits. It also covers the replies to
	// gateways, so a link as large as a saturated leader's fails the load test.
	loadTestLoadFactor = 1.5
)

// retryBackoff separates the attempts of one leader. A load test costs bandwidth, and a transfer that fails pauses appends.
var retryBackoff = backoff.Policy{Min: time.Second, Max: time.Minute}

// Preferences.
const (
	// minPreferredDuration keeps leadership away from a zone that has only just returned.
	minPreferredDuration = 5 * time.Second
	// maxAcceptedDelay is the most delay that a preference accepts as distance.
	maxAcceptedDelay = 300 * time.Millisecond
	// overloadLifetime bridges the moments in which an overloaded leader has worked off its backlog.
	overloadLifetime = time.Second
	// failureLifetime is how long after its last failure a voter keeps its returnBackoff.
	failureLifetime = 3 * HoldDownDuration
)

// returnBackoff is added to minPreferredDuration for a voter that has failed to take over, or has failed twice as the leader.
var returnBackoff = backoff.Policy{Min: 10 * time.Second, Max: HoldDownDuration}
