package sim

import (
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestStaleMarkersAreNoLoss(t *testing.T) {
	runScript(t, func(s *script) {
		for _, isReturning := range []bool{false, true} {
			for _, moved := range []*voter{s.a, s.b, s.c} {
				address := moved.address
				moved.moveVolume(isReturning)
				moved.address = address // Its DNS name follows it.
			}
			s.startAll()
			s.commitAppend(fmt.Sprint("is-returning-", isReturning))
			s.waitForVerification(s.voters...)
		}
	})
}

// forkE gives E a directory from a copy of the cluster that was made before the last commit, which only A, B and E have.
func forkE(s *script, batchCount int) {
	s.e.kill()
	forked := s.e.buildForkedDirectory(s.e.disk.data, batchCount)
	s.e.start()
	appends := s.holdMessages(raft.KindAppend, s.a, s.c, s.d)
	s.commitAppend("after-the-copy")
	appends.stopCollecting()
	s.e.misplaceDirectory(forked)
}

// eraseCloneEpoch leaves the stopped voter with the directory of a clone that started no epoch, because it ran below feature level 4.
func (v *voter) eraseCloneEpoch() {
	v.disk.data = v.rewriteDirectory(v.disk.data, func(image raft.DiskImage) raft.DiskWrite {
		image.State.Epochs.Current = 1
		return raft.DiskWrite{State: &image.State}
	})
}

func TestDirectoryOfAnIdleCopyDisturbsNobodyAndRecovers(t *testing.T) {
	runScript(t, func(s *script) {
		vector := s.a.disk.state.Vector
		forkE(s, 1)
		s.e.eraseCloneEpoch()
		s.e.disk.isCatchUpStalled = true
		s.e.start()
		s.expectNoElection()
		s.a.kill()
		s.startElection(s.e)
		s.runFor(observationPeriod)
		s.expectTrue(!s.e.isVerified() && s.b.disk.state.Vector == vector, "E waits, and B has no incarnation of the copy")
		s.allowAllCandidates()
		s.e.disk.isCatchUpStalled = false
		s.waitForVerification(s.e)
		s.expectTrue(s.e.storesEvent("after-the-copy"), "E has the cluster's log")
	})
}

func TestForkedOrForeignDirectoryDoesNotContaminateAnEmptyVoter(t *testing.T) {
	for name, misplace := range map[string]func(*script){
		"idle fork": func(s *script) { forkE(s, 1) },
		"fork":      func(s *script) { forkE(s, 50) },
		"foreign":   func(s *script) { s.e.misplaceDirectory(s.e.buildForkedDirectory(vfs.NewMemory(), 50)) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				misplace(s)
				s.d.wipeDisk()
				s.d.disk.isCatchUpStalled, s.e.disk.isCatchUpStalled = true, true
				s.partitionVoters(s.d, s.e)
				s.startAll()
				s.runFor(observationPeriod)
				// E is the only voter that would answer a request to copy.
				s.holdMessages(raft.KindCopy, s.d, s.a, s.b, s.c)
				s.holdMessages(raft.KindHeartbeat, s.a, s.d)
				s.holdMessages(raft.KindAppend, s.a, s.d)
				s.network.healCuts()
				s.runFor(observationPeriod)
				s.expectTrue(s.d.replica.GetClusterID() == s.a.replica.GetClusterID() && len(s.d.disk.checksums) == 0, "D has the cluster's ID and no batch")
			})
		})
	}
}

func TestRebootedVotersWaitBesideAForkAndResumeWithoutIt(t *testing.T) {
	for _, batchCount := range []int{1, 50} {
		t.Run(fmt.Sprint(batchCount, " batches"), func(t *testing.T) {
			runScript(t, func(s *script) {
				forkE(s, batchCount)
				applyToEach((*voter).cutPower, s.voters...)
				s.startAll()
				s.expectNoElection()
				s.e.restoreOwnDirectory()
				s.e.start()
				s.commitAppend("next")
			})
		})
	}
}

func TestForkThatEndsAtTheSameTermAndIndexIsNotVerified(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		forked := s.e.buildForkedDirectory(s.e.disk.data, 1)
		s.allowCandidates()
		for range 3 {
			applyToEach((*voter).rebootHost, s.voters...)
			s.waitForVerification(s.voters...)
		}
		s.electLeader(s.a)
		s.waitForConvergence()
		s.e.misplaceDirectory(forked)
		applyToEach((*voter).cutPower, s.voters...)
		s.startAll()
		s.expectNoElection()
		s.expectTrue(!s.e.isVerified(), "E is unverified")
	})
}

// The other voters' incarnations overtake the copy's, while their logs record no commit after the copy was made.
func TestForkDoesNotOutrankVotersThatRebootedRepeatedly(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		forked := s.e.buildForkedDirectory(s.e.disk.data, 1)
		s.commitAppend("after-the-copy")
		s.allowCandidates()
		for range 3 {
			applyToEach((*voter).rebootHost, s.voters...)
			s.waitForVerification(s.voters...)
		}
		s.e.misplaceDirectory(forked)
		s.allowAllCandidates()
		for range 2 {
			applyToEach((*voter).cutPower, s.voters...)
			s.startAll()
			s.expectNoElection()
		}
	})
}

// restoreDBesideE leaves D restoring, with no source of batches but E, which has not fenced.
func restoreDBesideE(s *script) {
	s.d.disk.isCatchUpStalled, s.e.disk.isCatchUpStalled = true, true
	s.holdMessages(raft.KindCopy, s.d, s.a, s.b, s.c)
	s.holdMessages(raft.KindHeartbeat, s.a, s.d)
	s.holdMessages(raft.KindAppend, s.a, s.d)
	s.holdMessages(raft.KindIncarnationQueryReply, anyVoter, s.e)
	// The incarnation of D rises above the one that it has in the copy.
	for range 2 {
		s.d.rebootHost()
		s.waitUntil("D restores", func() bool { return s.d.summary.Phase == raft.PhaseRestoring })
	}
	s.e.start()
	s.runFor(observationPeriod)
}

func TestRestoringVoterDoesNotCopyAForkedTail(t *testing.T) {
	runScript(t, func(s *script) {
		forkE(s, 1)
		s.e.eraseCloneEpoch()
		s.allowCandidates()
		restoreDBesideE(s)
		s.expectTrue(s.d.summary.Phase == raft.PhaseRestoring, "D still waits for a trusted source")
		s.a.kill()
		s.startElection(s.d)
		s.expectNoElection()
	})
}

func TestCopyReplyDoesNotSpreadTheIncarnationsOfAFork(t *testing.T) {
	runScript(t, func(s *script) {
		s.holdMessages(raft.KindAppend, s.a, s.d)
		s.commitAppend("not-on-d")
		s.runFor(settleDelay)
		s.e.kill()
		s.e.misplaceDirectory(s.e.buildForkedDirectory(s.e.disk.data, 0))
		restoreDBesideE(s)
		s.expectTrue(s.d.storesEvent("not-on-d"), "D has copied the batch from E")
		for _, intact := range []*voter{s.a, s.b, s.c} {
			s.expectTrue(intact.isVerified(), intact.name+" is not superseded")
		}
	})
}

// No election replaces the forked tail before E campaigns with it.
func TestForkedTailDoesNotWinAnElection(t *testing.T) {
	runScript(t, func(s *script) {
		forkE(s, 1)
		s.e.eraseCloneEpoch()
		s.allowCandidates()
		s.e.disk.isCatchUpStalled = true
		s.e.start()
		s.runFor(observationPeriod)
		s.a.kill()
		s.startElection(s.e)
		s.expectNoElection()
	})
}

func TestEmptyVoterKeepsNoIncarnationOfAForkBesideRebootedVoters(t *testing.T) {
	for _, batchCount := range []int{1, 50} {
		t.Run(fmt.Sprint(batchCount, " batches"), func(t *testing.T) {
			runScript(t, func(s *script) {
				forkE(s, batchCount)
				applyToEach((*voter).cutPower, s.voters...)
				s.d.wipeDisk()
				applyToEach((*voter).start, s.d, s.e)
				s.runFor(observationPeriod)
				s.startAll()
				s.expectNoElection()
				s.e.restoreOwnDirectory()
				s.e.start()
				s.commitAppend("next")
			})
		})
	}
}

// D takes its target from a set of all voters. Only then does E get the fork.
func TestVoterDoesNotRestoreFromAForkThatArrivesAfterItsFence(t *testing.T) {
	t.Run("of all voters", func(t *testing.T) { runScript(t, func(s *script) { misplaceForkAfterFence(s, func() {}) }) })
	t.Run("of an attested majority", func(t *testing.T) { runScript(t, func(s *script) { misplaceForkAfterFence(s, func() {}, s.a, s.b) }) })
	// This variant reaches the rule for a restore's source. Only its epoch would keep the directory out of a set of all voters.
	t.Run("without an epoch", func(t *testing.T) {
		runScript(t, func(s *script) {
			misplaceForkAfterFence(s, func() {
				s.e.eraseCloneEpoch()
				s.holdMatching(func(sent envelope) bool {
					return sent.Kind == raft.KindIncarnationQueryReply && (sent.sender == s.e || sent.receiver == s.e)
				})
			})
		})
	})
}

func misplaceForkAfterFence(s *script, beforeStart func(), absentVoters ...*voter) {
	s.e.kill()
	forked := s.e.buildForkedDirectory(s.e.disk.data, 1, absentVoters...)
	s.e.start()
	s.holdMessages(raft.KindAppend, s.a, s.c, s.d)
	s.commitAppend("after-the-copy")
	s.allowCandidates()
	s.holdMatching(func(sent envelope) bool {
		return sent.Kind == raft.KindCopy && sent.sender.disk.setAside == nil && sent.receiver.disk.setAside == nil
	})
	s.c.disk.isCatchUpStalled, s.d.disk.isCatchUpStalled = true, true
	applyToEach((*voter).cutPower, s.voters...)
	s.startAll()
	s.waitUntil("C and D restore", func() bool {
		return s.c.summary.Phase == raft.PhaseRestoring && s.d.summary.Phase == raft.PhaseRestoring
	})
	s.e.misplaceDirectory(forked)
	beforeStart()
	s.e.start()
	s.runFor(observationPeriod)
	s.expectTrue(!s.c.isVerified() && !s.d.isVerified(), "C and D wait for a log that was reported")
}
