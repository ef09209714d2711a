package sequencer

import (
	"syscall"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

func getUncachedLimits() Limits {
	limits := GetDefaultLimits()
	limits.CachedIDs, limits.MaxBacklogIDs = 0, 0
	return limits
}

func TestDuplicateAndConflictWaitForOriginalToCommit(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	original, duplicate := h.submitAppend("x", ""), h.submitAppend("x", "")
	otherContent := h.submitCall(h.prepareCall(newAppend("x", "", "other"), testTimeout))
	sameHash := newAppend("x", "", "x")
	sameHash.EventCount++
	otherCount := h.submitCall(h.prepareCall(sameHash, testTimeout))
	h.requireUnanswered(original, duplicate, otherContent, otherCount)
	h.commitAll()
	h.requireReceipt(original, 1, false)
	h.requireReceipt(duplicate, 1, true)
	h.requireError(problem.RequestIDConflict, otherContent, otherCount)
	h.requireLog("x")
}

func TestSlowLookupDelaysOnlyItsOwnRequestID(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	duplicate, other := h.submitAppend("old", ""), h.submitAppend("x", "")
	h.commitAll()
	h.requireReceipt(other, 1, false)
	h.requireUnanswered(duplicate)
	h.finishLookups()
	h.requireReceipt(duplicate, 0, true)
}

func TestProbeFromBeforeEvictionIsRepeated(t *testing.T) {
	h := newHarness(t, getUncachedLimits())
	delayed := h.prepareCall(newAppend("x", "", "x"), testTimeout)
	h.submitAppend("x", "")
	h.commitAll()
	h.indexCommitted()
	h.submitCall(delayed)
	h.finishLookups()
	h.requireReceipt(delayed, 1, true)
	h.requireLog("x")
}

func TestNothingIsOrderedUntilIndexCoversLog(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.indexedOffset = 0
	duplicate := h.submitAppend("old", "")
	h.submitAppend("x", "")
	h.finishLookups()
	h.requireLog()
	h.indexCommitted()
	h.finishLookup("old", dedup.Result{}, nil) // The index was emptied during this lookup.
	h.requireLog()
	h.finishLookups()
	h.requireReceipt(duplicate, 0, true)
	h.requireLog("x")
}

func TestStalledIndexStopsBatchesAtLimit(t *testing.T) {
	limits := getUncachedLimits()
	limits.MaxUnindexedIDs = 2
	h := newHarness(t, limits)
	for _, requestID := range []string{"x", "y", "z"} {
		h.submitAppend(requestID, "")
		h.commitAll()
	}
	h.requireLog("x", "y")
	h.requireReceipt(h.submitAppend("x", ""), 1, true)
	h.indexCommitted()
	h.requireLog("x", "y", "z")
}

func TestFailedLookupRefusesAndCanBeRetried(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	duplicate, successor := h.submitAppend("old", ""), h.submitAppend("x", "old")
	h.finishLookup("old", dedup.Result{}, syscall.EIO)
	h.requireError(problem.Overloaded, duplicate, successor)
	retry := h.submitAppend("old", "")
	h.finishLookups()
	h.requireReceipt(retry, 0, true)
	h.requireLog()
}

func TestStepDownSeparatesUnknownFromNotLeader(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	original, duplicate := h.submitAppend("x", ""), h.submitAppend("x", "")
	conflict := h.submitCall(h.prepareCall(newAppend("x", "", "other"), testTimeout))
	unresolved, held := h.submitAppend("old", ""), h.submitAppend("y", "missing")
	rejected := h.prepareCall(newAppend("z", "", "z"), testTimeout)
	h.Submit(h.now, []Request{rejected.request})
	h.NextBatch(h.now, 0)
	h.StepDown(1)
	late := h.submitAppend("late", "")
	h.finishLookups()
	h.requireError(problem.OutcomeUnknown, original, duplicate, conflict)
	h.requireError(problem.NotLeader, unresolved, held, rejected, late)
	h.requireLog("x")
}

func TestUncommittedAppendIsUnknownAtDeadline(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	original, duplicate := h.submitAppend("x", ""), h.submitAppend("x", "")
	h.advanceTime(testTimeout - time.Millisecond)
	h.requireUnanswered(original, duplicate)
	h.advanceTime(time.Millisecond)
	h.requireError(problem.OutcomeUnknown, original, duplicate)
	retry := h.submitAppend("x", "")
	h.commitAll()
	h.requireReceipt(retry, 1, true)
}

// hang-3025.
func TestTrimmedAppendOfThisTermCausesNoConflict(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.submitAppend("trimmed", "")
	h.submitAppend("kept", "")
	h.commitAll()
	h.GetConditionView = func() *logstate.ConditionView {
		return &logstate.ConditionView{AppliedIndex: h.commitIndex, StartOffset: 2}
	}
	submitOtherContent := func(requestID, data string) *call {
		return h.submitCall(h.prepareCall(newAppend(requestID, "", data), testTimeout))
	}
	h.requireError(problem.RequestIDConflict, submitOtherContent("kept", "second"))
	stored := submitOtherContent("trimmed", "second")
	h.commitAll()
	h.requireReceipt(stored, 3, false)
	h.requireReceipt(submitOtherContent("trimmed", "second"), 3, true)
	h.requireError(problem.RequestIDConflict, submitOtherContent("trimmed", "third"))
}
