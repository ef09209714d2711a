package feedplan

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/phi"
)

// FetchWait is the silence of the sources that one fetch request has gone to.
type FetchWait struct {
	Priority Priority
	Silence  time.Duration
	// HasAnswered is true once a frame has arrived.
	HasAnswered bool
}

// IsUnreachable reports whether a source whose attempt ended after this wait seems to have no path to this member.
func (w FetchWait) IsUnreachable() bool { return !w.HasAnswered && w.Silence >= unreachableSilence }

// Hedger decides when a fetch request also goes to the next source. Its models are fitted to the
// exchanges that succeeded at any source, so a source is late in comparison with the others.
type Hedger struct {
	// answerModel has the time to an exchange's first frame, and gapModel the longest between two frames.
	answerModel, gapModel phi.Model
	budget                phi.HedgeBudget
}

// NewHedger returns a Hedger without samples.
func NewHedger() Hedger {
	return Hedger{answerModel: phi.NewModel(answerBounds), gapModel: phi.NewModel(gapBounds)}
}

// RecordRequest adds one request's share to the budget.
func (h *Hedger) RecordRequest() { h.budget.RecordRequest() }

// ObserveExchange records the waits of an exchange that returned batches.
func (h *Hedger) ObserveExchange(answerTime, longestGap time.Duration) {
	h.answerModel.Observe(answerTime)
	h.gapModel.Observe(longestGap)
}

// getModel gives a catch-up no short timeout, because its first frames queue behind its own replies.
func (h *Hedger) getModel(wait FetchWait) *phi.Model {
	if wait.HasAnswered || wait.Priority == PriorityCatchUp || wait.Priority == PriorityStarved {
		return &h.gapModel
	}
	return &h.answerModel
}

// IsLate reports whether a source that lost to another after wait counts as failed.
func (h *Hedger) IsLate(wait FetchWait) bool { return wait.Silence >= h.getModel(wait).GetTimeout() }

// DecideHedge returns 0 if the next source must be asked now, and otherwise when to decide again.
// Leaving a source that has failed, or is silent for failedSilence, needs no budget.
func (h *Hedger) DecideHedge(wait FetchWait, hasSourceFailed, isNextLeader bool) time.Duration {
	model := h.getModel(wait)
	switch {
	case isNextLeader:
		return max(0, gapBounds.MaxTimeout-wait.Silence)
	case hasSourceFailed:
		return max(0, failedHedgeDelay-wait.Silence)
	case wait.Silence >= failedSilence || h.budget.TryHedge(model, wait.Silence):
		return 0
	case wait.Silence < model.GetTimeout():
		return model.GetTimeout() - wait.Silence
	default:
		return failedHedgeDelay
	}
}
