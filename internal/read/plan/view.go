package feedplan

import (
	"cmp"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// View is a member's knowledge of the committed log: the verified batches in memory, and
// what the leader has confirmed since this process started.
type View struct {
	tail
	// confirmed is the highest confirmed log position, and readyIndex the index of the first.
	confirmed    event.LogPosition
	readyIndex   event.Index
	hasConfirmed bool
	// contactTime is when the log position last advanced or was confirmed to be current.
	contactTime clock.Instant
	divergence  error
}

// NewView returns the View of a starting member whose log is known to be committed through committed.
func NewView(committed event.LogPosition, tailBytes int64) *View {
	return &View{tail: tail{base: committed, maxBytes: tailBytes}}
}

// Append adds committed batches, which may overlap what the View has. It stops with
// ErrHistoryMismatch at the first batch that is from another history or leaves a gap.
func (v *View) Append(now clock.Instant, batches []event.Batch) error {
	for _, batch := range batches {
		previousIndex := v.LogPosition().Index
		if err := v.appendBatch(batch); err != nil {
			return err
		}
		if batch.Index() > previousIndex {
			v.contactTime = now
			v.divergence = cmp.Or(v.divergence, CheckLogPositions(v.confirmed, batch.LogPosition()))
		}
	}
	return nil
}

// RecordConfirmedLogPosition records a log position that the leader confirmed in a round that this process began.
func (v *View) RecordConfirmedLogPosition(now clock.Instant, logPosition event.LogPosition) {
	if !v.hasConfirmed {
		v.hasConfirmed, v.readyIndex = true, logPosition.Index
	}
	if logPosition.Index > v.confirmed.Index {
		v.confirmed = logPosition
	}
	if logPosition.Index <= v.LogPosition().Index {
		v.contactTime = now
		v.divergence = cmp.Or(v.divergence, v.CheckLogPosition(logPosition))
	}
}

// GetConfirmedLogPosition returns the highest confirmed log position.
func (v *View) GetConfirmedLogPosition() event.LogPosition { return v.confirmed }

// SkipToConfirmed moves the log position to the confirmed one if that is ahead. The skipped batches must
// then be read from other members. Voters never skip.
func (v *View) SkipToConfirmed(now clock.Instant) {
	if v.confirmed.Index > v.LogPosition().Index {
		v.resetTo(v.confirmed)
		v.contactTime = now
	}
}

// ReleaseMemory drops the batches and keeps the log position.
func (v *View) ReleaseMemory() { v.resetTo(v.LogPosition()) }

// IsReady reports whether the member may answer reads. Before it has reached a log position confirmed
// after its start, it could show less than its previous process did.
func (v *View) IsReady() bool {
	return v.hasConfirmed && v.LogPosition().Index >= v.readyIndex && v.divergence == nil
}

// IsStalled reports whether the leader has confirmed batches that the member lacks, and the member
// has neither received a batch nor been current for StallTimeout.
func (v *View) IsStalled(now clock.Instant) bool {
	return v.confirmed.Index > v.LogPosition().Index && now.Sub(v.contactTime) >= StallTimeout
}

// CheckDivergence returns ErrHistoryMismatch once the member's history has contradicted a confirmed log position.
// The first wrong batch is unknown, so the error is permanent and nothing may be served.
func (v *View) CheckDivergence() error { return v.divergence }

// GetIsolationDeadline returns when a reader that has waited since startTime must be told that
// the member lags, unless the log position advances or is confirmed first. A partition may begin as late as
// ConfirmInterval after the last contact.
func (v *View) GetIsolationDeadline(startTime clock.Instant) clock.Instant {
	return max(startTime, v.contactTime.Add(ConfirmInterval)).Add(IsolationTimeout)
}

// Read is the state of one read request.
type Read struct {
	Start        Position
	MinEndOffset event.Offset
	IsLeaderRead bool
	// MayWait is true until the request's wait for a first event has elapsed.
	MayWait bool
	// Confirmed is the log position from a confirmation that began after the request did, or nil.
	Confirmed *event.LogPosition
}

// EndWait records that the wait has elapsed. An empty page then needs a new confirmation,
// because the member may have been partitioned during the wait.
func (r *Read) EndWait() { r.MayWait, r.Confirmed = false, nil }

// ReadStep is what a read must do next.
type ReadStep uint8

// The steps. After StepConfirm, StepAwaitLogPosition and StepAwaitEvent, call DecideRead again.
const (
	// StepServe answers with events from Start, up to the View's log position at most.
	StepServe ReadStep = iota
	// StepAnswerEmpty answers that the log does not reach Start.
	StepAnswerEmpty
	// StepConfirm obtains a log position from the leader, for View.RecordConfirmedLogPosition and Read.Confirmed.
	StepConfirm
	// StepAwaitLogPosition waits for the log position to advance; the read fails if it does not.
	StepAwaitLogPosition
	// StepAwaitEvent waits for the log position to advance, or for the time to call Read.EndWait.
	StepAwaitEvent
	// StepFail answers with the error of View.CheckDivergence.
	StepFail
)

// DecideRead applies the rules that keep P2 and P5.
func (v *View) DecideRead(read Read) ReadStep {
	logPosition := v.LogPosition()
	isBehind := !v.IsReady() || logPosition.EndOffset < read.MinEndOffset
	switch {
	case v.divergence != nil:
		return StepFail
	case read.Confirmed == nil && (read.IsLeaderRead || !v.hasConfirmed):
		return StepConfirm
	case isBehind || read.Confirmed != nil && logPosition.Index < read.Confirmed.Index:
		return StepAwaitLogPosition
	case read.Start.IsReachedBy(logPosition):
		return StepServe
	case read.MayWait:
		return StepAwaitEvent
	case read.Confirmed == nil:
		return StepConfirm
	default:
		return StepAnswerEmpty
	}
}
