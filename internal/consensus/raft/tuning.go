package raft

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
)

// Timing affects only availability. No safety rule depends on it.
const (
	// TickInterval is how often the driver calls Replica.Tick.
	TickInterval = 5 * time.Millisecond
	// HeartbeatInterval is how often the leader contacts each voter.
	HeartbeatInterval = 25 * time.Millisecond
	// PauseTimeout is the silence that always counts as evidence of a failure.
	PauseTimeout = 1100 * time.Millisecond
	// presenceInterval is how often every voter contacts every other.
	presenceInterval = 200 * time.Millisecond
	// resendInterval is how often an unanswered request is repeated.
	resendInterval = 50 * time.Millisecond
	// CommitStallTimeout is how long the leader waits for a majority to store the next batch before it sets
	// Summary.IsCommitStalled.
	//
	// Voters can answer heartbeats although they cannot store batches. The leader then keeps its term:
	// no successor could commit either, and its heartbeats keep their catch-up urgent and reads confirmed.
	CommitStallTimeout = 3 * time.Second
)

// DefaultLimits suit a link of 1 Gbit/s or more.
var DefaultLimits = Limits{
	MessageBytes: 1 << 20, WindowBytes: 16 << 20, ResendBytes: 16 << 20, ResendDuration: PauseTimeout, BacklogBytes: 384 << 20, CongestionBytes: 1 << 20,
}

// Elections.
const (
	// rankDelay separates the candidacies of consecutive ranks, to avoid split votes.
	rankDelay = 15 * time.Millisecond
	// yieldDelay is how long a voter lets another candidate go first.
	yieldDelay = 60 * time.Millisecond
	// electionTimeout is the time that a first campaign gets.
	electionTimeout = 200 * time.Millisecond
	// startupDelay lets a restarted voter receive a working leader's heartbeat before it supports an election.
	startupDelay = 200 * time.Millisecond
	// preVoteLifetime bounds how old the evidence of a pre-vote majority can be.
	preVoteLifetime = 250 * time.Millisecond
	// maxCandidateDiskDelay keeps a voter with a stalled disk from starting a term that it cannot finish.
	maxCandidateDiskDelay = 250 * time.Millisecond
	// blockedCandidacyDelay gives the other voters several campaigns before one whose paths are blocked starts its own.
	blockedCandidacyDelay = 2 * time.Second
	// unfitCandidacyDelay, from the last contact with a leader, gives them several campaigns before an unfit voter starts its own.
	unfitCandidacyDelay = PauseTimeout + 2*time.Second
)

// electionBackoff gives more time to a campaign after consecutive failures.
var electionBackoff = backoff.Policy{Min: electionTimeout, Max: 16 * electionTimeout}

// Leadership transfers.
const (
	// TransferTimeout bounds how long proposals pause for a transfer that does not complete.
	TransferTimeout = 500 * time.Millisecond
	// successorTimeout is how long the other voters wait for the campaign of a named successor. The resignation must
	// reach it, its vote must become durable, and its request must return, possibly from another region.
	successorTimeout = maxCandidateDiskDelay + 150*time.Millisecond
	// maxSlowDrainDuration is how long a slow leader waits for its batches to commit. Behind a
	// saturated link they can need seconds.
	maxSlowDrainDuration = 250 * time.Millisecond
	// maxLeaderDiskDelay is how long a leader commits on the other disks before it transfers.
	maxLeaderDiskDelay = 3 * time.Second
	// maxLeaderUnfitDuration is how long a leader waits for its own repair before it transfers. It
	// orders no append while it rebuilds its request ID index, which reads the whole log.
	maxLeaderUnfitDuration = 3 * time.Second
	// transferRetryDelay separates the transfers that a leader starts by itself.
	transferRetryDelay = 5 * time.Second
)

// Replication.
const (
	// recentReplyAge is the silence after which a voter is not relied on for scheduling decisions.
	recentReplyAge = 4 * HeartbeatInterval
	// A load is sustained if it has lasted for loadPeriodCount times Limits.ResendDuration.
	loadPeriodCount = 4
	// A lagging voter rejoins replication within Limits.ResendBytes/rejoinDivisor of the commit index.
	rejoinDivisor = 32
	// maxRejoinDelay bounds the wait for that, because a slow pull may never come so close.
	maxRejoinDelay = 2 * time.Second
)

// A congested leader.
const (
	// A congestion ends after a loadPeriod with less than lowLoadRatio of the rate that filled the link.
	loadPeriod   = 5 * time.Second
	lowLoadRatio = 0.6
	// maxCongestionDuration ends a congestion whose cause was not the load. A true one is reported again.
	maxCongestionDuration = 5 * time.Minute
	// congestionRetention outlasts a failover, so that a new leader continues the congestion of the previous one.
	congestionRetention = 2 * time.Second
	// sampleCount samples span 100 ms.
	sampleCount = 5
	// forwarderCount lets commits continue while one forwarder fails: the leader, the other forwarder
	// and its receiver are a majority of five.
	forwarderCount = 2
	// A voter is behind if it lacks a batch that another had accepted behindSampleAge heartbeats ago.
	behindSampleAge = 2
	// replacementInterval separates the replacements of forwarders that are only behind. Each resends what is in flight.
	replacementInterval = time.Second
	// A route that has delivered nothing for maxStalledHeartbeatCount heartbeats is avoided for routeRetryDelay.
	// The count outlasts one retransmission timeout of TCP.
	maxStalledHeartbeatCount = 12
	routeRetryDelay          = 5 * time.Second
)

// Recovery.
const (
	// fenceTimeout is multiplied by the attempt count, so that slow disks cannot starve recovery.
	fenceTimeout = 500 * time.Millisecond
	// maxFenceTimeoutFactor bounds the growth of fenceTimeout over repeated attempts.
	maxFenceTimeoutFactor = 20
)

// Assignments.
const (
	// invitationInterval is how often the leader repeats an invitation, and so learns the progress of a copy.
	invitationInterval = 100 * time.Millisecond
	// A learner has caught up once a round of copying took at most maxLastCopyDuration, or after maxCopyRoundCount rounds.
	maxLastCopyDuration = 2 * time.Second
	maxCopyRoundCount   = 5
)
