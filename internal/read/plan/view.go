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
	// confirmed is the highest confirmed tip, and readyIndex the index of the first.
	confirmed    event.Tip
	readyIndex   event.Index
	hasConfirmed bool
	// contactTime is when the tip last advanced or was confirmed to be current.
	contactTime clock.Instant
	divergence  error
}

// NewView returns the View of a starting member whose log is known to be committed through committed.
func NewView(committed event.Tip, tailBytes int64) *View {
	return &View{tail: tail{base: committed, maxBytes: tailBytes}}
}

// Append adds committed batches, which may overlap what the View has. It stops with
// ErrHistoryMismatch at the first batch that is from another history or leaves a gap.
func (v *View) Append(now clock.Instant, batches []event.Batch) error {
	for _, batch := range batches {
		previousIndex := v.Tip().Index
		if err := v.appendBatch(batch); err != nil {
			return err
		}
		if batch.Index() > previousIndex {
			v.contactTime = now
			v.divergence = cmp.Or(v.divergence, CheckTips(v.confirmed, batch.Tip()))
		}
	}
	return nil
}

// RecordConfirmedTip records a tip that the leader confirmed in a round that this process began.
func (v *View) RecordConfirmedTip(now clock.Instant, tip event.Tip) {
	if !v.hasConfirmed {
		v.hasConfirmed, v.readyIndex = true, tip.Index
	}
	if tip.Index > v.confirmed.Index {
		v.confirmed = tip
	}
	if tip.Index <= v.Tip().Index {
		v.contactTime = now
		v.divergence = cmp.Or(v.divergence, v.CheckTip(tip))
	}
}

// GetConfirmedTip returns the highest confirmed tip.
func (v *View) GetConfirmedTip() event.Tip { return v.confirmed }

// SkipToConfirmed moves the tip to the confirmed one if that is ahead. The skipped batches must
// then be read from other members. Voters never skip.
func (v *View) SkipToConfirmed(now clock.Instant) {
	if v.confirmed.Index > v.Tip().Index {
		v.resetTo(v.confirmed)
		v.contactTime = now
	}
}

// ReleaseMemory drops the batches and keeps the tip.
func (v *View) ReleaseMemory() { v.resetTo(v.Tip()) }

// IsReady reports whether the member may answer reads. Before it has reached a tip confirmed
// after its start, it could show less than its previous process did.
func (v *View) IsReady() bool {
	return v.hasConfirmed && v.Tip().Index >= v.readyIndex && v.divergence == nil
}

// IsStalled reports whether the leader has confirmed batches that the member lacks, and the member
// has neither received a batch nor been current for StallTimeout.
func (v *View) IsStalled(now clock.Instant) bool {
	return v.confirmed.Index > v.Tip().Index && now.Sub(v.contactTime) >= StallTimeout
}

// CheckDivergence returns ErrHistoryMismatch once the member's history has contradicted a confirmed tip.
// The first wrong batch is unknown, so the error is permanent and nothing may be served.
func (v *View) CheckDivergence() error { return v.divergence }

// GetIsolationDeadline returns when a reader that has waited since startTime must be told that
// the member lags, unless the tip advances or is confirmed first. A partition may begin as late as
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
	// Confirmed is the tip from a confirmation that began after the request did, or nil.
	Confirmed *event.Tip
}

// EndWait records that the wait has elapsed. An empty page then needs a new confirmation,
// because the member may have been partitioned during the wait.
func (r *Read) EndWait() { r.MayWait, r.Confirmed = false, nil }

// ReadStep is what a read must do next.
type ReadStep uint8

// The steps. After StepConfirm, StepAwaitTip and StepAwaitEvent, call DecideRead again.
const (
	// StepServe answers with events from Start, up to the View's tip at most.
	StepServe ReadStep = iota
	// StepAnswerEmpty answers that the log does not reach Start.
	StepAnswerEmpty
	// StepConfirm obtains a tip from the leader, for View.RecordConfirmedTip and Read.Confirmed.
	StepConfirm
	// StepAwaitTip waits for the tip to advance; the read fails if it does not.
	StepAwaitTip
	// StepAwaitEvent waits for the tip to advance, or for the time to call Read.EndWait.
	StepAwaitEvent
	// StepFail answers with the error of View.CheckDivergence.
	StepFail
)

// DecideRead applies the rules that keep P2 and P5.
func (v *View) DecideRead(read Read) ReadStep {
	tip := v.Tip()
	isBehind := !v.IsReady() || tip.EndOffset < read.MinEndOffset
	switch {
	case v.divergence != nil:
		return StepFail
	case read.Confirmed == nil && (read.IsLeaderRead || !v.hasConfirmed):
		return StepConfirm
	case isBehind || read.Confirmed != nil && tip.Index < read.Confirmed.Index:
		return StepAwaitTip
	case read.Start.IsReachedBy(tip):
		return StepServe
	case read.MayWait:
		return StepAwaitEvent
	case read.Confirmed == nil:
		return StepConfirm
	default:
		return StepAnswerEmpty
	}
}
