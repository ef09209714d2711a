package sim

import (
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// giveUnfitVoterTheLongestLog leaves B unfit, with a batch that no other running voter has.
func giveUnfitVoterTheLongestLog(s *script) {
	s.makeIneligible(s.b)
	s.holdMessages(raft.KindAppend, s.a, s.c, s.d, s.e)
	s.proposeAppend(s.a, "on-a-and-b")
	s.a.kill()
}

func TestUnfitVoterWithTheLongestLogLeadsABareMajorityAndTransfers(t *testing.T) {
	runScript(t, func(s *script) {
		giveUnfitVoterTheLongestLog(s)
		s.e.kill()
		s.expectTrue(s.waitForLeader() == s.b, "B is elected")
		s.waitUntil("B resigns", func() bool { return !s.b.isLeading() })
		s.expectTrue(s.waitForLeader() != s.b, "a fit voter succeeds B")
		s.commitAppend("next")
	})
}

func TestUnfitVoterWithTheLongestLogLetsAMajorityOfOthersElect(t *testing.T) {
	runScript(t, func(s *script) {
		giveUnfitVoterTheLongestLog(s)
		s.expectTrue(s.waitForLeader() != s.b, "a fit voter is elected")
		s.expectNoElection()
	})
}
