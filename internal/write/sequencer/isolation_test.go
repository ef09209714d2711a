package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func listRequestIDs(prefix string, count int) (requestIDs []string) {
	for i := range count {
		requestIDs = append(requestIDs, fmt.Sprint(prefix, i))
	}
	return requestIDs
}

// submitUnprobedChain submits a chain whose every request ID needs a lookup.
func (h *harness) submitUnprobedChain(chainID uint64, requestIDs ...string) []*call {
	calls := h.prepareChain(requestIDs...)
	for _, prepared := range calls {
		prepared.request.ChainPosition.ChainID, prepared.request.AbsentBefore = chainID, 0
		h.submitCall(prepared)
	}
	return calls
}

func TestSenderThatFillsHeldBytesIsEvictedForOthers(t *testing.T) {
	limits := GetDefaultLimits()
	limits.MaxHeldBytes = 100_000
	h := newHarness(t, limits)
	var dangling []*call
	for _, requestID := range listRequestIDs("dangling", 9) {
		dangling = append(dangling, h.submitCall(h.prepareCall(newAppend(requestID, "missing", strings.Repeat("x", 10_500)), testTimeout)))
	}
	h.finishLookups()
	h.advanceTime(time.Second)
	requestIDs := listRequestIDs("chained", 100)
	calls := h.prepareChain(requestIDs...)
	for _, prepared := range slices.Backward(calls) {
		if h.submitCall(prepared); h.heldBytes > limits.MaxHeldBytes {
			t.Fatalf("%d bytes are held, expected at most %d", h.heldBytes, limits.MaxHeldBytes)
		}
	}
	h.finishLookups()
	h.commitAll()
	h.requireLog(requestIDs...)
	h.requireError(problem.PredecessorMissing, dangling[len(dangling)-1])
	h.requireUnanswered(dangling[0])
}

func TestEvictionKeepsTheStartOfAChain(t *testing.T) {
	limits := GetDefaultLimits()
	sample := newAppend("chained1", "chained0", "chained1")
	limits.MaxHeldBytes = 8 * GetQueuedBytes(&sample) // An eviction leaves 6 appends.
	h := newHarness(t, limits)
	requestIDs := listRequestIDs("chained", 20)
	calls := h.prepareChain(requestIDs...)
	for _, prepared := range append(calls[1:], calls[0]) {
		h.submitCall(prepared)
	}
	h.finishLookups()
	h.commitAll()
	h.requireLog(requestIDs[:7]...)
	h.requireError(problem.Overloaded, calls[7])
}

func TestDeferredLookupsShareNoLimitWithOtherAppends(t *testing.T) {
	limits := GetDefaultLimits()
	limits.MaxInflightLookups, limits.MaxPendingBytes = 1, 3*attemptOverheadBytes
	h := newHarness(t, limits)
	var deferred []*call
	for i, requestID := range listRequestIDs("archived", 10) {
		deferred = append(deferred, h.submitUnprobedChain(uint64(i+1), requestID)...)
		h.DeferLookup(requestID)
	}
	h.submitUnprobedChain(100, "new")
	h.finishLookup("new", h.searchLog("new", h.indexedOffset), nil)
	h.requireLog("new")
	h.requireUnanswered(deferred...)
}

func TestBacklogOfLookupsDelaysOnlyItsOwnChain(t *testing.T) {
	limits := GetDefaultLimits()
	limits.MaxInflightLookups = 1
	h := newHarness(t, limits)
	h.submitUnprobedChain(1, listRequestIDs("backlog", 100)...)
	h.submitUnprobedChain(2, "chained")
	h.submitUnprobedChain(0, "unchained")
	var completed []string
	for range 5 {
		requestID := h.openLookups[0]
		h.finishLookup(requestID, h.searchLog(requestID, h.indexedOffset), nil)
		completed = append(completed, requestID)
	}
	if !slices.Contains(completed, "chained") || !slices.Contains(completed, "unchained") {
		t.Fatalf("the first lookups were %v, expected those of the other senders among them", completed)
	}
}
