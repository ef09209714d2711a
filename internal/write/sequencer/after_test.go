package sequencer

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestPipelinedChainNeedsNoCommitOrLookup(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.submitAppend("x", "")
	h.submitAppend("y", "x")
	h.requireLog("x", "y")
	h.commitAll()
	h.indexCommitted()
	h.submitAppend("z", "y")
	h.requireLog("x", "y", "z")
}

func TestReversedChainIsOrderedInOneBatch(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.submitAppend("z", "y")
	h.submitAppend("y", "x")
	h.submitAppend("x", "old")
	h.requireLog()
	h.finishLookups()
	h.requireLog("x", "y", "z")
	if batchCount := h.getLogLogPosition().Index - h.committed.Index; batchCount != 1 {
		t.Fatalf("the chain took %d batches, expected 1", batchCount)
	}
}

// x and y (after x) are in a slow relay, and y's direct resend arrives first. Refusing it would
// report "never stored" for an append that the relay then commits.
func TestResendThatOvertakesPredecessorIsHeld(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	direct := h.submitAppend("y", "x")
	h.finishLookups()
	h.advanceTime(4 * time.Second)
	h.requireUnanswered(direct)
	h.submitAppend("x", "")
	relayed := h.submitAppend("y", "x")
	h.commitAll()
	h.requireReceipt(direct, 2, false)
	h.requireReceipt(relayed, 2, true)
	h.requireLog("x", "y")
}

func TestMissingPredecessorIsRefusedBeforeDeadlineAndNeverOrdered(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	first, second := h.submitAppend("y", "x"), h.submitAppend("z", "y")
	h.finishLookups()
	h.advanceTime(testTimeout - maxOrderMargin)
	h.requireError(problem.PredecessorMissing, first, second)
	h.submitAppend("x", "")
	h.requireLog("x")
}

func TestRefusalIsUnknownWhileAnotherCopyIsHeld(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	expiring := h.submitCall(h.prepareCall(newAppend("y", "x", "y"), time.Second))
	h.submitAppend("y", "x")
	h.finishLookups()
	h.advanceTime(time.Second)
	h.requireError(problem.OutcomeUnknown, expiring)
	h.submitAppend("x", "")
	h.requireLog("x", "y")
}

func TestSuccessorOfExpiredQueuedAppendIsNotOrdered(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.changeAdmission(AdmissionPaused)
	predecessor := h.submitCall(h.prepareCall(newAppend("x", "", "x"), time.Second))
	h.submitAppend("y", "x")
	h.advanceTime(time.Second)
	h.requireError(problem.Overloaded, predecessor)
	h.changeAdmission(AdmissionOpen)
	h.requireLog()
	h.submitAppend("x", "")
	h.requireLog("x", "y")
}

func TestHeldAppendsAreBoundedAndDelayNoOthers(t *testing.T) {
	limits := GetDefaultLimits()
	limits.MaxHeldBytes = 1
	h := newHarness(t, limits)
	held := h.submitAppend("y", "x")
	h.finishLookups()
	h.requireError(problem.PredecessorMissing, h.submitAppend("sibling", "x"))
	h.requireError(problem.Overloaded, h.submitAppend("z", "y"))
	h.submitAppend("independent", "")
	h.requireUnanswered(held)
	h.requireLog("independent")
}

func TestDuplicateIgnoresAfter(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	duplicate := h.submitAppend("old", "missing")
	h.finishLookups()
	h.requireReceipt(duplicate, 0, true)
}

func TestUnreadableHitOrdersNoSuccessorOfAPendingAppend(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	colliding := h.prepareCall(newAppend("x", "", "x"), testTimeout)
	colliding.request.AbsentBefore = 0
	h.submitCall(colliding)
	successor := h.submitAppend("y", "x")
	h.DeferLookup("x")
	h.ReportUnreadableHit("x")
	h.drainOutputs()
	h.requireUnanswered(colliding, successor)
	h.requireLog()
	h.finishLookups()
	h.requireLog("x", "y")
}

func TestFirstAppendOfAChainNeedsItsPredecessor(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	first := h.prepareChain("y")[0]
	first.request.Append = newAppend("y", "x", "y")
	h.submitCall(first)
	h.finishLookups()
	h.advanceTime(testTimeout - maxOrderMargin)
	h.requireError(problem.PredecessorMissing, first)
	h.requireLog()
}
