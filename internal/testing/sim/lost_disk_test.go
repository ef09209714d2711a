package sim

import (
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func TestWipedVoterDoesNotRecoverFromTwoPeers(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		s.holdMessages(raft.KindAppend, s.a, s.d, s.e)
		s.commitAppend("on-a-b-c")
		s.partitionVoters(s.a, s.b)
		s.restartWithLoss(s.c)
		s.expectNoElection()
		s.expectWaitReason(s.c, raft.WaitReasonLostDisk, s.a, s.b)
	})
}

func TestVoterKilledDuringRestoreStaysUnverified(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		restorePartially(s)
		s.c.restartProcess()
		s.expectNoElection()
		s.expectTrue(!s.c.isVerified(), "C is unverified")
	})
}

func TestRestoringVoterDoesNotVote(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		restorePartially(s)
		s.expectNoElection()
		s.expectTrue(s.c.summary.Phase == raft.PhaseRestoring, "C is still restoring")
	})
}

// restorePartially leaves C with only its first batches, and with two peers that lack committed ones.
func restorePartially(s *script) {
	s.holdMessages(raft.KindAppend, s.a, s.d, s.e)
	s.commitAppends("on-a-b-c", 50)
	s.restartWithLoss(s.c)
	initialCount := len(s.c.disk.checksums)
	s.waitUntil("C has stored a batch", func() bool { return len(s.c.disk.checksums) > initialCount })
	s.partitionVoters(s.a, s.b)
}

func TestRollbackIsDetectedDespiteEqualTermAndLongerLog(t *testing.T) {
	runScript(t, func(s *script) {
		s.partitionVoters(s.a)
		s.proposeAppends(s.a, "uncommitted", 6)
		s.electLeader(s.b)
		appendsToA := s.holdMessages(raft.KindAppend, s.b, s.a)
		s.network.healCuts()
		s.waitUntil("A has stored the new term", func() bool { return s.a.disk.state.Term == s.b.summary.Term })
		s.a.saveDiskImage()
		imageBatchCount := len(s.a.disk.checksums)

		appendsToA.stopCollecting()
		s.holdMessages(raft.KindAppend, s.b, s.d, s.e)
		s.commitAppend("on-a-b-c")
		s.expectTrue(len(s.a.disk.checksums) < imageBatchCount, "the log of A is shorter than its image")
		s.partitionVoters(s.b, s.c)
		s.a.rollBackDisk()
		s.a.start()
		s.expectNoElection()
		s.expectWaitReason(s.a, raft.WaitReasonLostDisk, s.b, s.c)
	})
}

// A to D cannot tell this history from one in which E is dead and nothing is missing.
func TestFourRebootedVotersWaitForTheOnlyCopy(t *testing.T) {
	runScript(t, func(s *script) {
		leaveOnlyCopyOnE(s)
		applyToEach((*voter).rebootHost, s.c, s.d)
		s.expectNoElection()
		s.expectWaitReason(s.a, raft.WaitReasonUnprovenDisk, s.e)
	})
}

// leaveOnlyCopyOnE commits on A, B and E, cuts E off, and silently rolls back A and B.
func leaveOnlyCopyOnE(s *script) {
	applyToEach((*voter).saveDiskImage, s.a, s.b)
	appends := s.holdMessages(raft.KindAppend, s.a, s.c, s.d)
	s.commitAppend("on-a-b-e")
	s.partitionVoters(s.e)
	applyToEach((*voter).rebootFromImage, s.a, s.b)
	appends.stopCollecting()
}

func TestThreeLostDisksStopTheClusterUntilOneReturns(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		s.holdMessages(raft.KindAppend, s.a, s.d, s.e)
		s.commitAppend("on-a-b-c")
		originalDisk := s.c.disk.data
		applyToEach(s.restartWithLoss, s.a, s.b, s.c)
		s.expectNoElection()
		for _, v := range []*voter{s.a, s.b, s.c} {
			s.expectWaitReason(v, raft.WaitReasonLostMajority)
			v.replica.AttestIntact() // An attestation does not override a known loss.
		}
		s.expectNoElection()
		s.c.replaceDisk(originalDisk)
	})
}

func TestCatchUpReplacesUncommittedBatchesOfFormerLeader(t *testing.T) {
	runScript(t, func(s *script) {
		s.partitionVoters(s.a)
		s.proposeAppends(s.a, "uncommitted", 6)
		s.a.kill()
		s.electLeader(s.b)
		s.commitAppends("committed", 100)
		s.network.healCuts()
		s.a.start()
		s.waitUntil("A fetches batches", func() bool { return s.a.summary.CatchUp != raft.CatchUpNone })
		s.waitForConvergence()
		s.expectTrue(!s.a.storesEvent("uncommitted-0"), "A removed its uncommitted batches")
	})
}

func TestCorruptUncommittedBatchDoesNotBlockRecovery(t *testing.T) {
	runScript(t, func(s *script) {
		s.partitionVoters(s.a)
		s.proposeAppends(s.a, "only-on-a", 2)
		applyToEach((*voter).cutPower, s.voters...)
		s.a.corruptEvent("only-on-a-0")
		s.network.healCuts()
		s.startAll()
		s.waitForVerification(s.voters...)
		s.commitAppend("next")
		s.expectTrue(!s.isCommitted("only-on-a-0") && !s.isCommitted("only-on-a-1"), "the log was truncated at the damage")
	})
}

func TestVoterWithUnrepairedDamageDoesNotCampaign(t *testing.T) {
	runScript(t, func(s *script) {
		s.makeIneligible(s.b)
		s.a.kill()
		s.startElection(s.b)
		s.expectNoElection()
		s.b.disk.isRepairStalled = false
		s.electLeader(s.b)
	})
}

func TestRestoreContinuesAfterShortLivedLeaderTruncatesTheLog(t *testing.T) {
	runScript(t, func(s *script) {
		// A alone has a batch of term 1. At its index, B and C have the first batch of term 2.
		s.partitionVoters(s.a)
		s.proposeAppend(s.a, "term-1")
		s.a.kill()
		appendsToDE := s.holdMessages(raft.KindAppend, anyVoter, s.d, s.e)
		s.startElection(s.b)
		s.waitUntil("B leads term 2", s.b.isLeading)
		s.runFor(settleDelay)
		// B alone has the first batch of term 3, which becomes the restore target of C.
		appendsFromB := s.holdMessages(raft.KindAppend, s.b, s.c)
		s.b.restartProcess()
		s.waitUntil("B leads term 3", s.b.isLeading)
		s.runFor(settleDelay)
		s.allowCandidates()
		s.b.restartProcess()
		copies := s.holdMessages(raft.KindCopy, s.c, anyVoter)
		s.c.rebootHost()
		s.waitUntil("C restores", func() bool { return s.c.summary.Phase == raft.PhaseRestoring })

		// A leads term 4 just long enough to replace the last batch of C by that of term 1.
		s.holdMatching(func(sent envelope) bool {
			return sent.sender == s.a && len(sent.Batches) > 0 && (sent.receiver != s.c || sent.Batches[0].Term() != 1)
		})
		s.network.healCuts()
		s.a.start()
		s.startElection(s.a)
		s.waitUntil("A leads term 4", s.a.isLeading)
		s.waitUntil("C stores the batch of term 1", func() bool { return s.c.storesEvent("term-1") })
		applyToEach((*voter).kill, s.a, s.e)
		for _, filter := range []*messageFilter{appendsToDE, appendsFromB, copies} {
			filter.stopCollecting()
		}
		s.electLeader(s.b)
	})
}
