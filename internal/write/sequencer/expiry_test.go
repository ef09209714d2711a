package sequencer

import (
	"errors"
	"iter"
	"maps"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

func TestLateAppendIsOrderedOnlyIfItsCommitCanBeInTime(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	submitLate := func(requestID string, remaining time.Duration) *call {
		request := newAppend(requestID, "", requestID)
		request.Timeout = testTimeout
		return h.submitCall(h.prepareCall(request, remaining))
	}
	if idle := submitLate("idle", 20*time.Millisecond); idle.isAnswered {
		t.Fatalf("without an uncommitted batch, the append got %v", idle.err)
	}
	h.now = h.now.Add(100 * time.Millisecond)
	if late := submitLate("late", 90*time.Millisecond); !errors.Is(late.err, problem.Overloaded) {
		t.Errorf("with less time than the uncommitted batch has waited, the append got %v, expected a refusal", late.err)
	}
	if timely := submitLate("timely", 200*time.Millisecond); timely.isAnswered {
		t.Errorf("with more time, the append got %v", timely.err)
	}
}

func TestOnlyCommittedAppendsAreRecorded(t *testing.T) {
	h, recorded := newHarness(t, GetDefaultLimits()), map[string]dedup.Original{}
	h.RecordCommitted = func(originals iter.Seq2[string, dedup.Original]) { maps.Insert(recorded, originals) }
	h.submitAppend("committed", "")
	logPosition := h.getLogLogPosition()
	h.submitAppend("uncommitted", "")
	h.Commit(h.now, logPosition)
	h.StepDown(0)
	if expected := h.searchLog("committed", logPosition.EndOffset).Original; len(recorded) != 1 || recorded["committed"] != expected {
		t.Errorf("recorded %+v, expected only %+v", recorded, expected)
	}
}

func TestDistantVotersLeaveTimeToConfirmAMissingPredecessor(t *testing.T) {
	for roundTrip, margin := range map[time.Duration]time.Duration{
		time.Millisecond: maxOrderMargin, 300 * time.Millisecond: 600 * time.Millisecond, 2 * time.Second: testTimeout / 2,
	} {
		h := newHarness(t, GetDefaultLimits())
		h.submitAppend("first", "")
		h.advanceTime(roundTrip)
		h.commitAll()
		held := h.submitAppend("payment", "order")
		h.finishLookups()
		h.advanceTime(testTimeout - margin - time.Millisecond)
		h.requireUnanswered(held)
		h.advanceTime(time.Millisecond)
		h.requireError(problem.PredecessorMissing, held)
		if timeout := h.GetConfirmationTimeout(); timeout <= roundTrip {
			t.Errorf("the confirmation timeout is %v, expected more than the round trip of %v", timeout, roundTrip)
		}
	}
}
