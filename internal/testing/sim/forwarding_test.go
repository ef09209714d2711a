package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// startForwarding returns the receivers of the leader A.
func (s *script) startForwarding() []*voter {
	s.network.isOrdered = true
	s.a.applyReplicaInput(s.a.replica.ReportQueueing)
	return s.listByRoute(s.a)[s.a.replica.CountDirectRoutes():]
}

func (s *script) getForwarder(receiver *voter) *voter {
	if id := s.a.replica.GetForwarder(receiver.id); id != raft.NoVoter {
		return s.voters[id]
	}
	return nil
}

func TestLinksOfThreeCopiesHoldTheLoadThroughFaultsOfOtherVoters(t *testing.T) {
	for _, name := range []string{"none", "forwarder-paused", "forwarder-killed", "forwarder-late", "forwarders-paused", "receiver-paused", "receivers-cut-from-forwarder"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			experiment := Experiment{FaultName: name, AppendsPerSecond: 400, EventBytes: 8000, LinkCopies: 3, WarmUp: 2 * time.Second, Duration: 4 * time.Second}
			measured := runExperiment(t, experiment, 1, 1)[0]
			if measured.LeaderChangeCount > 0 || measured.RetryCount > 0 || measured.WorstWait > 400*time.Millisecond || measured.SettledP99 > 50*time.Millisecond {
				t.Errorf("measured %+v, expected no leader change, no retry, a WorstWait within 400 ms and a SettledP99 within 50 ms", measured)
			}
		})
	}
}

func TestEqualLinksOfUnderTwoCopiesCauseNoTransfer(t *testing.T) {
	t.Parallel()
	for _, linkCopies := range []float64{0.7, 1.5} {
		experiment := Experiment{FaultName: "none", AppendsPerSecond: 500, EventBytes: 16_000, LinkCopies: linkCopies, WarmUp: 100 * time.Millisecond, Duration: 3 * time.Second}
		if measured := runExperiment(t, experiment, 4, 1)[0]; measured.LeaderChangeCount > 0 || measured.ForwardedBatchCount == 0 {
			t.Errorf("links of %.1f copies measured %+v, expected forwarded batches and no leader change", linkCopies, measured)
		}
	}
}

func TestLeaderSendsEveryCopyWhileItsLinkSuffices(t *testing.T) {
	t.Parallel()
	experiment := Experiment{FaultName: "replica-late", AppendsPerSecond: 400, EventBytes: 8000, LinkCopies: 8, WarmUp: time.Second, Duration: 2 * time.Second}
	if measured := runExperiment(t, experiment, 1, 1)[0]; measured.ForwardedBatchCount > 0 {
		t.Errorf("measured %+v, expected no forwarded batch", measured)
	}
}

func TestForwardingHalvesTheCopiesUntilTheLoadFalls(t *testing.T) {
	runScript(t, func(s *script) {
		receivers := s.startForwarding()
		s.expectTrue(len(receivers) == 2 && s.getForwarder(receivers[0]) != s.getForwarder(receivers[1]), "each of two forwarders has one receiver")
		direct := s.holdMessages(raft.KindAppend, s.a, receivers...)
		s.commitAppends("forwarded", 5)
		s.waitForConvergence()
		s.expectTrue(len(direct.collected) == 0 && s.forwardedBatchCount == 10, "each receiver gets each batch once, from its forwarder")
		s.runFor(3 * observationPeriod)
		s.expectTrue(s.a.replica.CountDirectRoutes() == 4, "an idle leader has only direct routes")
	})
}

// A receiver that took a forwarder's verified incarnation for its own would count as a lost disk.
func TestForwardedAppendStatesNoIncarnationOfTheForwarder(t *testing.T) {
	runScript(t, func(s *script) {
		// Each voter ends with another incarnation number.
		for _, v := range []*voter{s.b, s.c, s.d, s.e, s.b, s.c, s.d, s.b, s.c, s.b} {
			v.rebootHost()
			s.waitForVerification(v)
		}
		s.waitForConvergence()
		forwardedCount := 0
		s.holdMatching(func(sent envelope) bool {
			if sent.Kind == raft.KindForwardedAppend {
				forwardedCount++
				s.expectTrue(sent.VerifiedNumber == 0 || sent.VerifiedNumber == sent.receiver.disk.state.Vector[sent.To].Number, "any verified incarnation is the receiver's")
			}
			return false
		})
		s.startForwarding()
		s.commitAppends("forwarded", 5)
		s.expectTrue(forwardedCount > 0, "appends are forwarded")
	})
}

func TestNewLeaderContinuesForwarding(t *testing.T) {
	runScript(t, func(s *script) {
		s.startForwarding()
		s.commitAppend("first-leader")
		s.a.kill()
		leader := s.waitForLeader()
		s.runFor(2 * raft.HeartbeatInterval)
		s.expectTrue(leader.replica.CountDirectRoutes() == 2, "the new leader sends two copies")
		s.expectTrue(s.followers[0].forwarder.GetLeadership().IsLinkCongested, "a follower knows of the congestion")
	})
}

func TestPausedForwarderIsReplacedWithoutAThirdCopy(t *testing.T) {
	runScript(t, func(s *script) {
		receiver := s.startForwarding()[0]
		paused := s.getForwarder(receiver)
		paused.pause()
		s.proposeAppend(s.a, "during-pause")
		s.expectTrue(s.isCommitted("during-pause"), "the other forwarder and its receiver complete the majority")
		s.runFor(110 * time.Millisecond)
		s.expectTrue(receiver.storesEvent("during-pause") && s.a.replica.CountDirectRoutes() == 2, "the receiver has another forwarder")
	})
}

func TestVoterThatNoForwarderReachesGetsADirectRoute(t *testing.T) {
	runScript(t, func(s *script) {
		receiver := s.startForwarding()[0]
		s.holdMessages(raft.KindForwardedAppend, anyVoter, receiver)
		s.commitAppend("unforwarded")
		s.runFor(time.Second)
		s.expectTrue(receiver.storesEvent("unforwarded") && s.a.replica.CountDirectRoutes() == 3, "only that receiver's route becomes direct")
	})
}

func TestVoterOfTheFirstReleaseTakesNoPartInForwarding(t *testing.T) {
	runScript(t, func(s *script) {
		unsupported := s.holdMatching(func(sent envelope) bool {
			if sent.sender == s.b {
				sent.Flags &^= raft.FlagForwarding
			}
			return sent.receiver == s.b && sent.Kind.IsForwarding()
		})
		s.runFor(2 * raft.HeartbeatInterval)
		receivers := s.startForwarding()
		s.commitAppends("mixed", 3)
		s.waitForConvergence()
		s.expectTrue(len(receivers) == 1 && len(unsupported.collected) == 0 && s.forwardedBatchCount == 3, "B has a direct route, and one other voter a forwarder")
	})
}

func TestForwardedAppendDoesNotWithdrawASuspicion(t *testing.T) {
	runScript(t, func(s *script) {
		receiver := s.startForwarding()[0]
		delayed := s.holdMessages(raft.KindForwardedAppend, anyVoter, receiver)
		s.commitAppend("delayed")
		s.allowCandidates()
		s.partitionVoters(s.a)
		s.waitUntil("the receiver suspects A", func() bool { return receiver.summary.Leader == raft.NoVoter })
		s.deliverMessages(delayed)
		s.expectTrue(receiver.summary.Leader == raft.NoVoter, "the receiver still suspects A")
	})
}

func TestForwarderDoesNotPassOnBatchesOfADeposedLeader(t *testing.T) {
	runScript(t, func(s *script) {
		s.network.isOrdered = true
		s.partitionVoters(s.a)
		s.proposeAppend(s.a, "deposed")
		toC, toOthers := s.holdMessages(raft.KindAppend, s.b, s.c), s.holdMessages(raft.KindAppend, s.b, anyVoter)
		s.holdMessages(raft.KindForwardRequest, s.b, s.c)
		s.startElection(s.b)
		s.waitUntil("B leads", s.b.isLeading)
		s.network.healCuts()
		s.runFor(3 * raft.HeartbeatInterval)

		requests := s.copyMessages(raft.KindForwardRequest, s.b)
		s.b.applyReplicaInput(s.b.replica.ReportQueueing)
		s.runFor(2 * raft.HeartbeatInterval)
		s.expectTrue(slices.ContainsFunc(requests.collected, func(sent envelope) bool { return sent.receiver == s.a && sent.End != sent.Previous }),
			"B asks A to forward the index at which A has its own batch")
		s.deliverMessages(toC)
		s.runFor(settleDelay)
		s.expectTrue(!s.d.storesEvent("deposed") && !s.e.storesEvent("deposed"), "no receiver stores the batch of A")
		toOthers.stopCollecting()
	})
}
