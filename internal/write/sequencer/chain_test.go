package sequencer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// prepareChain returns the calls of one pipelining sender.
func (h *harness) prepareChain(requestIDs ...string) (calls []*call) {
	after := ""
	for sequence, requestID := range requestIDs {
		prepared := h.prepareCall(newAppend(requestID, after, requestID), testTimeout)
		prepared.request.ChainPosition = chain.Position{ChainID: 1, Sequence: uint64(sequence)}
		calls, after = append(calls, prepared), requestID
	}
	return calls
}

func TestDuplicateInChainKeepsOrderForEveryArrivalOrder(t *testing.T) {
	for _, arrivalOrder := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		h := newHarness(t, GetDefaultLimits())
		calls := h.prepareChain("a", "old", "c")
		calls[0].request.AbsentBefore = 0
		for _, i := range arrivalOrder {
			if h.submitCall(calls[i]); slices.Contains(h.openLookups, "old") {
				h.finishLookup("old", h.searchLog("old", h.indexedOffset), nil)
			}
		}
		h.submitAppend("unrelated", "")
		h.commitAll()
		h.requireLog("unrelated")
		h.finishLookups()
		h.requireUnanswered(calls...)
		h.commitAll()
		h.requireLog("unrelated", "a", "c")
		h.requireReceipt(calls[1], 0, true)
	}
}

func TestSuccessorsOfRefusedAppendAreRefusedAtOnceUntilItIsResent(t *testing.T) {
	for expected, modify := range map[error]func(*Request){
		problem.Overloaded:        func(request *Request) { request.Deadline = 0 },
		problem.RequestIDConflict: func(request *Request) { request.Append = newAppend("old", "", "other") },
	} {
		h := newHarness(t, GetDefaultLimits())
		calls := h.prepareChain("old", "b", "c")
		modify(&calls[0].request)
		for _, i := range []int{1, 0, 2} {
			h.submitCall(calls[i])
			h.finishLookups()
		}
		h.requireError(expected, calls[0])
		h.requireError(problem.PredecessorMissing, calls[1:]...)
		calls = h.prepareChain("old", "b", "c")
		for _, i := range []int{0, 2, 1} {
			h.submitCall(calls[i])
		}
		h.finishLookups()
		h.requireLog("b", "c")
	}
}

func TestDuplicateWithAnOrderedSuccessorIsNotRefused(t *testing.T) {
	for _, interrupt := range []func(*harness){
		func(h *harness) { h.advanceTime(testTimeout) },
		func(h *harness) {
			h.StepDown(0)
			h.drainOutputs()
		},
	} {
		h := newHarness(t, GetDefaultLimits())
		calls := h.prepareChain("a", "old", "c")
		for _, prepared := range calls {
			h.submitCall(prepared)
			h.finishLookups()
		}
		h.requireLog("a", "c")
		interrupt(h)
		h.requireError(problem.OutcomeUnknown, calls...)
	}
}

// The sender resends any unacknowledged append at any time, and copies are delayed across terms.
func TestRandomSchedulesKeepChainOrder(t *testing.T) {
	requestIDs := []string{"a", "old", "b", "c", "a", "d", "old", "b", "e"}
	expected := []string{"a", "b", "c", "d", "e"}
	rapid.Check(t, func(t *rapid.T) {
		r := &randomSchedule{harness: newHarness(t, drawLimits(t)), lookupResults: make(map[string]dedup.Result)}
		uniform := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "actionSeed"), 0))
		var settledCount uint64
		prepareCopy := func(sequence uint64) *call {
			prepared := r.prepareChain(requestIDs...)[sequence]
			prepared.request.ChainPosition.RaiseSettledCount(settledCount)
			receiver := prepared.request.Receiver.(*callbackReceiver)
			recordReply := receiver.callback
			receiver.callback = func(receipt event.Receipt, err error) {
				if recordReply(receipt, err); err == nil {
					settledCount = max(settledCount, sequence+1)
				}
			}
			return prepared
		}
		sendCopy := func(*rapid.T) {
			r.submitCall(prepareCopy(min(settledCount+uniform.Uint64N(4), uint64(len(requestIDs)-1))))
		}
		delayCopy := func(*rapid.T) { r.delayed = append(r.delayed, prepareCopy(uniform.Uint64N(uint64(len(requestIDs))))) }
		actions := []func(*rapid.T){delayCopy, r.submitDelayedCall, r.injectFault, r.changeTerm, func(*rapid.T) { r.commitAll() }}
		actions = append(actions, slices.Repeat([]func(*rapid.T){sendCopy, r.advanceLookup, r.advanceLookup, func(*rapid.T) { r.indexCommitted() }}, 8)...)
		for range 600 {
			actions[uniform.IntN(len(actions))](t)
			r.requireLog(expected[:r.getLogLogPosition().EndOffset-1]...)
		}
		r.advanceTime(testTimeout)
		r.delayed, r.submitted = nil, nil
		r.finishAllWork(t)
		for sequence := range uint64(len(requestIDs)) {
			r.submitCall(prepareCopy(sequence))
			r.finishAllWork(t)
		}
		if r.requireLog(expected...); r.pending.byteCount != 0 || r.heldBytes != 0 {
			t.Fatalf("an idle sequencer retains %d pending bytes and %d held bytes", r.pending.byteCount, r.heldBytes)
		}
	})
}

// hang-3105.
func TestChainWithAWaitingAttemptIsNeverEvicted(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.chains.RetainedCount = 4
	calls := h.prepareChain("a", "b")
	calls[0].request.Append.After = "later"
	h.submitCall(calls[0])
	h.finishLookups()
	for chainID := range uint64(5 * h.chains.RetainedCount) {
		h.RefuseSuccessors(chain.Position{ChainID: 2 + chainID})
	}
	h.submitCall(calls[1])
	h.submitAppend("later", "")
	h.finishLookups()
	h.commitAll()
	h.requireLog("later", "a", "b")
	if h.chains.Get(1).isInUse() {
		t.Error("the chain is in use without an attempt")
	}
}
