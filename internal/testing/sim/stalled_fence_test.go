package sim

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func TestStalledDiskDoesNotDelayARecoveryBesideThreeHealthyVoters(t *testing.T) {
	runScript(t, func(s *script) {
		s.b.disk.isStalled = true
		s.holdMatching(func(sent envelope) bool {
			isDelayed := sent.sender == s.d && sent.Kind == raft.KindIncarnationQueryReply
			if isDelayed {
				sent.receiver.schedule(100*time.Millisecond, func() { sent.receiver.receiveMessage(sent) })
			}
			return isDelayed
		})
		s.e.rebootHost()
		s.waitForVerification(s.e)
	})
}

func TestRebootedVotersNameAStalledPeerAndAcceptAnAttestation(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		s.b.disk.isStalled = true
		s.loseDisk(s.e)
		applyToEach((*voter).cutPower, s.c, s.d)
		s.startAll()
		s.expectNoElection()
		for range 100 {
			s.runFor(settleDelay)
			s.expectWaitReason(s.c, raft.WaitReasonUnansweredFence, s.b)
			s.expectWaitReason(s.e, raft.WaitReasonUnansweredFenceAfterLoss, s.b)
		}
		s.waitUntil("C fences", func() bool { return s.c.summary.Phase == raft.PhaseFencing })
		s.attestAsRequested(s.c, s.d, s.e)
		s.waitForVerification(s.c, s.d, s.e)
		s.expectTrue(s.c.disk.state.Vector[s.c.id].Nonce < 1<<63, "the incarnation of the attested voter loses ties")
		s.commitAppend("next")
	})
}

func TestVoterThatDiesDuringAFenceIsTheOnlyOneNamed(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).cutPower, s.voters...)
		s.holdMatching(func(sent envelope) bool { return sent.Kind == raft.KindFence })
		s.startAll()
		s.waitUntil("C fences", func() bool { return s.c.summary.Phase == raft.PhaseFencing })
		s.a.cutPower()
		s.runFor(10 * time.Second)
		s.filters = nil
		s.runFor(observationPeriod)
		s.expectWaitReason(s.c, raft.WaitReasonUnprovenDisk, s.a)
	})
}
