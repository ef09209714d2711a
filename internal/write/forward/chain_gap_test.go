package forward

import (
	"strconv"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// submitChainAppend submits an append that fills the default client window, with its sequence as the request ID.
func (h *harness) submitChainAppend(sequence, settledCount uint64, timeout time.Duration) {
	entry := makeEntry(strconv.FormatUint(sequence, 10), 0, 2<<20)
	entry.ChainPosition = chain.Position{ChainID: 1, Sequence: sequence, SettledCount: settledCount}
	h.submitEntry(entry, timeout)
}

// newChainGapHarness has stored append 0, and refused append 1 and its successor without sending them.
func newChainGapHarness(t *testing.T) *harness {
	h := newConnectedHarness(t)
	h.submitChainAppend(0, 0, time.Second)
	h.submitChainAppend(1, 0, 10*time.Millisecond)
	h.submitChainAppend(2, 0, time.Second)
	h.advanceTime(10 * time.Millisecond)
	h.requireResult("1", problem.Overloaded)
	h.answerCopy(h.requireSends("a", "0")[0], "")
	h.requireSends("a")
	h.requireResult("2", problem.Overloaded)
	return h
}

func TestSuccessorsOfAnUnsentAppendAreRefusedUntilItIsResent(t *testing.T) {
	h := newChainGapHarness(t)
	h.submitChainAppend(3, 1, time.Second)
	h.requireResult("3", problem.Overloaded)
	h.submitChainAppend(1, 1, time.Second)
	h.submitChainAppend(2, 1, time.Second)
	h.answerCopy(h.requireSends("a", "1")[0], "")
	h.requireSends("a", "2")
}

func TestChainContinuesAfterAnotherMemberHasFilledItsGap(t *testing.T) {
	h := newChainGapHarness(t)
	h.submitChainAppend(2, 2, time.Second)
	h.requireSends("a", "2")
}

func TestNewAppendIsRefusedUntilAllUnsentPredecessorsAreResent(t *testing.T) {
	h := newChainGapHarness(t)
	// The client has received the refusal of append 1, but not yet that of append 2.
	h.submitChainAppend(1, 1, time.Second)
	h.submitChainAppend(3, 1, time.Second)
	h.submitChainAppend(2, 1, time.Second)
	h.answerCopy(h.requireSends("a", "1")[0], "")
	second := h.requireSends("a", "2")[0]
	h.requireResult("3", problem.Overloaded)
	h.submitChainAppend(3, 1, time.Second)
	h.submitChainAppend(4, 1, time.Second)
	h.answerCopy(second, "")
	h.answerCopy(h.requireSends("a", "3")[0], "")
	h.requireSends("a", "4")
}
