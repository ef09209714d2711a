package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestDuplicateWaitsWhileTheOwnerRuns(t *testing.T) {
	for name, prepare := range map[string]func(original, duplicate *voter){
		"empty":        func(_, _ *voter) {},
		"same address": func(original, duplicate *voter) { duplicate.address = original.address },
		"copy":         func(original, duplicate *voter) { duplicate.disk.data = original.disk.data.Clone() },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				incarnation, duplicate := s.e.disk.state.Vector[s.e.id], s.e.replaceMachine()
				prepare(s.e, duplicate)
				duplicate.start()
				s.expectNoElection()
				s.expectWaitReason(duplicate, raft.WaitReasonNameInUse)
				s.e.restartProcess()
				s.expectNoElection()
				duplicate.undoReplacement()
				s.expectTrue(s.e.isVerified() && s.a.disk.state.Vector[s.e.id] == incarnation, "E keeps its incarnation")
			})
		})
	}
}

func TestReplacementCopiesTheLogBeforeItRetiresAVoter(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		replacement := s.e.replaceMachine()
		replacement.disk.isCatchUpStalled = true
		replacement.start()
		s.expectNoElection()
		applyToEach((*voter).kill, replacement, s.c, s.d)
		replacement.undoReplacement()
		s.e.start()
		s.commitAppend("on-a-b-e")
	})
}

func TestRetiredVoterReturnsAfterARestart(t *testing.T) {
	runScript(t, func(s *script) {
		s.partitionVoters(s.e)
		replacement := s.e.replaceMachine()
		replacement.start()
		s.waitForVerification(replacement)
		s.network.healCuts()
		s.waitUntil("the previous machine retires", s.e.isRetired)
		s.commitAppend("missed")
		replacement.undoReplacement()
		s.expectNoElection()
		s.expectWaitReason(s.e, raft.WaitReasonRetired)
		s.e.restartProcess()
		s.waitForVerification(s.e)
		s.expectTrue(s.e.storesEvent("missed"), "E has caught up")
	})
}

func TestIntactDisksResumeAfterThreeReplacementsFenceAtOnce(t *testing.T) {
	for _, isSameAddress := range []bool{false, true} {
		t.Run(fmt.Sprint("same address ", isSameAddress), func(t *testing.T) {
			runScript(t, func(s *script) {
				originals, fences := []*voter{s.a, s.b, s.c}, s.holdMatching(func(sent envelope) bool { return sent.sender.isContested() && sent.Flags.Has(raft.FlagOwner) })
				var replacements []*voter
				for _, original := range originals {
					replacement := original.replaceMachine()
					if replacements = append(replacements, replacement); isSameAddress {
						replacement.address = original.address
					}
					s.voters[original.id] = original // The other voters still dial the original.
					replacement.start()
					s.waitUntil("the replacement asks for a takeover", func() bool { return replacement.getWaitReason() == raft.WaitReasonNameInUse })
					replacement.replica.AttestTakeover()
					s.waitUntil("the replacement announces its incarnation", func() bool {
						return replacement.summary.Phase == raft.PhaseFencing && len(replacement.disk.queued) == 0
					})
					replacement.pause()
				}
				for _, fence := range fences.collected {
					s.d.receiveMessage(fence.sender, fence.Message)
				}
				fences.stopCollecting()
				s.runFor(settleDelay)
				applyToEach((*voter).undoReplacement, replacements...)
				s.expectNoElection()
				for _, original := range originals {
					s.expectTrue(original.getWaitReason() == raft.WaitReasonTakeover, original.name+" asks for the attestation")
				}
				s.completeTakeovers()
				s.commitAppend("next")
			})
		})
	}
}

func TestStaleMarkersAreNoLoss(t *testing.T) {
	runScript(t, func(s *script) {
		for _, isReturning := range []bool{false, true} {
			for _, moved := range []*voter{s.a, s.b, s.c} {
				moved.moveVolume(isReturning)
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

func TestDirectoryOfAnIdleCopyDisturbsNobodyAndRecovers(t *testing.T) {
	runScript(t, func(s *script) {
		vector := s.a.disk.state.Vector
		forkE(s, 1)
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
		s.e.address = fmt.Sprint("copy-", s.e.id) // At any other address it would copy the log first.
		s.allowCandidates()
		s.e.disk.isCatchUpStalled = true
		s.e.start()
		s.runFor(observationPeriod)
		s.a.kill()
		s.startElection(s.e)
		s.expectNoElection()
	})
}

func TestAttestedTakeoverOfARunningVoterNeedsOneFence(t *testing.T) {
	runScript(t, func(s *script) {
		s.runUnderLoad(func() {
			number, replacement := s.e.disk.state.Vector[s.e.id].Number, s.e.replaceMachine()
			replacement.start()
			s.runFor(observationPeriod)
			// The replacement's messages are slower than the previous machine's.
			replacement.egress.delay = 10 * time.Millisecond
			replacement.replica.AttestTakeover()
			s.waitUntil("the previous machine retires", s.e.isRetired)
			s.expectTrue(replacement.isVerified() && s.a.disk.state.Vector[s.e.id].Number == number+1<<32, "the replacement has the next incarnation")
		})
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

// C has the same address as in the copy, so it takes its disk for an old image, and repeats the incarnation that the fork states.
// So does D, and the copy ran without A and B.
func TestForkIsNotRecognizedByAnEchoOfItsOwnVector(t *testing.T) {
	runScript(t, func(s *script) {
		for _, moved := range []*voter{s.c, s.d, s.e} {
			moved.address = fmt.Sprint("copy-", moved.id)
			moved.rebootHost()
			s.waitForVerification(moved)
		}
		s.waitForConvergence()
		s.e.kill()
		forked := s.e.buildForkedDirectory(s.e.disk.data, 3, s.a, s.b)
		s.commitAppend("after-the-copy")
		applyToEach((*voter).cutPower, s.voters...)
		s.e.misplaceDirectory(forked)
		s.startAll()
		s.expectNoElection()
	})
}

// The copy ran without A and B, so its directory has their present incarnations. No disk records the last commit.
func TestForkOfABareMajorityDoesNotOutrankRebootedVoters(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		forked := s.e.buildForkedDirectory(s.e.disk.data, 3, s.a, s.b)
		s.e.start()
		for range 2 {
			for _, rebooted := range []*voter{s.c, s.d, s.e} {
				rebooted.rebootHost()
				s.waitForVerification(rebooted)
			}
		}
		s.commitAppend("after-the-copy")
		applyToEach((*voter).cutPower, s.voters...)
		s.e.misplaceDirectory(forked)
		s.startAll()
		s.expectNoElection()
		s.expectWaitReason(s.e, raft.WaitReasonCopiedDirectory)
	})
}

// D takes its target from a set of all voters. Only then does E get the fork.
func TestVoterDoesNotRestoreFromAForkThatArrivesAfterItsFence(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		forked := s.e.buildForkedDirectory(s.e.disk.data, 1)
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
		s.e.start()
		s.runFor(observationPeriod)
		s.expectTrue(!s.c.isVerified() && !s.d.isVerified(), "C and D wait for a log that was reported")
	})
}

// D and E miss an election, and C is rolled back across it. To them, A and B look like two directories of a copy of the cluster.
func TestIntactVotersWithoutProofOfOriginResumeAfterAnAttestation(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.saveDiskImage()
		s.c.rebootHost()
		s.waitForVerification(s.c)
		applyToEach((*voter).kill, s.d, s.e)
		s.a.restartProcess()
		s.electLeader(s.b)
		s.commitAppend("on-a-b-c")
		applyToEach((*voter).cutPower, s.voters...)
		s.c.rollBackDisk()
		s.startAll()
		s.expectNoElection()
		for _, intact := range []*voter{s.a, s.b} {
			s.expectTrue(intact.getWaitReason() == raft.WaitReasonUnprovenOrigin, intact.name+" asks for the attestation")
		}
		s.completeTakeovers()
		s.commitAppend("next")
	})
}
