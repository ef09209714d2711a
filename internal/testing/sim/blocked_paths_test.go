package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/pathcheck"
	"github.com/quorlog/quorlog/internal/detect/slowleader"
)

// startPathChecks stands for the checks of the running processes. The paths of the voters that
// isFaulty selects drop the checks and the batches, and carry all other messages.
func (s *script) startPathChecks(isFaulty func(*voter) bool) {
	s.holdMatching(func(sent envelope) bool {
		return len(sent.Batches) > 0 && (isFaulty(sent.sender) || isFaulty(sent.receiver))
	})
	for _, v := range s.voters {
		v.scheduleRepeatedly(pathcheck.CheckInterval, func() {
			for _, peer := range s.voters {
				if v.node.Paths.SetChecked(peer.id, peer != v); !isFaulty(v) && !isFaulty(peer) {
					v.node.Paths.ObserveCheck(peer.id)
					v.node.Paths.ObserveAcknowledgement(peer.id)
				}
			}
		})
	}
}

func (s *script) waitForSuccessorOf(previous *voter) {
	s.waitUntil(previous.name+" resigns", func() bool { return !previous.isLeading() })
	s.expectTrue(s.waitForLeader() != previous, "another voter leads")
}

func TestLeaderWithBlockedPathsIsReplacedDuringAHoldDown(t *testing.T) {
	for name, uncommittedCount := range map[string]int{"idle": 0, "uncommitted batches": 3} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.startPathChecks(func(v *voter) bool { return v == s.a })
				s.a.node.Policy.ExtendHoldDown(s.a.getTime().Add(slowleader.HoldDownDuration))
				s.proposeAppends(s.a, "uncommitted", uncommittedCount)
				s.waitForSuccessorOf(s.a)
				s.commitAppend("after-transfer")
				s.expectNoElection()
				s.expectTerm(2)
			})
		})
	}
}

func TestVoterWithBlockedPathsSucceedsOnlyAfterItsRepair(t *testing.T) {
	runScript(t, func(s *script) {
		faulty := s.b
		s.startPathChecks(func(v *voter) bool { return v == faulty })
		s.expectNoElection()
		s.expectTrue(!s.a.replica.CanSucceed(s.b.id), "B accepts no transfer")
		faulty = nil
		s.waitUntil("B accepts a transfer", func() bool { return s.a.replica.CanSucceed(s.b.id) })
	})
}

func TestVoterWithBlockedPathsCampaignsLast(t *testing.T) {
	runScript(t, func(s *script) {
		s.startPathChecks(func(v *voter) bool { return v == s.b })
		s.expectNoElection()
		s.allowCandidates(s.b)
		s.a.kill()
		s.runFor(time.Second)
		s.expectTerm(1)
		s.waitUntil("B, the only candidate, leads", s.b.isLeading)
		s.allowAllCandidates()
		s.waitForSuccessorOf(s.b)
		s.commitAppend("after-transfer")
	})
}

func TestLeaderStaysAndNamesTheCauseIfAllPathsAreBlocked(t *testing.T) {
	runScript(t, func(s *script) {
		s.startPathChecks(func(*voter) bool { return true })
		s.proposeAppend(s.a, "uncommitted")
		s.expectNoElection()
		s.expectBlockers(s.a, makeBlockers(raft.BlockerPathBlocked, s.b, s.c, s.d, s.e))
	})
}

func TestBlockedPathsThatFollowTheLeadershipCauseFewTransfers(t *testing.T) {
	runScript(t, func(s *script) {
		s.startPathChecks((*voter).isLeading)
		s.runFor(3 * time.Minute)
		electionCount := len(s.checker.leaders)
		s.runFor(time.Minute)
		s.expectTrue(len(s.checker.leaders)-electionCount <= len(s.voters), "each voter transfers at most once a minute")
		s.expectTrue(slices.ContainsFunc(s.voters, func(v *voter) bool { return v.summary.Term > 2 }), "the transfers have continued")
	})
}

func TestLeaderWithBlockedPathsCountsTheVoteOfAnUnfitVoter(t *testing.T) {
	runScript(t, func(s *script) {
		s.makeIneligible(s.d)
		s.e.kill()
		s.startPathChecks(func(v *voter) bool { return v == s.a })
		s.proposeAppend(s.a, "uncommitted")
		s.waitForSuccessorOf(s.a)
		s.commitAppend("after-transfer")
	})
}

// startOutboundFault stands for the checks of the running processes, when only the large packets that faulty sends are dropped.
func (s *script) startOutboundFault(faulty *voter) {
	s.holdMatching(func(sent envelope) bool { return len(sent.Batches) > 0 && sent.sender == faulty })
	for _, v := range s.voters {
		if !v.isRunning {
			continue
		}
		v.scheduleRepeatedly(pathcheck.CheckInterval, func() {
			for _, peer := range s.voters {
				if v.node.Paths.SetChecked(peer.id, peer != v); peer != faulty {
					v.node.Paths.ObserveCheck(peer.id)
				}
				if v != faulty {
					v.node.Paths.ObserveAcknowledgement(peer.id)
				}
			}
		})
	}
}

func TestOneFaultyVoterOfABareMajorityDisqualifiesOnlyItself(t *testing.T) {
	for name, startTransfer := range map[string]func(*script){
		"requested transfer": func(s *script) {
			s.expectTrue(s.a.replica.StartTransfer(s.a.getTime(), s.b.id), "the transfer to B starts")
		},
		"unfit leader": func(s *script) { s.makeIneligible(s.a) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.d.kill()
				s.e.kill()
				s.startOutboundFault(s.c)
				s.expectNoElection()
				s.expectTrue(s.a.replica.IsPathBlocked(s.c.id) && !s.a.replica.CanSucceed(s.c.id), "C accepts no transfer")
				startTransfer(s)
				s.waitUntil("B leads", s.b.isLeading)
				s.commitAppend("after-transfer")
			})
		})
	}
}

func TestOneFaultyVoterOfABareMajorityDelaysNoElection(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		s.startOutboundFault(s.b)
		s.expectNoElection()
		s.a.pause()
		s.runFor(2 * time.Second)
		s.expectTrue(s.c.isLeading() || s.d.isLeading(), "a healthy voter leads")
		s.a.kill()
		s.commitAppend("after-failover")
	})
}
