package sim

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func TestWipedVotersFormNoSecondClusterWithVotersThatMissedTheFirstElection(t *testing.T) {
	runScriptFromEmptyDisks(t, func(s *script) {
		proposalsOfC := s.copyMessages(raft.KindBootstrap, s.c)
		s.allowCandidates()
		s.startAll()
		s.waitForVerification(s.a, s.b, s.c)
		s.partitionVoters(s.d, s.e)
		s.electLeader(s.a)
		s.commitAppend("on-a-b-c")

		s.partitionVoters(s.c)
		applyToEach((*voter).wipeDisk, s.a, s.b)
		s.runFor(settleDelay)
		applyToEach((*voter).rebootHost, s.a, s.b)
		s.deliverMessages(proposalsOfC)
		s.expectNoElection()
		s.expectTrue(s.a.summary.Phase == raft.PhaseBootstrapping && s.d.replica.GetClusterID().IsZero(), "A and D know no cluster")
	})
}

func TestPowerLossDuringFirstStartIsNotDiskLoss(t *testing.T) {
	for delay := time.Duration(0); delay < 16*time.Millisecond; delay += 500 * time.Microsecond {
		t.Run(delay.String(), func(t *testing.T) {
			runScriptFromEmptyDisks(t, func(s *script) {
				s.startAll()
				s.runFor(delay)
				applyToEach((*voter).rebootHost, s.c, s.d, s.e)
				s.commitAppend("first")
			})
		})
	}
}

func TestNewClusterWaitsForAllVoters(t *testing.T) {
	runScriptFromEmptyDisks(t, func(s *script) {
		applyToEach((*voter).start, s.a, s.b, s.c, s.d)
		s.expectNoElection()
		s.expectWaitReason(s.a, raft.WaitReasonInitialVoters, s.e)
	})
}

func TestNewClusterNamesTheVoterThatProposesNoClusterID(t *testing.T) {
	runScriptFromEmptyDisks(t, func(s *script) {
		s.holdMessages(raft.KindBootstrap, s.d, s.e)
		s.startAll()
		s.expectNoElection()
		s.expectWaitReason(s.a, raft.WaitReasonInitialVoterProposals, s.e)
		s.expectWaitReason(s.e, raft.WaitReasonInitialVoters, s.d)
	})
}
