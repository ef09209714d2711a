package sim

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/forward"
)

func TestLocalAppendOfADeposedLeaderIsNotRefusedWhileItMayCommit(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.startUplink()
		s.allowCandidates()
		s.partitionVoters(s.a, s.b)
		call, request := &appendCall{}, s.buildOperation("local", "").Append
		observeOutcome := s.checker.observeAttempt(request)
		s.a.serveLocalAppend(request, appendTimeout, func(outcome forward.Outcome) {
			observeOutcome(outcome)
			call.Outcome, call.isDone = outcome, true
		})
		s.expectTrue(s.waitForOutcome(call).hasCode(problem.OutcomeUnknown), "the outcome is unknown")
		s.a.kill()
		s.network.healCuts()
		s.electLeader(s.b)
		s.expectTrue(s.isCommitted("local"), "the local copy commits")
	})
}
