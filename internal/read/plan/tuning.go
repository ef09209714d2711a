package feedplan

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/phi"
)

// The tree of feeds.
const (
	// localFanOut is the number of followers that a head feeds on its own host, which uses no link.
	localFanOut = 5
	// remoteFanOut is the number of heads that a voter or a head feeds. Each is one more copy of the
	// log on the sender's link. Five voters reach 24 hosts in two hops.
	remoteFanOut = 2
	// congestedRootCount heads subscribe to voters while those also forward the leader's batches.
	congestedRootCount = 2
	// maxFollowerParents bounds the followers that a member tries, and so the time to reach a voter.
	maxFollowerParents = 3
)

// The choice of a parent.
const (
	// IdleNoticeDelay is the time after its last batch at which a parent reports its position.
	// Longer silence after a batch is thus a failure, and an idle feed needs no heartbeats.
	IdleNoticeDelay = 50 * time.Millisecond
	// ReportInterval separates the reports of a watched source. It sends none while its log is idle.
	ReportInterval = 25 * time.Millisecond
	// maxParentLag bounds the delay that a slow parent can cause on a jittery network.
	maxParentLag = 90 * time.Millisecond
	// followerLagTolerance is added to the timeout for a parent that is a follower, so that it replaces
	// its own bad parent before its children leave. It lapses if the parent's idle notice is late.
	followerLagTolerance = 50 * time.Millisecond
	// commitLagTolerance is added for an index from the leader, which the other voters learn later.
	commitLagTolerance = 150 * time.Millisecond
	// budgetInterval is the duration of a feed that counts as one request of the hedge budget.
	budgetInterval = 50 * time.Millisecond
	// unreadRecheckInterval is how long the choice of another parent waits for the member to read what its parent has sent.
	unreadRecheckInterval = 5 * time.Millisecond
	// failedSilence is the silence from which a parent's replacement is no hedge, and needs no budget.
	failedSilence = time.Second

	// The numbers of current alternatives that a member watches. There can be twenty times as many gateways as followers.
	followerWatchCount = 2
	gatewayWatchCount  = 1

	// lateReportLag is the lag behind this member from which an alternative is no use to it.
	lateReportLag = ReportInterval + maxParentLag
	// watchTimeout closes a watch that owes a report. Its peer may be a process that no longer exists.
	watchTimeout = 2 * time.Second
	// jitterSteps is prime, so that the jitter also varies with a coarse clock.
	jitterSteps = 1009
	// probationRetention is how long a source must have had no fault for its next one to count as the first.
	probationRetention = time.Minute
)

var (
	// parentLagBounds limit the timeout that is fitted to the parent's lag.
	parentLagBounds = phi.Bounds{MinTimeout: 40 * time.Millisecond, MaxTimeout: maxParentLag, Threshold: 8}
	// connectBounds limit the timeout that is fitted to the durations of connects.
	connectBounds = phi.Bounds{MinTimeout: 100 * time.Millisecond, MaxTimeout: 500 * time.Millisecond, Threshold: 8}
	// trialBackoff extends a candidate's time while nothing delivers, or a link that is too slow for
	// one large batch would never deliver it.
	trialBackoff = backoff.Policy{Min: 100 * time.Millisecond, Max: 3200 * time.Millisecond}
	// redialBackoff separates the connections to a source that keeps failing.
	redialBackoff = backoff.Policy{Min: 50 * time.Millisecond, Max: time.Second}
	// probationBackoff is how long a former parent must be punctual before the member returns to it.
	probationBackoff = backoff.Policy{Min: time.Second, Max: 16 * time.Second}
)

// The choice of a source for a fetch.
const (
	// unmeasuredServiceTime is assumed for a source that has not replied yet.
	unmeasuredServiceTime = 200 * time.Millisecond
	// maxFollowerSources bounds the followers that one request tries.
	maxFollowerSources = 4
	// backoffRetention is how long after its end a backoff is kept. A departed source never succeeds.
	backoffRetention = time.Minute
	// loadRetention is how long the sourceLoad of an idle source is kept.
	loadRetention = 10 * time.Second
	// exclusionDuration is short, because an operator may correct the source at any time. Another
	// attempt is safe, since every reply is verified.
	exclusionDuration = 10 * time.Second
	// reportDuration is how long a mismatch is reported unless the source is verified or restarts first.
	reportDuration = 10 * time.Minute
	// PendingInterval separates a source's frames while a request waits there, which keeps the
	// receiver from asking other sources too.
	PendingInterval = 50 * time.Millisecond
	// unreachableSilence is below the silence after which the leader is asked, so that it covers every source before the leader.
	unreachableSilence = 300 * time.Millisecond
	// failedHedgeDelay replaces the timeout for a source that failed recently.
	failedHedgeDelay = 20 * time.Millisecond
)

var (
	// failedSourceBackoff is how long a source is avoided, so that repeated failures delay few fetches.
	failedSourceBackoff = backoff.Policy{Min: time.Second, Max: 16 * time.Second}
	// answerBounds limit the fitted wait for a source's first frame.
	answerBounds = phi.Bounds{MinTimeout: 50 * time.Millisecond, MaxTimeout: 150 * time.Millisecond, Threshold: 8}
	// gapBounds limit the fitted wait for a later frame. One late PendingInterval causes no hedge.
	gapBounds = phi.Bounds{MinTimeout: 3 * PendingInterval, MaxTimeout: 400 * time.Millisecond, Threshold: 8}
)

// The pacing of fetches.
const (
	// ChunkBytes bounds one fetch reply, unless it is a single batch.
	ChunkBytes = 384 << 10
	// MinWindowBytes is the smallest window. Transfers of this size are too small to need pacing.
	MinWindowBytes = 32 << 10
	// targetQueueingDelay is the delay that fetches may add to other traffic on a link.
	targetQueueingDelay = 1500 * time.Microsecond
	// maxJitterSample keeps one retransmission from passing for jitter.
	maxJitterSample = 10 * time.Millisecond
	// negligibleWindowBytes is the largest window whose transfers are assumed to delay no commit.
	negligibleWindowBytes = 2 * MinWindowBytes
	// restartWindowBytes bounds a window whose measurements are out of date.
	restartWindowBytes = 3 * MinWindowBytes
	// The window changes once in a round, which has a minimum duration and sample count.
	roundDuration = 20 * time.Millisecond
	// minRoundSamples keeps a single transfer from deciding a round.
	minRoundSamples = 4
	// maxPause keeps one oversized transfer from stopping the next for long.
	maxPause = 50 * time.Millisecond
	// yieldInterval separates decreases for slow commits. A verdict outlasts its cause, so a
	// decrease in every round would close the window after each unrelated latency spike.
	yieldInterval = 100 * time.Millisecond
	// inactivityDelay is the time after a transfer from which it no longer affects commits.
	inactivityDelay = time.Second
	// maxPeerCount bounds the memory for the peers' base round trips.
	maxPeerCount = 4096
	// creditFactor is the credit for each committed byte. A request reserves up to 1.5 times what
	// its reply holds, so readers get at least twice the log's growth.
	creditFactor = 3
	// maxCreditInFlightBytes bounds what credit admits beyond the pacer's window.
	maxCreditInFlightBytes = 4 * ChunkBytes
	// One in oldestRequestPeriod grants goes to the oldest request, so that none starves.
	oldestRequestPeriod = 4
	// targetRangeBytes is below ChunkBytes, so that one reply usually covers a whole range.
	targetRangeBytes = ChunkBytes * 2 / 3
	// maxJoinedBytes bounds the results that one call of TakeBatches joins.
	maxJoinedBytes = 1 << 20
	// While the consumer waits, the first 1/priorityRangeDivisor of the queries that fit the memory bound
	// may evict later results. With batches of very uneven sizes, those results would otherwise fill the
	// bound and leave one query in flight. See journal/decisions/lagging-voters.md.
	priorityRangeDivisor = 4
)

// A member's view of the log.
const (
	// ConfirmInterval is the period at which a member that follows the log confirms its end.
	ConfirmInterval = time.Second
	// IsolationTimeout is how long a waiting reader tolerates a member that is partitioned.
	IsolationTimeout = 5 * time.Second
	// StallTimeout is how long a member may be behind without receiving a batch. It allows for trying every parent.
	StallTimeout = 3 * time.Second
	// maxTailBatches bounds the copy that growing the tail's slice makes on the commit path.
	maxTailBatches = 1 << 16
	// maxIsolationWait bounds one wait, and so how much of a process pause counts as waiting.
	maxIsolationWait = time.Second
	// minIsolationWaitTotal is less than what a reader in a running process waits before the deadline.
	minIsolationWaitTotal = IsolationTimeout - maxIsolationWait
)
