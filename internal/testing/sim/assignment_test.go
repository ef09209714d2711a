package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// assignAndVerify starts learner, and repeats `quorlog voters assign` until it is verified in a new generation.
func (s *script) assignAndVerify(learner *voter) {
	s.commitAssignment(learner)
	s.waitUntil(learner.name+" is verified", func() bool { return learner.isVerified() && !learner.isUnassigned() })
}

func (s *script) commitAssignment(learner *voter) {
	learner.start()
	previous := s.checker.assignments.generations[learner.id]
	s.waitUntil(learner.name+" is assigned", func() bool {
		isAssigned := s.checker.assignments.generations[learner.id] > previous
		if !isAssigned {
			s.assignSlot(learner)
		}
		return isAssigned
	})
}

// holdAssignment returns the first proposal of A for learner, which it does not commit.
func (s *script) holdAssignment(learner *voter) (held raft.Assignment) {
	s.interceptAssignment = func(proposed raft.Assignment) bool { held = proposed; return true }
	learner.start()
	s.a.inviteLearner(learner)
	s.waitUntil("A proposes the assignment", func() bool { return held.Address != "" })
	s.a.cancelInvitation(learner.id)
	s.interceptAssignment = nil
	return held
}

func (s *script) expectAssignmentState(learner *voter, expected raft.AssignmentState) {
	s.t.Helper()
	actual := s.a.replica.PlanAssignment(learner.id).State
	s.expectTrue(actual == expected, fmt.Sprintf("the assignment of %s is in state %s, not %s", learner.name, expected, actual))
}

func TestAllVotersMoveUnderLoad(t *testing.T) {
	for name, relocate := range map[string]func(*voter) *voter{
		"with their disks": func(v *voter) *voter { v.moveVolume(false); return v },
		"to empty disks":   (*voter).replaceMachine,
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.runUnderLoad(func() {
					for _, v := range []*voter{s.e, s.d, s.c, s.b, s.a} {
						if v.isLeading() {
							s.assignSlot(v)
							s.waitUntil("another voter leads", func() bool { return !v.isLeading() && s.findLeader() != nil })
						}
						moved := relocate(v)
						if s.assignAndVerify(moved); moved.isContested() {
							moved.removeRival()
						}
					}
				})
				s.expectTrue(s.checker.assignments.replacementCount == 5, "each slot was assigned once")
			})
		})
	}
}

func TestLostDirectoryAtTheSlotAddressIsAssignedAutomatically(t *testing.T) {
	for name, loseDisk := range map[string]func(*voter){
		"empty":     (*voter).wipeDisk,
		"file copy": func(v *voter) { v.kill(); v.replaceDisk(v.buildFileCopy(v.disk.data)) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				applyToEach(loseDisk, s.d, s.e)
				s.startAll()
				s.waitForVerification(s.d, s.e)
				s.expectTrue(s.d.summary.Generation == 1 && s.e.summary.Generation == 1, "D and E have generation 1")

				applyToEach((*voter).cutPower, s.voters...)
				applyToEach(loseDisk, s.a, s.e)
				s.startAll()
				s.waitForVerification(s.voters...)
			})
		})
	}
}

func TestLearnerThatHeardOfAnAbandonedIncarnationIsAssigned(t *testing.T) {
	runScript(t, func(s *script) {
		s.holdMatching(func(sent envelope) bool {
			if stated := &sent.Vector[s.e.id]; sent.sender == s.d && sent.receiver == s.e && stated.Number == 1 {
				stated.Number++
			}
			return false
		})
		s.e.restartWiped()
		s.waitForVerification(s.e)
	})
}

func TestCopyOfTheClusterElectsNoLeader(t *testing.T) {
	for name, expected := range map[string]raft.WaitReason{"other addresses": raft.WaitReasonUnassignedAddress, "file copies": raft.WaitReasonLostMajority} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.skipsDialCheck = true
				applyToEach((*voter).cutPower, s.voters...)
				for _, v := range s.voters {
					if expected == raft.WaitReasonUnassignedAddress {
						v.moveVolume(false)
					} else {
						v.misplaceDirectory(v.buildFileCopy(v.disk.data))
					}
				}
				s.startAll()
				s.expectNoElection()
				for _, v := range s.voters {
					s.expectWaitReason(v, expected)
					v.replica.AttestIntact()
				}
				s.expectNoElection()
			})
		})
	}
}

// commitAssignmentOnABE leaves the replacement of E assigned, and a batch that only A, B and the previous machine have.
func commitAssignmentOnABE(s *script) (replacement *voter) {
	replacement = s.e.replaceMachine()
	assignment := s.holdAssignment(replacement)
	replacement.disk.isCatchUpStalled = true
	s.holdMessages(raft.KindAppend, s.a, s.c, s.d, replacement)
	s.holdMessages(raft.KindIncarnationQueryReply, s.a, replacement)
	s.holdMessages(raft.KindIncarnationQueryReply, s.b, replacement)
	s.commitAppend("on-a-b-e")
	s.a.proposeAssignment(assignment)
	s.waitUntil("the replacement stores its generation", func() bool { return replacement.disk.state.Vector[s.e.id].GetGeneration() == 1 })
	s.runFor(raft.PauseTimeout)
	applyToEach((*voter).kill, s.a, s.b, s.e)
	return replacement
}

func TestLearnerThatHasCaughtUpFencesBeforeItVotes(t *testing.T) {
	runScript(t, func(s *script) {
		replacement := commitAssignmentOnABE(s)
		s.expectNoElection()
		s.expectWaitReason(replacement, raft.WaitReasonLostDisk, s.a, s.b)
	})
}

func TestNewOwnerIsNotIntactAfterAnAttestation(t *testing.T) {
	runScript(t, func(s *script) {
		replacement := commitAssignmentOnABE(s)
		replacement.rebootHost()
		replacement.replica.AttestIntact()
		s.expectNoElection()
	})
}

func TestReplacedDirectoryStaysALearner(t *testing.T) {
	for name, restart := range map[string]func(*voter){"running": func(*voter) {}, "with marker": (*voter).restartProcess, "without marker": (*voter).rebootHost} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.partitionVoters(s.e)
				replacement := s.e.replaceMachine()
				s.assignAndVerify(replacement)
				incarnation := replacement.disk.state.Vector[replacement.id]
				s.network.healCuts()
				restart(s.e)
				s.expectNoElection()
				s.expectWaitReason(s.e, raft.WaitReasonUnassignedAddress)
				s.expectTrue(replacement.isVerified() && s.a.disk.state.Vector[s.e.id] == incarnation, "the replacement keeps its incarnation")

				s.commitAppend("missed")
				replacement.undoReplacement()
				s.assignAndVerify(s.e)
				s.expectTrue(s.e.storesEvent("missed") && s.e.summary.Generation == 2, "E has caught up in generation 2")
			})
		})
	}
}

func TestReplacedDirectoryAtTheSlotAddressNeedsANewGeneration(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.saveDiskImage()
		s.e.restartWiped()
		s.waitForVerification(s.e)
		s.e.rebootFromImage()
		s.waitForVerification(s.e)
		s.expectTrue(s.e.summary.Generation == 2, "the first directory returns in generation 2")
	})
}

func TestAssignmentIsOnlyForTheDirectoryThatItNames(t *testing.T) {
	runScript(t, func(s *script) {
		replacement := s.e.replaceMachine()
		assignment := s.holdAssignment(replacement)
		replacement.wipeDisk()
		s.a.proposeAssignment(assignment)
		s.runFor(raft.PauseTimeout)
		replacement.start()
		s.waitForVerification(replacement)
		s.expectTrue(replacement.summary.Generation == 2, "the second directory has generation 2")
	})
}

func TestUncommittedAssignmentGivesNoGeneration(t *testing.T) {
	runScript(t, func(s *script) {
		replacement := s.e.replaceMachine()
		s.holdMessages(raft.KindAppend, s.a, anyVoter)
		replacement.start()
		s.a.inviteLearner(replacement)
		s.waitUntil("A proposes the assignment", func() bool { return s.checker.hasPendingProposal(s.e.id) })
		s.runFor(raft.PauseTimeout)
		s.a.kill()
		s.electLeader(s.b)
		s.commitAppend("next")
		s.expectTrue(s.e.isVerified() && replacement.summary.IsInert, "E keeps its slot")
	})
}

func TestVoterThatForgetsAnAssignmentDoesNotCountThePreviousOwner(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.saveDiskImage()
		s.partitionVoters(s.d, s.e)
		replacement := s.e.replaceMachine()
		s.assignAndVerify(replacement)
		s.commitAppend("after-the-assignment")
		s.partitionVoters(s.c, s.d, s.e)
		s.c.rebootFromImage()
		s.expectNoElection()
		s.expectTrue(!s.c.isVerified(), "C does not recover from D and the previous machine")
	})
}

// https://github.com/nats-io/nats-server/issues/7545
func TestReplacingAPartitionedLeaderLosesNothing(t *testing.T) {
	runScript(t, func(s *script) {
		s.skipsDialCheck = true
		s.runUnderLoad(func() {
			s.a.pause()
			s.partitionVoters(s.a, s.b)
			s.electLeader(s.c)
			replacement := s.a.replaceMachine()
			s.commitAssignment(replacement)
			s.waitUntil("the replacement has fenced", func() bool { return replacement.summary.Phase == raft.PhaseRestoring || replacement.isVerified() })
			applyToEach((*voter).restartProcess, replacement, s.c)
			// The previous machine now reaches a majority, of which only C knows the assignment.
			s.partitionVoters(s.a, s.b, s.c)
			s.a.resume()
			s.waitUntil("the previous machine is inert", func() bool { return s.a.summary.IsInert })
			s.partitionVoters(s.a, s.d)
			s.waitForVerification(replacement)
		})
	})
}

func TestImageFromBeforeTheAssignmentRecoversAgain(t *testing.T) {
	runScript(t, func(s *script) {
		replacement := s.e.replaceMachine()
		assignment := s.holdAssignment(replacement)
		replacement.saveDiskImage()
		s.a.proposeAssignment(assignment)
		s.waitForVerification(replacement)
		replacement.removeRival()
		s.holdMessages(raft.KindAppend, s.a, s.c, s.d)
		s.commitAppend("on-a-b-and-the-replacement")
		s.partitionVoters(s.a, s.b)
		replacement.rebootFromImage()
		s.expectNoElection()
	})
}

func TestDelayedAssignmentDoesNotUndoALaterOne(t *testing.T) {
	runScript(t, func(s *script) {
		first := s.e.replaceMachine()
		delayed := s.holdAssignment(first)
		first.undoReplacement()
		second := s.e.replaceMachine()
		s.assignAndVerify(second)
		s.a.proposeAssignment(delayed)
		s.runFor(observationPeriod)
		s.expectTrue(second.isVerified() && s.checker.assignments.replacementCount == 1, "the second machine keeps the slot")

		s.a.replica.InviteLearner(s.a.getTime(), s.e.id, s.e.address, 0)
		s.expectAssignmentState(s.e, raft.AssignmentConflict)
	})
}

func TestAssignmentWaitsForAMajorityOfOtherVoters(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).kill, s.c, s.d)
		replacement := s.e.replaceMachine()
		replacement.start()
		s.a.inviteLearner(replacement)
		s.runFor(observationPeriod)
		s.expectAssignmentState(replacement, raft.AssignmentAwaitsVoters)
		s.expectTrue(s.e.isVerified(), "E keeps its slot")
		s.c.start()
		s.waitForVerification(replacement)
	})
}

func TestRunningOwnerIsNotDisplacedWhileAnotherSlotRecovers(t *testing.T) {
	runScript(t, func(s *script) {
		fences := s.holdMessages(raft.KindFence, s.d, anyVoter)
		s.d.restartWiped()
		s.waitUntil("D fences", func() bool { return len(fences.collected) > 0 })
		replacement := s.e.replaceMachine()
		replacement.start()
		s.a.inviteLearner(replacement)
		s.runFor(observationPeriod)
		s.expectAssignmentState(replacement, raft.AssignmentAwaitsRecovery)
		fences.stopCollecting()
		s.waitForVerification(s.d, replacement)
	})
}

func TestConcurrentAssignmentsLeaveAMajority(t *testing.T) {
	runScript(t, func(s *script) {
		var assignments []raft.Assignment
		for _, v := range []*voter{s.c, s.d, s.e} {
			assignments = append(assignments, s.holdAssignment(v.replaceMachine()))
		}
		for _, assignment := range assignments {
			s.a.proposeAssignment(assignment)
		}
		s.runFor(observationPeriod)
		s.expectTrue(s.checker.assignments.replacementCount == 1, "only the first assignment takes effect")
	})
}

func TestLearnerCopiesTheLogBeforeItIsAssigned(t *testing.T) {
	runScript(t, func(s *script) {
		replacement := s.e.replaceMachine()
		replacement.disk.isCatchUpStalled = true
		replacement.start()
		s.a.inviteLearner(replacement)
		s.runFor(observationPeriod)
		s.expectAssignmentState(replacement, raft.AssignmentCopying)
		s.expectTrue(s.e.isVerified(), "E keeps its slot")
	})
}

func TestSecondProcessDoesNotDisplaceARunningOwner(t *testing.T) {
	for name, prepare := range map[string]func(original, duplicate *voter){
		"empty":        func(_, _ *voter) {},
		"clone":        func(original, duplicate *voter) { duplicate.disk.data = original.disk.data.Clone() },
		"same address": func(original, duplicate *voter) { duplicate.address = original.address },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				incarnation, duplicate := s.e.disk.state.Vector[s.e.id], s.e.replaceMachine()
				prepare(s.e, duplicate)
				duplicate.start()
				for range 4 {
					s.runFor(2 * raft.PauseTimeout)
					(&faultInjector{cluster: s.cluster}).changeResolution()
				}
				s.expectTrue(duplicate.summary.Phase == raft.PhaseLearning, "the second process is a learner")
				duplicate.undoReplacement()
				s.expectTrue(s.e.isVerified() && s.a.disk.state.Vector[s.e.id] == incarnation, "E keeps its incarnation")
			})
		})
	}
}

func TestProcessAtAnotherAddressDoesNotReportForTheOnlyCopy(t *testing.T) {
	runScript(t, func(s *script) {
		s.skipsDialCheck = true
		leaveOnlyCopyOnE(s)
		replacement := s.e.replaceMachine()
		// The other voters reach it, as through a stale DNS entry.
		s.holdMatching(func(sent envelope) bool {
			if sent.receiver == s.e {
				sent.receiver, sent.receiverAddress = replacement, replacement.address
				sent.sender.schedule(0, func() { sent.sender.sendMessage(sent) })
			}
			return false
		})
		s.network.healCuts()
		s.e.pause()
		replacement.start()
		s.expectNoElection()
		s.expectWaitReason(replacement, raft.WaitReasonUnassignedAddress)
		s.expectWaitReason(s.a, raft.WaitReasonUnprovenDisk, s.e)
		replacement.undoReplacement()
	})
}

func TestVoterThatMissedEveryMoveFindsItsPeers(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.cutPower()
		for _, v := range []*voter{s.d, s.c, s.b, s.a} {
			replacement := v.replaceMachine()
			s.assignAndVerify(replacement)
			replacement.removeRival()
		}
		applyToEach((*voter).cutPower, s.voters...)
		s.startAll()
		s.waitForVerification(s.voters...)
	})
}

func TestFormerOwnerWithAMarkerIsAssignedAfterAllPeersMoved(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		successor := s.e.replaceMachine()
		s.assignAndVerify(successor)
		for _, v := range []*voter{s.d, s.c, s.b, s.a} {
			replacement := v.replaceMachine()
			s.assignAndVerify(replacement)
			replacement.removeRival()
		}
		successor.undoReplacement()
		s.assignAndVerify(s.e)
	})
}

// https://github.com/RedisLabs/redisraft/issues/44
func TestMixedFaultsLeaveOneHistory(t *testing.T) {
	runScript(t, func(s *script) {
		s.runUnderLoad(func() {
			faults := &faultInjector{cluster: s.cluster}
			faults.injectFaults(200*time.Millisecond, faults.pauseHost, faults.killVoter, faults.partitionHosts, faults.duplicateVoter)
			s.runFor(faultDuration)
			faults.isStopped = true
		})
	})
}
