package client

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// ElectionReport is the result of [Client.ListElections].
type ElectionReport = struct {
	// Elections are ordered oldest first.
	Elections []Election `json:"elections"`
	// UnreachableVoters are those whose histories are missing.
	UnreachableVoters []string `json:"unreachable_voters"`
}

// ElectionOutcome is "elected", "transferred", "declined", "tolerated" or "unresolved".
type ElectionOutcome = service.ElectionOutcome

// Election is one episode in which leadership changed, or could have.
type Election = struct {
	// Time is that of the first event.
	Time    time.Time       `json:"time"`
	Outcome ElectionOutcome `json:"outcome"`
	// Term and Leader describe the leadership before the episode, as far as it is known.
	Term   Term   `json:"term"`
	Leader string `json:"leader,omitempty"`
	// NewTerm and Winner are set if leadership changed.
	NewTerm Term   `json:"new_term,omitempty"`
	Winner  string `json:"winner,omitempty"`
	// CommitGapMilliseconds is the winner's ElectionEvent.CommitGapMilliseconds, or else another voter's.
	// It is 0 if no voter that answered saw both commits.
	CommitGapMilliseconds float64 `json:"commit_gap_ms,omitempty"`
	// Explanation describes Events in English, one step a line.
	Explanation []string `json:"explanation"`
	// Events are ordered by time.
	Events []ElectionEvent `json:"events"`
}

// ElectionEvent is one observation or decision of one voter.
type ElectionEvent = struct {
	// Time is from the wall clock of Voter, and Term is its term at that time.
	Time  time.Time `json:"time"`
	Voter string    `json:"voter"`
	Term  Term      `json:"term"`
	Kind  string    `json:"kind"`
	// Peer is the leader, candidate or successor concerned.
	Peer     string          `json:"peer,omitempty"`
	Evidence *LeaderEvidence `json:"evidence,omitempty"`
	// SlowLeader is why Voter started a transfer to Peer, in an event of the kind "leader_slow".
	SlowLeader *service.SlowVoter `json:"slow_leader,omitempty"`
	// CommitGapMilliseconds is the time from the voter's last commit of an earlier term to its
	// first commit of Term. It includes any time in which the log was idle.
	CommitGapMilliseconds float64 `json:"commit_gap_ms,omitempty"`
}

// LeaderEvidence is what a voter observed of a silent leader.
type LeaderEvidence = struct {
	// Reason is empty unless the evidence sufficed for a suspicion.
	Reason              string  `json:"reason,omitempty"`
	Phi                 float64 `json:"phi"`
	SilenceMilliseconds int64   `json:"silence_ms"`
	// Kernel is what TCP showed of the leader's host.
	Kernel string `json:"kernel"`
	// IsTimeoutRaised is true if every silence had the whole pause timeout.
	IsTimeoutRaised bool `json:"allowance_raised"`
}
