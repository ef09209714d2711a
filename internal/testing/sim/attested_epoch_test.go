package sim

import (
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// resumeOnAttestation starts only voters, which are stopped and have no markers, and attests them.
func (s *script) resumeOnAttestation(voters ...*voter) {
	applyToEach((*voter).start, voters...)
	s.runFor(raft.PauseTimeout)
	s.attestAsRequested(voters...)
	s.waitForVerification(voters...)
	s.runFor(settleDelay) // They write their markers.
}

// commitOnAttestedMajority commits on A, B and C, of whose cold start D and E never hear. All voters end without power.
func (s *script) commitOnAttestedMajority() {
	applyToEach((*voter).saveDiskImage, s.voters...)
	applyToEach((*voter).cutPower, s.voters...)
	s.resumeOnAttestation(s.a, s.b, s.c)
	s.commitAppend("attested")
	applyToEach((*voter).cutPower, s.voters...)
	s.runFor(settleDelay) // A message in flight would state the epoch.
}

// Only C, D and E run in the clone. The original's last batch is on no disk as committed, so no comparison of logs reveals the clone.
func TestDirectoryOfAnAttestedCloneIsDenied(t *testing.T) {
	runScript(t, func(s *script) {
		clones := s.runDrillAfter(func() { s.resumeOnAttestation(s.c, s.d, s.e) })
		s.e.misplaceDirectory(clones[s.e.id])
		s.startAll()
		s.expectNoElection()
		s.expectWaitReason(s.e, raft.WaitReasonClonedDirectory)
		s.expectWaitReason(s.a, raft.WaitReasonUnknownAttestation, s.e)
		s.e.restartWiped()
		s.commitAppend("next")
	})
}

func TestAttestedMajorityResumesAfterAnotherPowerCut(t *testing.T) {
	for name, listWipedVoters := range map[string]func(*script) []*voter{
		"no wipe":   func(*script) []*voter { return nil },
		"one wipe":  func(s *script) []*voter { return []*voter{s.c} },
		"two wipes": func(s *script) []*voter { return []*voter{s.b, s.c} },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.commitOnAttestedMajority()
				applyToEach((*voter).wipeDisk, listWipedVoters(s)...)
				s.startAll()
				s.waitForVerification(s.voters...)
			})
		})
	}
}

func TestAnotherMajorityResumesOnASecondAttestation(t *testing.T) {
	runScript(t, func(s *script) {
		s.commitOnAttestedMajority()
		s.resumeOnAttestation(s.a, s.d, s.e)
		s.commitAppend("next")
	})
}

// The same five disks result if A and B come from a clone, and C is intact. Only the operator knows which directories to empty.
func TestAttestedMajorityWaitsBesideAnImageUntilThatIsEmptied(t *testing.T) {
	runScript(t, func(s *script) {
		s.commitOnAttestedMajority()
		s.c.rollBackDisk()
		s.startAll()
		s.expectNoElection()
		s.expectWaitReason(s.a, raft.WaitReasonClonedDirectory)
		s.expectWaitReason(s.c, raft.WaitReasonUnknownAttestation, s.a, s.b)
		s.attestAsRequested(s.voters...)
		s.expectNoElection()
		s.c.restartWiped()
		s.waitForVerification(s.voters...)
	})
}

func TestKnownImageBesideAnAttestedMajorityNamesTheRemedy(t *testing.T) {
	runScript(t, func(s *script) {
		s.commitOnAttestedMajority()
		s.c.rollBackDisk()
		s.c.disk.data = s.c.rewriteDirectory(s.c.disk.data, func(image raft.DiskImage) raft.DiskWrite {
			image.State.HasLostData = true
			return raft.DiskWrite{State: &image.State}
		})
		s.startAll()
		s.expectNoElection()
		s.expectWaitReason(s.c, raft.WaitReasonUnknownAttestation, s.a, s.b)
		s.attestAsRequested(s.voters...)
		s.waitForVerification(s.voters...)
	})
}

// D reports to the clone's cold start, and stops there. That directory recovers in the original before E gets one from the same clone.
func TestDirectoryThatOnlyReportedInACloneIsNoWitnessAfterItsRecovery(t *testing.T) {
	t.Run("beside verified voters", func(t *testing.T) {
		runScript(t, func(s *script) {
			misplaceTwoDirectoriesOfAClone(s, func() {
				s.startAll()
				s.waitForVerification(s.voters...)
			})
		})
	})
	t.Run("in a cold start", func(t *testing.T) { runScript(t, func(s *script) { misplaceTwoDirectoriesOfAClone(s, func() {}) }) })
}

func misplaceTwoDirectoriesOfAClone(s *script, beforeFirstDirectory func()) {
	clones := s.runDrillAfter(func() {
		s.holdMatching(func(sent envelope) bool {
			return sent.receiver == s.d && (sent.Kind == raft.KindIncarnationQueryReply || sent.Flags.Has(raft.FlagVerified))
		})
		s.startAll()
		s.waitForVerification(s.a, s.b, s.c, s.e)
		s.d.cutPower()
	})
	s.allowCandidates()
	beforeFirstDirectory()
	s.d.misplaceDirectory(clones[s.d.id])
	s.startAll()
	s.waitForVerification(s.voters...)
	s.runFor(recoveryDelay)
	// Each fence spreads the epochs that its reporters know.
	applyToEach((*voter).rebootHost, s.voters...)
	s.waitForVerification(s.voters...)

	applyToEach((*voter).cutPower, s.voters...)
	s.e.misplaceDirectory(clones[s.e.id])
	s.allowAllCandidates()
	s.startAll()
	s.expectNoElection()
	s.expectWaitReason(s.e, raft.WaitReasonClonedDirectory)
}

// E is down while a second process at its address reports to a cold start, and hears no trusted peer before the next one.
func TestEmptyVotersAreWitnessesBesideAnOwnerThatMissedTheEpoch(t *testing.T) {
	runScript(t, func(s *script) {
		s.allowCandidates()
		s.e.kill()
		second := s.e.replaceMachine()
		second.address = s.e.address
		applyToEach((*voter).rebootHost, s.voters...)
		s.waitForVerification(s.a, s.b, s.c, s.d)
		second.undoReplacement()

		applyToEach((*voter).cutPower, s.voters...)
		applyToEach((*voter).wipeDisk, s.c, s.d)
		s.allowAllCandidates()
		s.startAll()
		s.waitForVerification(s.voters...)
	})
}

// The original's voters know of a commit after the copy, but have entered a later term than the clone's without writing in it.
func TestMostUpToDateLogDoesNotReportIfItLacksACommittedBatch(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		forked := s.e.buildForkedDirectory(s.e.disk.data, 1)
		s.e.start()
		for range 3 {
			applyToEach((*voter).rebootHost, s.b, s.c)
			s.waitForVerification(s.b, s.c)
			applyToEach((*voter).rebootHost, s.d, s.e)
			s.waitForVerification(s.d, s.e)
		}
		s.commitAppend("after-the-copy")
		s.holdMessages(raft.KindAppend, s.a, s.c, s.d)
		s.c.disk.isCatchUpStalled, s.d.disk.isCatchUpStalled = true, true
		s.commitAppend("records-that-commit")
		s.holdMessages(raft.KindVoteReply, anyVoter, anyVoter)
		s.a.restartProcess()
		term := s.b.summary.Term
		s.runUntil(10*observationPeriod, func() bool { return s.b.summary.Term > term+6 })
		s.allowCandidates()
		s.runFor(observationPeriod)

		applyToEach((*voter).cutPower, s.voters...)
		s.e.misplaceDirectory(forked)
		s.e.eraseCloneEpoch()
		s.filters = nil
		s.allowAllCandidates()
		s.startAll()
		s.expectNoElection()
		s.expectTrue(len(s.e.replica.ListContradictingPeers()) > 0 && !s.e.isVerified(), "E finds the contradiction")
	})
}

// Three disks are lost, which no promise covers.
func TestDirectoryOfACloneIsNotConfirmedByTwoEmptyOnes(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.misplaceDirectory(s.runDrill(func() {})[s.e.id])
		s.runFor(settleDelay)
		for _, v := range []*voter{s.c, s.d} {
			v.misplaceDirectory(vfs.NewMemory())
		}
		asks := s.copyMessages(raft.KindIncarnationQuery, s.e)
		s.startAll()
		s.expectNoElection()
		s.expectTrue(len(asks.collected) == 0, "E sends no vector")
	})
}
