package sim

import (
	"testing"

	"github.com/quorlog/quorlog/internal/raft"
)

func TestLaggingVoterPullsNearlyEverythingBeforeTheLeaderServesIt(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		s.commitAppends("missed", 500)
		s.e.start()
		s.waitUntil("E pulls from other members", func() bool { return s.e.summary.CatchUp == raft.CatchUpPaced })
		s.waitUntil("E stops pulling", func() bool { return s.e.summary.CatchUp == raft.CatchUpNone })
		s.expectTrue(s.a.summary.Commit.Index-s.e.summary.Commit.Index <= 2, "the leader has at most two batches to resend")
		s.waitForConvergence()
	})
}
