package forward

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/write/block"
)

func TestRefusalOfTheOnlyCopyIsFinal(t *testing.T) {
	for _, code := range []problem.Code{problem.Overloaded, problem.StorageFull, problem.PredecessorMissing} {
		h := newConnectedHarness(t)
		h.submitAppends("x")
		send := h.requireSends("a", "x")[0]
		h.advanceTime(send.Request.Timeout + 100*time.Millisecond)
		h.answerCopy(send, code)
		h.requireResult("x", code)
	}
}

// sendTwoCopies submits x to leader a, and resends it to leader b.
func sendTwoCopies(t *testing.T) (h *harness, first, second sentCopy) {
	h = newConnectedHarness(t)
	h.submitAppends("x")
	first = h.requireSends("a", "x")[0]
	h.announceView("b", makeView(2, "b"))
	return h, first, h.requireSends("b", "x")[0]
}

func TestRefusalIsRetriedWhileAnEarlierCopyIsUnanswered(t *testing.T) {
	h, first, second := sendTwoCopies(t)
	h.answerCopy(second, problem.PredecessorMissing)
	h.answerCopy(second, problem.PredecessorMissing) // A duplicated reply must not count for the first copy.
	h.advanceTime(time.Second)
	h.requirePending("x")
	h.requireSends("b", "x")
	h.answerCopy(first, "")
	h.requireResult("x", "")
}

func TestRefusalIsFinalOnceAllCopiesAreRefused(t *testing.T) {
	h, first, second := sendTwoCopies(t)
	h.answerCopy(first, problem.NotLeader)
	h.requirePending("x")
	h.answerCopy(second, problem.Overloaded)
	h.requireResult("x", problem.Overloaded)
}

func TestRefusalsAfterAnUnknownReplyEndAsUnknown(t *testing.T) {
	h, first, second := sendTwoCopies(t)
	h.answerCopy(first, problem.OutcomeUnknown)
	h.sends = []sentCopy{second}
	copyCount := 0
	for range service.DefaultTimeout / time.Millisecond {
		if len(h.sends) > 0 {
			copyCount++
			h.answerCopy(h.requireSends("b", "x")[0], problem.StorageFull)
		}
		h.advanceTime(time.Millisecond)
	}
	h.requireResult("x", problem.OutcomeUnknown)
	if copyCount > 30 {
		t.Errorf("%d copies were sent, expected backoff to at most 30", copyCount)
	}
}

func TestConflictIsFinalDespiteAnUnansweredCopy(t *testing.T) {
	h, _, second := sendTwoCopies(t)
	h.answerCopy(second, problem.RequestIDConflict)
	h.requireResult("x", problem.RequestIDConflict)
}

func TestResentRepeatIsReportedAsDuplicate(t *testing.T) {
	h, _, second := sendTwoCopies(t)
	expected := event.Receipt{Offset: 8, Count: 1, Duplicate: true}
	h.answerRun(block.Run{Outcome: block.Duplicate, Offset: 8}, second)
	if h.results["x"].Receipt != expected || h.GetEndOffset() != 9 {
		t.Errorf("receipt is %+v and end offset %d, expected %+v and 9", h.results["x"].Receipt, h.GetEndOffset(), expected)
	}
}

func TestNotLeaderIsRetriedAndEndsAsNoQuorum(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitAppends("x", "y")
	for range 2 {
		h.advanceTime(10 * time.Millisecond)
		for _, send := range h.requireSends("a", "x", "y") {
			h.answerCopy(send, problem.NotLeader)
		}
	}
	h.announceView("a", makeView(1, ""))
	h.advanceTime(service.DefaultTimeout)
	h.requireSends("")
	h.requireResult("x", problem.NoQuorum)
}

func TestNoQuorumIsFinalOnceAStallIsAnnounced(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitAppends("x")
	h.answerCopy(h.requireSends("a", "x")[0], problem.NoQuorum)
	h.requirePending("x")
	stalled := makeView(1, "a")
	stalled.IsCommitStalled = true
	h.announceView("a", stalled)
	h.advanceTime(10 * time.Millisecond)
	h.answerCopy(h.requireSends("a", "x")[0], problem.NoQuorum)
	h.requireResult("x", problem.NoQuorum)
	h.setCredit(1)
	h.submitAppends("unanswered", "y")
	h.requireResult("y", problem.NoQuorum)
}

func TestUnansweredQueryEndsAsNoQuorum(t *testing.T) {
	h := newConnectedHarness(t)
	h.Submit(h.now, Operation{Kind: KindConfirmCommit}, h.now.Add(time.Second), "query")
	h.advanceTime(time.Second)
	h.requireResult("query", problem.NoQuorum)
}

func TestByteBoundRefusesAtOnceAndRecovers(t *testing.T) {
	h := newHarness(t, Config{MaxPendingBytes: 800})
	h.connectVoter("a", makeView(1, "a"))
	h.submitAppends("x", "y", "z")
	h.requireResult("z", problem.Overloaded)
	h.answerCopy(h.requireSends("a", "x", "y")[0], "")
	h.submitAppends("w")
	h.requireSends("a", "w")
}

func TestLoweredByteBoundRefusesOnlyLaterAppends(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitAppends("x", "y", "z")
	h.SetMaxPendingBytes(800)
	h.submitAppends("refused")
	h.requireResult("refused", problem.Overloaded)
	h.requirePending("z")
}

func TestCloseRefusesOnlyUnsentAppends(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitAppends("sent")
	h.Disconnect(h.now, "a")
	h.submitAppends("held")
	h.Close(h.now)
	h.submitAppends("late")
	h.requireResult("sent", problem.OutcomeUnknown)
	h.requireResult("held", problem.NoQuorum)
	h.requireResult("late", problem.NoQuorum)
}

func TestResendTellsTheNewLeaderHowFarItsChainIsSettled(t *testing.T) {
	for _, skipsConflict := range []bool{false, true} {
		for code, isSettled := range map[problem.Code]bool{"": true, problem.RequestIDConflict: skipsConflict, problem.Overloaded: false} {
			h := newConnectedHarness(t)
			for sequence, requestID := range []string{"x", "y"} {
				entry := makeEntry(requestID, 0, 100)
				entry.ChainPosition = chain.Position{ChainID: 1, Sequence: uint64(sequence), SkipsConflict: skipsConflict}
				h.submitEntry(entry, time.Minute)
			}
			h.collectEffects()
			h.answerCopy(h.requireSends("a", "x", "y")[0], code)
			h.announceView("b", makeView(2, "b"))
			if position := h.requireSends("b", "y")[0].entry.ChainPosition; (position.SettledCount == 1) != isSettled {
				t.Errorf("after code %q for x, y has position %+v", code, position)
			}
		}
	}
}
