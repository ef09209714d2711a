package sequencer

import (
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

func TestSummaryMatchOrdersOnlyTheSuccessorOfAnAcknowledgedAppend(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.submitAppend("unchained", "x")
	for requestID, position := range map[string]chain.Position{"first": {ChainID: 1}, "settled": {ChainID: 2, Sequence: 1, SettledCount: 1}} {
		successor := h.prepareCall(newAppend(requestID, "x", requestID), testTimeout)
		successor.request.ChainPosition = position
		h.submitCall(successor)
	}
	h.DeferLookup("x")
	h.drainOutputs()
	h.requireLog()
	h.ReportSummaryMatch("x")
	h.CompleteLookup("x", dedup.Result{}, errors.New("the archive is down"))
	h.drainOutputs()
	h.requireLog("settled")
}
