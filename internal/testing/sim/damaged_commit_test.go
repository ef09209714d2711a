package sim

import "testing"

// Only A knows that the batch is committed, and A's copy is damaged. A cannot lead, B and C are
// behind A's log and need its vote, and D and E cannot finish their recovery without the batch.
func TestDamagedBatchIsRepairedFromVotersThatMissedItsCommit(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).cutPower, s.d, s.e)
		s.commitAppend("on-a-b-c")
		applyToEach((*voter).kill, s.b, s.c)
		s.proposeAppend(s.a, "only-on-a")
		s.a.kill()
		s.a.corruptEvent("on-a-b-c")
		applyToEach((*voter).start, s.voters...)
		s.expectTrue(s.b.summary.Commit.Index < s.a.summary.Commit.Index && s.c.summary.Commit.Index < s.a.summary.Commit.Index,
			"B and C restart with a lower commit index than A")
		s.waitForLeader()
		s.waitForConvergence()
	})
}

func TestDamagedBatchIsRepairedFromRebootedVotersThatMissedItsCommit(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).kill, s.d, s.e)
		s.commitAppend("on-a-b-c")
		applyToEach((*voter).cutPower, s.b, s.c)
		s.proposeAppend(s.a, "only-on-a")
		s.a.kill()
		s.a.corruptEvent("on-a-b-c")
		applyToEach((*voter).start, s.voters...)
		s.expectTrue(s.b.summary.Commit.Index < s.a.summary.Commit.Index && s.c.summary.Commit.Index < s.a.summary.Commit.Index,
			"B and C restart with a lower commit index than A")
		s.waitForLeader()
		s.waitForConvergence()
	})
}
