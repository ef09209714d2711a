package sim

import (
	"maps"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// runClone cuts the power, runs schedule on block-level clones of all disks, and puts the originals back.
// It returns the clones. schedule must commit nothing, because the checker has one log.
func (s *script) runClone(schedule func()) (clones []*vfs.Memory) {
	applyToEach((*voter).cutPower, s.voters...)
	fenced, leaders, votes, filters := s.checker.fenced, maps.Clone(s.checker.leaders), maps.Clone(s.checker.votes), s.filters
	var originals []*vfs.Memory
	for _, v := range s.voters {
		originals, v.disk.data = append(originals, v.disk.data), v.disk.data.Clone()
	}
	s.holdMessages(raft.KindAppend, anyVoter, anyVoter)
	schedule()
	applyToEach((*voter).cutPower, s.voters...)
	for _, member := range s.uplinks {
		member.stop()
	}
	s.runFor(settleDelay)
	for id, v := range s.voters {
		clones, v.disk.data = append(clones, v.disk.data), originals[id]
	}
	s.checker.fenced, s.checker.leaders, s.checker.votes, s.filters = fenced, leaders, votes, filters
	return clones
}

// runDrill returns clones in which E has led a late term, and D has its first batch too.
// The original then commits a batch, which no disk records as committed,
// and its incarnations overtake the clone's. All voters end without power.
func (s *script) runDrill(prepare func()) []*vfs.Memory {
	return s.runDrillAfter(func() {
		prepare()
		s.startAll()
		s.waitForVerification(s.voters...)
	})
}

// runDrillAfter is runDrill on the voters that startClone leaves verified.
func (s *script) runDrillAfter(startClone func()) []*vfs.Memory {
	// At level 4 every disk then records the assignments, so only an epoch can refuse a directory of the clone.
	s.commitAppend("records-the-earlier-commits")
	s.waitForConvergence()
	clones := s.runClone(func() {
		s.allowCandidates()
		startClone()
		for range 5 {
			s.e.restartProcess()
			s.allowCandidates(s.e)
			s.waitUntil("E leads the clone", s.e.isLeading)
		}
		s.filters = nil
		s.holdMessages(raft.KindAppend, s.e, s.a, s.b, s.c)
		s.runFor(5 * settleDelay)
	})
	s.allowCandidates()
	s.startAll()
	s.waitForVerification(s.voters...)
	s.electLeader(s.a)
	s.allowCandidates()
	for range 3 {
		applyToEach((*voter).rebootHost, s.voters...)
		s.waitForVerification(s.voters...)
	}
	applyToEach((*voter).cutPower, s.voters...)
	s.allowAllCandidates()
	return clones
}

func TestDirectoryOfACloneIsDeniedAfterAPowerCut(t *testing.T) {
	for name, prepare := range map[string]func(*script, []*vfs.Memory){
		"alone":                   func(*script, []*vfs.Memory) {},
		"beside another of those": func(s *script, clones []*vfs.Memory) { s.d.misplaceDirectory(clones[s.d.id]) },
		"beside an empty one":     func(s *script, _ []*vfs.Memory) { s.d.wipeDisk() },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				clones := s.runDrill(func() {})
				s.e.misplaceDirectory(clones[s.e.id])
				prepare(s, clones)
				s.startAll()
				s.expectNoElection()
				s.expectWaitReason(s.e, raft.WaitReasonClonedDirectory)
				s.expectTrue(s.a.getWaitReason() == raft.WaitReasonUnprovenDisk, "A waits for the missing voters")
				s.attestAsRequested(s.voters...)
				s.commitAppend("next")
			})
		})
	}
}

func TestAttestationDoesNotConfirmTheEpochOfAClone(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.misplaceDirectory(s.runDrill(func() {})[s.e.id])
		s.startAll()
		s.e.replica.AttestIntact()
		s.expectNoElection()
	})
}

// In the clone, E recovers after the cold start of the others, and so starts no epoch itself.
func TestVoterThatJoinsACloneLaterHasItsEpoch(t *testing.T) {
	runScript(t, func(s *script) {
		clones := s.runDrill(func() {
			replies := s.holdMessages(raft.KindIncarnationQueryReply, anyVoter, s.e)
			s.startAll()
			s.waitForVerification(s.a, s.b, s.c, s.d)
			s.e.rebootHost()
			replies.stopCollecting()
		})
		s.e.misplaceDirectory(clones[s.e.id])
		s.startAll()
		s.expectNoElection()
		s.expectWaitReason(s.e, raft.WaitReasonClonedDirectory)
	})
}

// C and D each have a clone's directory for a while, but never both at once.
func TestWitnessesMustRunAtOneMoment(t *testing.T) {
	runScript(t, func(s *script) {
		clones := s.runDrill(func() {})
		s.e.misplaceDirectory(clones[s.e.id])
		s.e.start()
		var replies []*messageFilter
		for _, witness := range []*voter{s.c, s.d} {
			witness.misplaceDirectory(clones[witness.id])
			replies = append(replies, s.copyMessages(raft.KindEpochReply, witness))
			witness.start()
			s.runFor(10 * settleDelay)
			witness.restoreOwnDirectory()
		}
		s.runFor(settleDelay)
		// A later process of E receives the same replies.
		for range 2 {
			for _, filter := range replies {
				s.deliverMessages(filter)
			}
			s.startAll()
			s.expectNoElection()
			applyToEach((*voter).cutPower, s.voters...)
			s.e.start()
			s.runFor(settleDelay)
		}
	})
}

func TestIntactVotersHaveWitnessesAfterTwoLosses(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).saveDiskImage, s.voters...)
		for round := range 4 {
			applyToEach((*voter).cutPower, s.voters...)
			s.voters[round].rollBackDisk()
			s.voters[round+1].wipeDisk()
			s.startAll()
			s.waitForVerification(s.voters...)
			s.waitForConvergence()
		}
	})
}

func TestRecoveredVotersAreWitnesses(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).rebootHost, s.voters...)
		s.waitForVerification(s.voters...)
		s.runFor(recoveryDelay)
		for _, v := range s.voters[1:] {
			v.restartWiped()
			s.waitForVerification(v)
			s.runFor(recoveryDelay)
			for _, known := range s.a.disk.state.Epochs.Known {
				s.expectTrue(slices.Contains(v.disk.state.Epochs.Known[:], known), v.name+" knows every epoch that A knows")
			}
		}
	})
}

// C and D are rolled back, because empty directories would be witnesses.
func TestOwnerLearnsTheEpochToWhichASecondProcessReported(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).saveDiskImage, s.c, s.d)
		s.allowCandidates()
		s.e.kill()
		second := s.e.replaceMachine()
		second.address = s.e.address
		applyToEach((*voter).rebootHost, s.voters...)
		s.waitForVerification(s.a, s.b, s.c, s.d)
		second.undoReplacement()
		s.e.start()
		s.runFor(observationPeriod)

		applyToEach((*voter).cutPower, s.voters...)
		applyToEach((*voter).rollBackDisk, s.c, s.d)
		s.runFor(settleDelay)
		s.allowAllCandidates()
		s.startAll()
		s.waitForVerification(s.voters...)
	})
}

// E has the directory of a clone beside verified voters, and then all lose power.
func TestDeniedLogThatIsAheadKeepsItsEpoch(t *testing.T) {
	runScript(t, func(s *script) {
		clones := s.runDrill(func() {})
		s.allowCandidates()
		s.startAll()
		s.waitForVerification(s.voters...)
		s.runFor(settleDelay)
		s.e.misplaceDirectory(clones[s.e.id])
		s.e.disk.isCatchUpStalled = true
		s.e.start()
		s.runFor(observationPeriod)
		s.expectWaitReason(s.e, raft.WaitReasonClonedDirectory)
		s.allowAllCandidates()
		applyToEach((*voter).rebootHost, s.voters...)
		s.expectNoElection()
	})
}

func TestLastCopiesAreNotTakenForClonesBesideThreeEmptyDisks(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).rebootHost, s.voters...)
		s.waitForVerification(s.voters...)
		applyToEach((*voter).cutPower, s.voters...)
		for _, v := range []*voter{s.c, s.d, s.e} {
			v.misplaceDirectory(vfs.NewMemory())
		}
		s.startAll()
		s.expectNoElection()
		s.expectWaitReason(s.a, raft.WaitReasonLostMajority)
	})
}

func TestImageWithAnEvictedEpochRecoversBesideVerifiedVoters(t *testing.T) {
	runScript(t, func(s *script) {
		rebootAll := func() {
			applyToEach((*voter).rebootHost, s.voters...)
			s.waitForVerification(s.voters...)
		}
		rebootAll()
		s.e.saveDiskImage()
		epoch := s.e.disk.state.Epochs.Current
		for s.countVoters(func(v *voter) bool { return slices.Contains(v.disk.state.Epochs.Known[:], epoch) }) > 0 {
			rebootAll()
		}
		s.commitAppend("after-the-image")
		s.e.rebootFromImage()
		s.waitForVerification(s.e)
		s.expectTrue(s.e.summary.Generation == 1, "E has recovered as a learner")
	})
}

// D and E miss an election, and C is rolled back across it.
func TestVotersThatAreAheadOfMostPeersResumeAfterAPowerCut(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).rebootHost, s.voters...)
		s.waitForVerification(s.voters...)
		s.c.saveDiskImage()
		s.c.rebootHost()
		s.waitForVerification(s.c)
		s.runFor(recoveryDelay)
		applyToEach((*voter).kill, s.d, s.e)
		applyToEach((*voter).restartProcess, s.a, s.b, s.c)
		s.electLeader(s.b)
		s.commitAppend("on-a-b-c")
		applyToEach((*voter).cutPower, s.voters...)
		s.c.rollBackDisk()
		s.startAll()
		s.commitAppend("next")
	})
}

// B has reported to a fence when C gets a clone's directory. C is rolled back afterwards.
func TestVoterStoresNoIncarnationOfAClone(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.saveDiskImage()
		s.e.cutPower()
		s.partitionVoters(s.a)
		s.proposeAppend(s.a, "uncommitted")
		s.runFor(settleDelay)
		s.a.cutPower()
		s.electLeader(s.b)
		s.commitAppend("in-term-2")

		applyToEach((*voter).cutPower, s.voters...)
		s.network.healCuts()
		replies := s.holdMessages(raft.KindFenceReply, anyVoter, anyVoter)
		s.startAll()
		s.runFor(10 * settleDelay)
		s.c.kill()
		s.cloneNumberIncrement = 1 << 32
		s.c.misplaceDirectory(s.c.buildForkedDirectory(s.c.disk.data, 1))
		s.c.start()
		s.runFor(observationPeriod)
		s.expectTrue(s.b.disk.state.Vector[s.e.id].GetGeneration() == 0, "B has no incarnation of the clone")

		applyToEach((*voter).cutPower, s.voters...)
		s.c.rollBackDisk()
		replies.stopCollecting()
		s.startAll()
		s.commitAppend("next")
	})
}

// The directory has only reported in the clone, so it has a true epoch, and incarnations above those of every voter.
func TestClusterResumesBesideACloneWhoseColdStartWasInterrupted(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).cutPower, s.voters...)
		s.e.misplaceDirectory(s.e.buildForkedDirectory(s.e.disk.data, 0))
		s.startAll()
		s.waitForVerification(s.voters...)
	})
}

func TestClusterResumesAfterTheRemovalOfAnInterruptedClone(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).cutPower, s.voters...)
		s.e.misplaceDirectory(s.e.buildForkedDirectory(s.e.disk.data, 0))
		replies := s.holdMessages(raft.KindIncarnationQueryReply, anyVoter, anyVoter)
		s.startAll()
		s.waitUntil("every voter is superseded", func() bool { return s.countVoters(func(v *voter) bool { return v.disk.state.IsSuperseded }) >= 4 })
		s.e.restoreOwnDirectory()
		replies.stopCollecting()
		s.e.start()
		s.waitForVerification(s.voters...)
	})
}

// Three disks are lost, which no promise covers. D is down while A, B and C reboot.
func TestThreeImagesStopTheClusterBesideOneVoterThatHeardThemVerified(t *testing.T) {
	runScript(t, func(s *script) {
		rolledBack := []*voter{s.a, s.b, s.c}
		var images []*vfs.Memory
		s.d.kill()
		for _, v := range rolledBack {
			images = append(images, v.disk.data.Clone())
			v.rebootHost()
			s.waitForVerification(v)
			s.runFor(recoveryDelay)
		}
		applyToEach((*voter).cutPower, s.voters...)
		s.runFor(settleDelay)
		var originals []*vfs.Memory
		for i, v := range rolledBack {
			originals = append(originals, v.disk.data)
			v.replaceDisk(images[i])
		}
		s.startAll()
		s.expectNoElection()
		s.expectWaitReason(s.a, raft.WaitReasonSupersededDisk)
		for i, v := range rolledBack {
			v.replaceDisk(originals[i])
		}
	})
}
