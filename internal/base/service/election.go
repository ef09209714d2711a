package service

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// ElectionReporter explains elections. It needs no quorum.
type ElectionReporter interface {
	// ListElectionEvents returns this member's own history, which is empty unless it is a voter.
	// It never blocks.
	ListElectionEvents() []ElectionEvent
	// ListElections merges the histories of the voters that answer within a fixed timeout.
	ListElections() ElectionReport
}

// ElectionReport is the body of GET /v1/elections.
type ElectionReport = struct {
	// Elections are ordered oldest first.
	Elections []Election `json:"elections"`
	// UnreachableVoters are those whose histories are missing.
	UnreachableVoters []string `json:"unreachable_voters"`
}

// ElectionOutcome is how an Election ended.
type ElectionOutcome string

// The outcomes.
const (
	// OutcomeElected means that a voter won a new term.
	OutcomeElected ElectionOutcome = "elected"
	// OutcomeTransferred means that a voter won a new term after the leader had handed over its leadership.
	OutcomeTransferred ElectionOutcome = "transferred"
	// OutcomeDeclined means that the leader was suspected and kept its term.
	OutcomeDeclined ElectionOutcome = "declined"
	// OutcomeTolerated means that the leader was silent for too short a time to be suspected.
	OutcomeTolerated ElectionOutcome = "tolerated"
	// OutcomeUnresolved means that no voter that answered has seen a result.
	OutcomeUnresolved ElectionOutcome = "unresolved"
)

// Election is one episode in which leadership changed, or could have.
type Election = struct {
	// Time is that of the first event.
	Time    time.Time       `json:"time"`
	Outcome ElectionOutcome `json:"outcome"`
	// Term and Leader describe the leadership before the episode, as far as it is known.
	Term   event.Term `json:"term"`
	Leader string     `json:"leader,omitempty"`
	// NewTerm and Winner are set if leadership changed.
	NewTerm event.Term `json:"new_term,omitempty"`
	Winner  string     `json:"winner,omitempty"`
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
	Time  time.Time  `json:"time"`
	Voter string     `json:"voter"`
	Term  event.Term `json:"term"`
	Kind  string     `json:"kind"`
	// Peer is the leader, candidate or successor concerned.
	Peer     string          `json:"peer,omitempty"`
	Evidence *LeaderEvidence `json:"evidence,omitempty"`
	// SlowLeader is why Voter started a transfer to Peer, in an event of the kind "leader_slow".
	SlowLeader *SlowVoter `json:"slow_leader,omitempty"`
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
