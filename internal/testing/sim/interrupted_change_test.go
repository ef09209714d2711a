package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// powerCutDelays cover the writes and round trips that follow a proposal.
var powerCutDelays = []time.Duration{0, time.Millisecond, 2 * time.Millisecond, 4 * time.Millisecond, 8 * time.Millisecond, 30 * time.Millisecond}

// cutPowerAfter waits for isStarted and delay, and restarts all voters without markers, after a wipe of wipedVoters.
func (s *script) cutPowerAfter(isStarted func() bool, delay time.Duration, wipedVoters ...*voter) {
	s.waitUntil("the change starts", isStarted)
	s.runFor(delay)
	applyToEach((*voter).cutPower, s.voters...)
	applyToEach((*voter).wipeDisk, wipedVoters...)
	s.runFor(settleDelay)
	s.startAll()
}

func TestPowerCutWhileTwoWipedVotersAreAssigned(t *testing.T) {
	for _, delay := range powerCutDelays {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runScript(t, func(s *script) {
				applyToEach((*voter).restartWiped, s.d, s.e)
				s.cutPowerAfter(func() bool { return len(s.checker.assignments.pending) > 0 }, delay, s.e)
				s.waitForVerification(s.voters...)
			})
		})
	}
}

func TestPowerCutAndTwoWipesDuringTheRiseToLevel4(t *testing.T) {
	for _, delay := range powerCutDelays {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
				s.upgradeAt = s.now
				s.waitUntil("the level is raised", func() bool { return s.upgradeIndex != 0 })
				s.proposeAppend(s.a, "level-4")
				hasEpoch := func(v *voter) bool { return v.disk.state.Epochs.Current != 0 }
				s.cutPowerAfter(func() bool { return s.countVoters(hasEpoch) > 0 }, delay, s.a, s.b)
				s.waitForVerification(s.voters...)
			})
		})
	}
}

// The clone has no epoch. The batches of the first assignments record a commit that it lacks.
func TestDirectoryOfACloneFromBeforeTheUpgradeDoesNotReport(t *testing.T) {
	runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
		clones := s.runDrill(func() {})
		s.startAll()
		s.upgradeAt = s.now
		s.waitUntil("the level is raised", func() bool { return s.upgradeIndex != 0 })
		s.commitAppend("level-4")
		s.waitUntil("every slot has a record", func() bool { return len(s.checker.listAssignments(s.checker.getCommit().Index)) == s.voterCount })
		applyToEach((*voter).cutPower, s.voters...)
		s.e.misplaceDirectory(clones[s.e.id])
		s.runFor(settleDelay)
		s.startAll()
		s.expectNoElection()
		isRefused := len(s.e.replica.ListContradictingPeers()) > 0 || s.e.getWaitReason() == raft.WaitReasonUnprovenOrigin
		s.expectTrue(s.e.summary.Phase != raft.PhaseVerified && isRefused, "E finds the contradiction, or lacks a proof of its origin")
	})
}
