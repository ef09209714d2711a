package forward

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestAppendWithALocalCopyIsRefusedOnlyIfNoCopyCanCommit(t *testing.T) {
	for _, test := range []struct{ local, reply, expected problem.Code }{
		{problem.NotLeader, "", ""},
		{problem.NotLeader, problem.Overloaded, problem.Overloaded},
		{problem.OutcomeUnknown, "", ""},
		{problem.OutcomeUnknown, problem.NoQuorum, problem.OutcomeUnknown},
		{problem.OutcomeUnknown, problem.Overloaded, problem.OutcomeUnknown},
		{problem.OutcomeUnknown, problem.RequestIDConflict, problem.RequestIDConflict},
	} {
		h := newConnectedHarness(t)
		h.submitAfterLocalCopy(test.local)
		h.answerCopy(h.requireSends("a", "x")[0], test.reply)
		h.advanceTime(2 * time.Second)
		h.requireResult("x", test.expected)
	}
}

func TestAppendWithALocalCopyIsRefusedAtAdmissionOnlyIfThatCopyCannotCommit(t *testing.T) {
	for local, expected := range map[problem.Code]problem.Code{problem.NotLeader: problem.NoQuorum, problem.OutcomeUnknown: problem.OutcomeUnknown} {
		h := newHarness(t, Config{})
		h.advanceTime(NoQuorumTimeout)
		h.submitAfterLocalCopy(local)
		h.requireResult("x", expected)
	}
}

func (h *harness) submitAfterLocalCopy(local problem.Code) {
	h.SubmitAfterLocalCopy(h.now, makeAppend("x"), h.now.Add(time.Second), local, "x")
	h.collectEffects()
}
