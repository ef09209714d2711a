package sim

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// After a power cut, only the checkpoint of E shows that its slot was assigned. D needs a report from E after the fence of E is complete (hang-1902).
func TestFormerOwnerReportsUntilAPeerKnowsOfItsSuccessor(t *testing.T) {
	runScript(t, func(s *script) {
		replacement := s.e.replaceMachine()
		assignment := s.holdAssignment(replacement)
		commitIndex := s.a.summary.Commit.Index
		s.holdMatching(func(sent envelope) bool { return sent.sender == s.a && sent.Commit.Index > commitIndex })
		s.a.proposeAssignment(assignment)
		s.waitUntil("the assignment commits", func() bool { return s.checker.assignments.generations[s.e.id] == 1 })
		replacement.undoReplacement()
		applyToEach((*voter).cutPower, s.voters...)
		s.a.wipeDisk()
		s.a.state = stateReplica{}

		s.filters = nil
		s.allowCandidates()
		askReplies := s.holdMessages(raft.KindIncarnationQueryReply, anyVoter, s.d)
		s.startAll()
		s.waitForVerification(s.b, s.c, s.e)
		s.e.applyReplicaInput(func(now clock.Instant) { s.e.replica.ObserveAssignment(now, assignment) })
		s.runFor(raft.PauseTimeout)
		s.expectTrue(s.b.replica.GetSlotState(s.e.id).Generation == 0, "B does not know of the assignment")
		askReplies.stopCollecting()
		s.waitForVerification(s.d)

		s.allowAllCandidates()
		s.waitUntil("E learns of its successor", func() bool { return s.e.summary.IsInert })
		s.waitForVerification(s.a)
		s.assignAndVerify(s.e)
		s.commitAppend("next")
	})
}
