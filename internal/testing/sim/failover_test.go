package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// The leader's port refuses the probe connections before its last message arrives.
func TestLateMessageOfAnExitedLeaderDoesNotDelayTheElection(t *testing.T) {
	for name, kind := range map[string]raft.MessageKind{"append": raft.KindAppend, "heartbeat": raft.KindHeartbeat} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.allowCandidates()
				late := s.holdMessages(kind, s.a, anyVoter)
				s.proposeAppend(s.a, "late")
				s.waitUntil("A has sent to every voter", func() bool { return len(late.collected) >= 4 })
				late.collected = late.collected[:4]
				s.a.kill()
				s.runFor(settleDelay)
				s.expectTrue(s.countVoters(func(v *voter) bool { return v.summary.Leader == raft.NoVoter }) == 4, "all others suspect A")
				s.deliverMessages(late)
				s.expectTrue((s.b.summary.Leader == s.a.id) == (kind == raft.KindHeartbeat), "only a heartbeat withdraws the suspicion")
				s.allowAllCandidates()
				deliveredAt := s.now
				s.waitForLeader()
				s.expectTrue(s.now.Sub(deliveredAt) < raft.PauseTimeout/4, "the election does not wait for the pause timeout")
			})
		})
	}
}

func TestEvidenceOfTheLeadersKernelDecidesTheWait(t *testing.T) {
	for _, test := range []struct {
		faultName        string
		minWait, maxWait time.Duration
		changeCount      int
	}{
		{"none", 0, 10 * time.Millisecond, 0},
		{"leader-killed", 0, slowWait, 1},
		{"leader-exits-with-queued-batches", 0, slowWait, 1},
		{"leader-vanishes", 50 * time.Millisecond, 250 * time.Millisecond, 1},
		{"leader-paused", toleratedPause - 50*time.Millisecond, toleratedPause + 20*time.Millisecond, 0},
	} {
		for index, measured := range measureFault(t, test.faultName, 1500*time.Millisecond, 10) {
			if measured.WorstWait < test.minWait || measured.WorstWait > test.maxWait || measured.LeaderChangeCount != test.changeCount || measured.FalseDeathCount > 0 {
				t.Errorf("seed %d measured %+v, expected %+v and no false death", 1+index, measured, test)
			}
		}
	}
}

// One message deposes A, replaces its batch and commits the replacement.
func TestDeposedLeaderDoesNotAcknowledgeTheCommitOfItsSuccessor(t *testing.T) {
	runScript(t, func(s *script) {
		s.allowCandidates()
		withheld := s.holdMatching(func(sent envelope) bool { return sent.sender == s.a || sent.receiver == s.a })
		s.proposeAppend(s.a, "replaced")
		s.electLeader(s.b)
		index := slices.IndexFunc(withheld.collected, func(sent envelope) bool { return sent.sender == s.b && len(sent.Batches) > 0 })
		withheld.collected = withheld.collected[index : index+1]
		withheld.collected[0].Commit = s.b.summary.Commit // As in a retransmission.
		s.expectTrue(s.a.summary.IsServing, "A still serves")
		s.deliverMessages(withheld)
		s.expectTrue(s.a.summary.Commit == s.b.summary.Commit, "A commits the first batch of B")
		s.runFor(settleDelay)
	})
}

// A firewall can reject the probe connections of a leader that is alive.
func TestVoterThatIsRefusedByALiveLeaderKeepsReplicating(t *testing.T) {
	runScript(t, func(s *script) {
		s.runFor(settleDelay)
		s.b.applyReplicaInput(s.b.node.Monitor.ObserveRefusal)
		s.waitUntil("B suspects A", func() bool { return s.b.summary.Leader == raft.NoVoter })
		s.commitAppends("after-refusal", 20)
		s.waitForConvergence()
		s.expectNoElection()
		s.expectTrue(s.b.summary.Leader == s.a.id, "B follows A")
	})
}
