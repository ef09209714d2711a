package sim

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func TestReplacedMachineStaysRetired(t *testing.T) {
	for name, restart := range map[string]func(*voter){"with marker": (*voter).restartProcess, "without marker": (*voter).rebootHost} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.partitionVoters(s.e)
				replacement := s.e.replaceMachine()
				replacement.start()
				s.waitForVerification(replacement)
				incarnation := replacement.disk.state.Vector[replacement.id]

				s.network.healCuts()
				restart(s.e)
				s.waitUntil("the previous machine retires", s.e.isRetired)
				s.runFor(settleDelay)
				restart(s.e)
				s.waitUntil("the previous machine retires again", s.e.isRetired)
				s.expectWaitReason(s.e, raft.WaitReasonRetired)
				s.expectNoElection()
				s.expectTrue(replacement.isVerified() && s.a.disk.state.Vector[replacement.id] == incarnation, "the replacement keeps its incarnation")
			})
		})
	}
}

func TestReplacementDoesNotStandInForMachineWithTheOnlyCopy(t *testing.T) {
	runScript(t, func(s *script) {
		leaveOnlyCopyOnE(s)
		replacement := s.e.replaceMachine()
		replacement.start()
		s.expectNoElection()
		s.expectWaitReason(replacement, raft.WaitReasonTakeover)
		s.expectWaitReason(s.a, raft.WaitReasonUnprovenDisk, s.e)

		s.network.healCuts()
		s.waitForVerification(s.a, s.b, s.c, s.d)
		s.runFor(observationPeriod)
		replacement.removeRival()
		s.waitForVerification(replacement)
		s.expectTrue(replacement.storesEvent("on-a-b-e"), "the replacement has the event")
	})
}

func TestAttestedTakeoverCompletesTheVoterSet(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		applyToEach((*voter).rebootHost, s.a, s.b, s.c, s.d)
		replacement := s.e.replaceMachine()
		replacement.start()
		s.expectNoElection()
		s.expectWaitReason(replacement, raft.WaitReasonTakeover)
		replacement.replica.AttestTakeover()
		s.waitForVerification(s.voters...)
		s.commitAppend("next")
	})
}

// https://github.com/nats-io/nats-server/issues/7545
func TestReplacingTheLeaderAmidPartitionsAndKillsLosesNothing(t *testing.T) {
	runScript(t, func(s *script) {
		s.runUnderLoad(func() {
			replacement := s.a.replaceMachine()
			s.partitionVoters(s.a, s.b)
			replacement.start()
			s.waitUntil("the replacement restores", func() bool { return replacement.summary.Phase == raft.PhaseRestoring })
			applyToEach((*voter).restartProcess, replacement, s.c)
			// The previous machine now reaches a majority, of which only C knows the fence.
			s.partitionVoters(s.a, s.b, s.c)
			s.waitUntil("the previous machine stops voting", func() bool { return !s.a.isVerified() })
			s.partitionVoters(s.a, s.d)
			s.waitForVerification(replacement)
			s.partitionVoters(s.d)
			s.waitUntil("the previous machine retires", s.a.isRetired)
		})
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

// The previous machine stays reachable while its replacement restores, so either may keep the name, but only once.
func TestReplacedLeaderAndItsReplacementDoNotAlternate(t *testing.T) {
	runScript(t, func(s *script) {
		s.runUnderLoad(func() {
			replacement := s.a.replaceMachine()
			s.partitionVoters(s.a, s.b)
			replacement.start()
			s.waitUntil("the replacement restores", func() bool { return replacement.summary.Phase == raft.PhaseRestoring })
			applyToEach((*voter).restartProcess, replacement, s.c)
			s.partitionVoters(s.a, s.b, s.c)
			s.waitUntil("the previous machine stops voting", func() bool { return !s.a.isVerified() })
			s.partitionVoters(s.d)
			s.waitUntil("one machine is verified", func() bool { return s.a.isVerified() || replacement.isVerified() })
			owner, other := replacement, s.a
			if s.a.isVerified() {
				owner, other = other, owner
			}
			s.waitUntil("the other machine is displaced", func() bool { return other.summary.IsDisplaced })
			incarnation := owner.disk.state.Vector[owner.id]
			s.runFor(2 * observationPeriod)
			s.expectTrue(owner.isVerified() && !other.isVerified() && s.b.disk.state.Vector[owner.id] == incarnation, "the owner keeps its incarnation")
		})
	})
}

// restartAfterAbandonedReplacement leaves E superseded and waiting for a takeover, with C and D down.
func restartAfterAbandonedReplacement(s *script) {
	s.e.kill()
	replacement := s.e.replaceMachine()
	replacement.start()
	s.waitForVerification(replacement)
	s.runFor(settleDelay)
	applyToEach((*voter).kill, s.c, s.d)
	replacement.undoReplacement()
	s.e.start()
	s.runFor(observationPeriod)
	s.expectWaitReason(s.e, raft.WaitReasonTakeover, s.c, s.d)
}

func TestTakeoverDoesNotDisplaceALaterReplacement(t *testing.T) {
	runScript(t, func(s *script) {
		restartAfterAbandonedReplacement(s)
		s.e.replica.AttestTakeover()
		s.partitionVoters(s.e)
		applyToEach((*voter).start, s.c, s.d)
		replacement := s.e.replaceMachine()
		replacement.start()
		s.waitForVerification(replacement)
		s.runFor(observationPeriod)
		s.network.healCuts()
		s.waitUntil("the previous machine retires", s.e.isRetired)
		s.expectTrue(replacement.isVerified(), "the replacement keeps its name")
		s.runFor(observationPeriod)
		s.e.replica.AttestTakeover()
		s.waitForVerification(s.e)
	})
}

func TestTakeoverEndsWithAnIncarnationThatFollowsIt(t *testing.T) {
	runScript(t, func(s *script) {
		replacement := s.e.replaceMachine()
		replacement.start()
		s.runFor(observationPeriod)
		s.partitionVoters(replacement)
		replacement.replica.AttestTakeover()
		s.e.rebootHost()
		s.runFor(observationPeriod)
		s.waitForVerification(s.e)
		s.network.healCuts()
		s.runFor(observationPeriod)
		s.expectWaitReason(replacement, raft.WaitReasonNameInUse)
		replacement.replica.AttestTakeover()
		s.waitForVerification(replacement)
	})
}

// A later replacement can have a lower incarnation than one that only a minority has stored.
func TestTakeoverOfASupersededDirectoryExpiresWithoutAMajority(t *testing.T) {
	runScript(t, func(s *script) {
		restartAfterAbandonedReplacement(s)
		s.e.replica.AttestTakeover()
		s.partitionVoters(s.e)
		s.runFor(observationPeriod)
		s.network.healCuts()
		s.runFor(observationPeriod)
		s.expectWaitReason(s.e, raft.WaitReasonTakeover, s.c, s.d)
		s.e.replica.AttestTakeover()
		s.c.rebootHost()
		s.runFor(observationPeriod)
		s.expectWaitReason(s.e, raft.WaitReasonLostDisk, s.d)
		s.d.rebootHost()
		s.waitForVerification(s.voters...)
	})
}
