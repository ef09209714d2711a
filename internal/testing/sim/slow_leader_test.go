package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/slowleader"
)

func TestSlowLeaderIsReplacedOnceWithinThreeSeconds(t *testing.T) {
	for _, name := range []string{
		"leader-late", "leader-lossy", "leader-lossy-ingress", "leader-half-cpu", "leader-stutters", "leader-tenth-cpu",
		"leader-small-link", "leader-tiny-link", "leader-keeps-pausing",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for index, measured := range runExperiment(t, Experiment{FaultName: name, AppendsPerSecond: 500, WarmUp: time.Second, Duration: 5 * time.Second}, 1, 2) {
				if measured.LeaderChangeCount != 1 || 2*measured.SettledP99 > 3*measured.BaselineP99 {
					t.Errorf("seed %d measured %+v, expected one leader change and a SettledP99 within 1.5 times BaselineP99", 1+index, measured)
				}
			}
		})
	}
}

func TestLeaderStaysUnlessAnotherVoterWouldDoBetter(t *testing.T) {
	for _, name := range []string{
		"all-voters-late", "all-voters-lossy", "all-voters-very-lossy", "all-voters-small-links", "leader-slow-cpu",
		"replica-late", "one-link-late", "gateway-late", "noisy-network", "leader-paused", "leader-paused-under-loss",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for index, measured := range measureFault(t, name, 6*time.Second, 2) {
				if measured.LeaderChangeCount > 0 {
					t.Errorf("seed %d measured %+v, expected no leader change", 1+index, measured)
				}
			}
		})
	}
}

func TestFaultThatFollowsTheLeaderCausesOneChangeInEachHoldDown(t *testing.T) {
	t.Parallel()
	for duration, expectedCount := range map[time.Duration]int{slowleader.HoldDownDuration: 1, slowleader.HoldDownDuration + 10*time.Second: 2} {
		measured := runExperiment(t, Experiment{FaultName: "every-leader-late", AppendsPerSecond: 1, WarmUp: time.Second, Duration: duration}, 1, 1)[0]
		if measured.LeaderChangeCount != expectedCount {
			t.Errorf("%d leader changes in %s, expected %d", measured.LeaderChangeCount, duration, expectedCount)
		}
	}
}

func TestSwitchReplacesAPausedLeaderOnce(t *testing.T) {
	for name, maxWait := range map[string]time.Duration{"leader-paused": 200 * time.Millisecond, "every-leader-pauses": time.Second} {
		experiment := Experiment{FaultName: name, AppendsPerSecond: 200, WarmUp: time.Second, Duration: 8 * time.Second, ReplacesPausedLeader: true}
		for index, measured := range runExperiment(t, experiment, 1, 2) {
			if measured.LeaderChangeCount != 1 || measured.WorstWait > maxWait {
				t.Errorf("%s with seed %d measured %+v, expected one leader change and waits of at most %s", name, 1+index, measured, maxWait)
			}
		}
	}
}

func (s *script) pauseOnce(v *voter, duration time.Duration) {
	v.pause()
	s.runFor(duration)
	v.resume()
	s.runFor(time.Second)
}

func TestLeadershipDoesNotReturnToAVoterThatKeepsPausing(t *testing.T) {
	runScript(t, func(s *script) {
		s.network.isOrdered = true
		s.pauseOnce(s.a, toleratedPause)
		s.expectTerm(1)
		s.pauseOnce(s.a, toleratedPause)
		s.expectTerm(2)
		s.expectTrue(slices.ContainsFunc(s.c.node.ListSlowVoters(), func(slow service.SlowVoter) bool {
			return slow.Name == s.a.name && slow.Cause == service.SlowPauses
		}), "a replica lists A as slow")
		for range 3 {
			leader := s.waitForLeader()
			leader.applyReplicaInput(func(now clock.Instant) { leader.replica.StartTransfer(now, raft.NoVoter) })
			s.runFor(time.Second)
			s.expectTrue(!leader.isLeading() && !s.a.isLeading(), "a transfer selects a voter other than A")
		}
		s.waitForLeader().kill()
		s.expectTrue(s.waitForLeader() != s.a, "an election selects a voter other than A")
	})
}

func TestRestartedVoterLearnsTheHoldDown(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.egress.linkConditions = lateLink
		s.waitUntil("A has transferred", func() bool { return !s.a.isLeading() })
		s.a.egress = link{}
		leader := s.waitForLeader()
		s.a.restartProcess()
		leader.egress.linkConditions = lateLink
		s.runFor(5 * time.Second)
		s.expectTerm(2)
		s.expectTrue(s.a.node.Policy.GetHoldDown() > slowleader.HoldDownDuration-10*time.Second, "A knows the hold-down")
		evidence, waitReason := leader.node.Policy.FindWaitReason()
		s.expectTrue(evidence.Cause == service.SlowDelay && waitReason == slowleader.WaitReasonHoldDown, "the leader reports why it stays")
	})
}

func TestVoterThatWasPausedDuringAWriteDoesNotBlameItsDisk(t *testing.T) {
	runScript(t, func(s *script) {
		s.allowCandidates()
		s.runUnderLoad(func() {
			s.waitUntil("A is writing", func() bool { return s.a.summary.BacklogBytes > 0 })
			s.a.pause()
			s.runFor(4 * time.Second)
			s.a.node.Tick(s.a.getTime(), slowleader.CPUUsage{})
			s.expectTrue(!s.a.replica.GetSummary().IsTransferring, "A starts no transfer")
			s.a.resume()
		})
	})
}
