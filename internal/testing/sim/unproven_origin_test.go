package sim

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// This is hang-18 without a lost disk, for which completeTakeovers must still attest.
func TestTakeoverResumesALeaderThatMissedARecoveryAfterItsOnlyBatch(t *testing.T) {
	runScript(t, func(s *script) {
		s.expectTrue(!s.b.mayLackProvenance(), "B has the incarnations of all voters")
		s.holdMatching(func(sent envelope) bool { return sent.Kind == raft.KindAppend })
		s.a.cutPower()
		isLeader := func(v *voter) bool { return v != s.a && v.summary.Leader == v.id }
		s.waitUntil("another voter leads", func() bool { return slices.ContainsFunc(s.voters, isLeader) })
		leader := s.voters[slices.IndexFunc(s.voters, isLeader)]
		s.runFor(settleDelay)
		leader.cutPower()
		s.holdMatching(func(sent envelope) bool { return sent.Kind == raft.KindVote })
		s.a.start()
		s.waitForVerification(s.a)
		applyToEach((*voter).cutPower, s.voters...)
		s.filters = nil
		applyToEach((*voter).start, s.voters...)
		s.runFor(observationPeriod)
		s.expectWaitReason(leader, raft.WaitReasonUnprovenOrigin)
		s.completeTakeovers()
		s.commitAppend("next")
	})
}
