package service

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
)

// AssignRequest gives a voter slot to the process at Address. An empty Address, Name or Zone keeps the slot's.
type AssignRequest = struct {
	Slot int `json:"slot"`
	// IfGeneration is the slot's generation when the operator decided, so that a delayed request cannot undo a later one.
	IfGeneration uint32 `json:"if_generation"`
	Address      string `json:"address,omitempty"`
	Name         string `json:"name,omitempty"`
	Zone         string `json:"zone,omitempty"`
}

// AssignState is how far an AssignRequest has come.
type AssignState string

// The states.
const (
	// AssignWaiting means that the leader cannot proceed yet.
	AssignWaiting AssignState = "waiting"
	// AssignCopying means that the process copies the log, and does not own the slot yet.
	AssignCopying AssignState = "copying"
	// AssignRecovering means that the assignment is committed, and the process does not vote yet.
	AssignRecovering AssignState = "recovering"
	// AssignDone means that the process owns the slot and votes.
	AssignDone AssignState = "done"
)

// AssignProgress answers an AssignRequest.
type AssignProgress = struct {
	State AssignState `json:"state"`
	// Detail describes State to an operator.
	Detail string `json:"detail"`
	// Assignment is the slot's committed one.
	Assignment VoterAssignment `json:"assignment"`
	// CopiedBatchCount and CommittedBatchCount are set in AssignCopying.
	CopiedBatchCount    event.Index `json:"copied_batch_count,omitempty"`
	CommittedBatchCount event.Index `json:"committed_batch_count,omitempty"`
}

// VoterAssigner replaces, moves and renames voters. Members other than voters return problem.InvalidRequest.
type VoterAssigner interface {
	// AssignVoter does not wait for the copy. The caller repeats it until AssignDone, and an uncommitted assignment ends
	// 10 s after the last call. It returns problem.VersionConflict if the slot has another generation and another owner.
	AssignVoter(ctx context.Context, request AssignRequest) (AssignProgress, error)
}
