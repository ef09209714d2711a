package forward

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestUnsentCopyIsRefusedUnlessAnotherMayCommit(t *testing.T) {
	refuseCopy := func(h *harness, send Send, expected problem.Code) {
		h.RefuseUnsentCopy(h.now, send.Request.ID, &problem.Error{Code: problem.InvalidRequest})
		h.collectEffects()
		h.requireResult("x", expected)
	}
	h := newConnectedHarness(t)
	h.submitAppends("x")
	refuseCopy(h, h.requireSends("a", "x")[0], problem.InvalidRequest)
	h, _, second := sendTwoCopies(t)
	refuseCopy(h, second, problem.OutcomeUnknown)
}
