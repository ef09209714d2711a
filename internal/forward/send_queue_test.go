package forward

import (
	"testing"

	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

func TestOnlyAStoredAppendOvertakesEarlierCopies(t *testing.T) {
	h := newConnectedHarness(t)
	requireOvertakenCount := func(expected int) {
		t.Helper()
		if actual := h.GetOvertakenCount(); actual != expected {
			t.Fatalf("%d copies are overtaken, expected %d", actual, expected)
		}
	}
	requestIDs := []string{"answered", "resent", "expired", "refused", "duplicate", "stored", "later"}
	h.submitAppends(requestIDs...)
	sends := h.requireSends("a", requestIDs...)
	h.answerCopy(sends[3], problem.Overloaded)
	duplicate := makeOutcome("")
	duplicate.Receipt.Duplicate = true
	h.ReceiveReply(h.now, "a", Reply{ID: sends[4].Request.ID, Outcome: duplicate})
	requireOvertakenCount(0)
	h.answerCopy(sends[5], "")
	requireOvertakenCount(3)
	h.answerCopy(sends[0], "")
	requireOvertakenCount(2)
	h.answerCopy(sends[1], problem.OutcomeUnknown)
	h.advanceTime(retryBackoff.Max)
	h.requireSends("a", "resent")
	requireOvertakenCount(1)
	h.advanceTime(service.DefaultTimeout)
	if requireOvertakenCount(0); h.pending.sent.first != nil || h.pending.sent.last != nil {
		t.Error("the send queue retains a finished attempt")
	}
}
