package uplink

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// Connections to voters.
const (
	// dialTimeout outlasts a tolerated pause of the voter, and ends before TCP's backoff grows.
	dialTimeout = 2 * time.Second
	// dialRoundTripCount covers TCP, TLS and the handshake.
	dialRoundTripCount = 3
	// A needed voter that does not answer a SYN is redialed after minConnectTimeout, because TCP
	// repeats a SYN only after a second. The timeout grows by 1/connectTimeoutGrowth each time, so that
	// it comes to exceed any round trip.
	minConnectTimeout    = 50 * time.Millisecond
	connectTimeoutGrowth = 8
	// replicaRedialDelay is the first delay after a voter that is not needed closed the connection.
	// All members lose it at once. Gossip of its restart, or its election, ends the delay early.
	replicaRedialDelay = 2 * time.Second
	// leaderLossDelay is how long no leader must be known before a member asks others where the
	// voters are. It outlasts a failover.
	leaderLossDelay = 2 * time.Second
	// logPositionReadTimeout is how long a voter tries to read the committed batch of a log position request.
	logPositionReadTimeout = 2 * time.Second
)

var (
	// redialBackoff's minimum keeps hundreds of members from dialing a dead leader during the election.
	// The delay stays there for a voter that this member needs.
	redialBackoff = backoff.Policy{Min: 250 * time.Millisecond, Max: 4 * time.Second}
	// disputeBackoff delays the redial of a process that does not confirm the leadership that other
	// voters report of its name. A new leader may be slow to commit.
	disputeBackoff = backoff.Policy{Min: time.Second, Max: 16 * time.Second}
)

// Announcements.
const (
	// The leader repeats its announcement to one group of connections at a time, so that it does
	// not wake all members at the same instant.
	announcementGroupCount = 20
	// groupInterval spreads the announcements evenly over time.
	groupInterval = forward.AnnouncementInterval / announcementGroupCount
	// replicaBroadcastDelay merges the changes that a voter which does not lead goes through in
	// an election. Members act on the leader's own announcement, and each broadcast wakes them all.
	replicaBroadcastDelay = 100 * time.Millisecond
	// A new leader announces itself to the members that sent an urgent ping within urgentDuration,
	// and urgentLead later to the rest, whose packets would delay the first commits.
	urgentDuration = 3 * forward.AnnouncementInterval
	urgentLead     = 30 * time.Millisecond
	// surgeReadCount ends an interval of load early, so that a sudden peak builds no backlog first.
	surgeReadCount = 1000
	// leaderSilenceThreshold is four heartbeats. A member asks only after a longer silence of its own route.
	leaderSilenceThreshold = 100 * time.Millisecond
)

// Requests and replies.
const (
	// burstInterval separates a lone append, which is written on the caller's goroutine, from a
	// burst, whose appends share a block.
	burstInterval = 100 * time.Microsecond
	// voterClockWindow is how long a voter's fastest statement of its clock counts at least. Clocks drift by milliseconds in that time.
	voterClockWindow = 10 * time.Second
	// readTurnDuration is the range of send times that a leader reads from one connection's backlog before it reads the others.
	readTurnDuration = 20 * time.Millisecond
	// maxInboxBytes bounds the appends that wait for dispatcher.mutex. Beyond it, their callers sleep for fullInboxDelay.
	maxInboxBytes  = 4 << 20
	fullInboxDelay = time.Millisecond
	// minHandedOffResultCount results are worth a goroutine for their callbacks.
	minHandedOffResultCount = 128
	// A caller with backlogAppendCount appends at once probably has more to read.
	backlogAppendCount = 32
	// maxPooledEncoderBytes covers a full step.
	maxPooledEncoderBytes = 256 << 10
	// maxConcurrentQueries bounds the goroutines that one connection occupies.
	maxConcurrentQueries = 1024
	// receiptKeyRetention is the least time for which a key outlasts its connection.
	receiptKeyRetention = 24 * time.Hour
)

// The leader's readGate.
const (
	// It closes at gateQueueShare of the leader's queue. That exceeds any backlog that the credit permits,
	// and leaves room for the queue's higher charge for a small append.
	gateQueueShare   = 0.72
	gatePollInterval = time.Millisecond
	// stalledGatePollCount polls take half of the time for which members wait for the answer to a ping.
	stalledGatePollCount = 500
)
