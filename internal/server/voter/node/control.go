package node

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// ControlKind selects the meaning of a Control.
type ControlKind uint8

// The kinds of Control.
const (
	// ControlLead starts ordering appends in LogPosition.Term. LogPosition is the term's first batch; it is committed and ends the log.
	ControlLead ControlKind = iota
	// ControlCommit acknowledges the proposed batches through LogPosition.
	ControlCommit
	// ControlStepDown ends proposed, uncommitted appends as problem.OutcomeUnknown, and the others as problem.NotLeader.
	ControlStepDown
	// ControlAdmission sets Admission, which persists across terms. Batches that were built before it may still be proposed.
	ControlAdmission
)

// Control is a change of the replicated log that concerns Sequencing.
type Control struct {
	Kind        ControlKind
	LogPosition event.LogPosition
	Admission   sequencer.Admission
}

// appendControls converts the change between two consecutive summaries.
func appendControls(controls []Control, previous, current *raft.Summary) []Control {
	if admission := getAdmission(current); admission != getAdmission(previous) {
		controls = append(controls, Control{Kind: ControlAdmission, Admission: admission})
	}
	switch {
	case current.IsServing && !previous.IsServing:
		controls = append(controls, Control{Kind: ControlLead, LogPosition: current.Commit})
	case previous.IsServing && current.Commit != previous.Commit && current.Commit.Term == previous.Term:
		// A commit of a later term may have replaced the proposed batches.
		controls = append(controls, Control{Kind: ControlCommit, LogPosition: current.Commit})
	}
	if previous.IsServing && !current.IsServing {
		controls = append(controls, Control{Kind: ControlStepDown})
	}
	return controls
}

func getAdmission(summary *raft.Summary) sequencer.Admission {
	return sequencer.SelectAdmission(summary.IsStorageExhausted, summary.IsCommitStalled, summary.IsTransferring || summary.IsBacklogged)
}
