package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// expectPromptCommits appends for duration, and expects that no append waits for a timeout.
func (s *script) expectPromptCommits(duration time.Duration) {
	s.t.Helper()
	for end := s.now.Add(duration); s.now < end; s.runFor(duration / 20) {
		start := s.now
		s.commitAppend(fmt.Sprint("prompt-", start))
		s.expectTrue(s.now.Sub(start) < settleDelay, "the append waits for no timeout")
	}
}

// https://github.com/etcd-io/etcd/issues/7617
func TestRepeatedFsyncStallsOfLeaderCauseNoElection(t *testing.T) {
	runScript(t, func(s *script) {
		for range 10 {
			s.a.disk.isStalled = true
			s.expectPromptCommits(toleratedPause)
			s.a.disk.isStalled = false
			s.runFor(100 * time.Millisecond)
		}
		s.expectTerm(1)
	})
}

// https://github.com/etcd-io/etcd/issues/15247
func TestLeaderReplacedDuringLongFsyncNoLongerActsAsLeader(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.disk.isStalled = true
		s.commitAppend("during-stall")
		s.runFor(100 * time.Second)
		s.readVoter(s.a, func(event.LogPosition) { s.expectTrue(false, "A confirms no read") })
		s.proposeAppend(s.a, "sent-to-a")
		s.a.disk.isStalled = false
		s.expectNoElection()
		s.expectTrue(!s.a.isLeading() && !s.isCommitted("sent-to-a"), "A orders nothing")
		s.expectTerm(2)
	})
}

// https://github.com/etcd-io/etcd/issues/3777
func TestFarBehindVoterCatchesUpWithoutElection(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		s.commitAppends("missed", 500)
		s.e.start()
		s.waitUntil("E pulls from other members", func() bool { return s.e.summary.CatchUp == raft.CatchUpPaced })
		s.e.disk.isStalled = true
		s.expectPromptCommits(2 * time.Second)
		s.e.disk.isStalled = false
		s.waitForConvergence()
		s.expectTerm(1)
	})
}

// https://github.com/cockroachdb/cockroach/issues/80713
func TestGatewayLeavesLeaderThatHangsWithOpenSockets(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.pause()
		receipt := s.commitAppend("sent-to-hung-leader")
		s.a.resume()
		s.runFor(time.Second)
		s.expectTrue(s.checker.getCommit().EndOffset == receipt.Offset+1, "the copy that A held is not stored")
		s.expectTerm(2)
	})
}

// https://github.com/tigerbeetle/tigerbeetle/pull/476
func TestLeaderThatCannotReceiveIsReplaced(t *testing.T) {
	runScript(t, func(s *script) {
		for _, sender := range s.hosts {
			s.network.isCut[sender.index][s.a.index] = true
		}
		s.commitAppend("next")
		s.expectTrue(!s.a.isLeading() && s.waitForLeader().summary.Term == 2, "one election replaced A")
	})
}

// https://github.com/tigerbeetle/tigerbeetle/issues/2739
func TestKilledReplicaDelaysNoAppend(t *testing.T) {
	runScript(t, func(s *script) {
		s.b.kill()
		s.expectPromptCommits(observationPeriod)
		s.expectTerm(1)
	})
}

// https://blog.roblox.com/2022/01/roblox-return-to-service-10-28-10-31-2021
func TestLoadedClusterRecoversFromSlowLeaderDiskAndIsDiagnosableWithoutQuorum(t *testing.T) {
	runScript(t, func(s *script) {
		s.runUnderLoad(func() {
			s.a.disk.isStalled = true
			s.runFor(2 * time.Second)
			applyToEach((*voter).kill, s.c, s.d, s.e)
			s.runFor(3 * time.Second)
			s.expectWaitReason(s.a, raft.WaitReasonNoMajority, s.c, s.d, s.e)
			applyToEach((*voter).start, s.c, s.d, s.e)
			s.runFor(observationPeriod)
		})
		s.expectPromptCommits(time.Second)
	})
}
