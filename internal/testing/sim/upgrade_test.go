package sim

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func TestUpgradeRecordsTheOwnersAndFencesNobody(t *testing.T) {
	runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
		s.e.restartWiped()
		s.waitForVerification(s.e)
		s.expectTrue(s.e.summary.Generation == 1 && s.e.disk.state.Epochs == raft.Epochs{}, "E takes generation 1 by itself, and stores no epoch")

		s.d.kill()
		s.upgradeAt = s.now
		s.runFor(observationPeriod)
		s.expectTrue(s.upgradeIndex == 0, "the level stays while D is down")
		s.d.start()
		vector := s.a.disk.state.Vector
		s.waitUntil("the level is raised", func() bool { return s.upgradeIndex != 0 })
		s.commitAppend("level-4")
		s.waitUntil("every slot has a record", func() bool { return len(s.checker.listAssignments(s.checker.getCommit().Index)) == s.voterCount })
		s.runFor(observationPeriod)
		s.expectTrue(s.a.disk.state.Vector == vector, "no voter takes a new incarnation")
	})
}

func TestPowerCutDuringTheUpgradeNeedsNoWitness(t *testing.T) {
	runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
		s.upgradeAt = s.now
		s.waitUntil("the level is raised", func() bool { return s.upgradeIndex != 0 })
		s.proposeAppend(s.a, "level-4")
		s.waitUntil("a voter stores an epoch", func() bool { return s.countVoters(func(v *voter) bool { return v.disk.state.Epochs.Current != 0 }) > 0 })
		applyToEach((*voter).cutPower, s.voters...)
		s.startAll()
		s.waitForVerification(s.voters...)
	})
}

func TestAttestedVoterDoesNotOutrankAReplacementBelowLevel4(t *testing.T) {
	runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
		fences := s.interruptRecoveries(s.e, 3)
		s.e.cutPower()
		fences.stopCollecting()
		replacement := s.e.replaceMachine()
		replacement.address = s.e.address
		commitOnReplacementOfE(s, replacement)
		s.e.start()
		expectAttestedEToWait(s)
	})
}

// The replacement runs v0.2.0, which raises the number by 1.
func TestDirectoryOfAnOldReleaseAcceptsNoAttestation(t *testing.T) {
	runScriptAtLevel(t, wire.FeatureLevel2, func(s *script) {
		s.e.saveDiskImage()
		fences := s.interruptRecoveries(s.e, 3)
		s.e.cutPower()
		fences.stopCollecting()
		replacement := s.e.replaceMachine()
		replacement.address, replacement.disk.data = s.e.address, s.e.disk.images[0].Clone()
		commitOnReplacementOfE(s, replacement)
		s.e.start()
		s.runFor(observationPeriod)
		s.expectWaitReason(s.e, raft.WaitReasonOldRelease, s.a, s.b)
		s.e.replica.AttestIntact()
		s.expectNoElection()
	})
}
