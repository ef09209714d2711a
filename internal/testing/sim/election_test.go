package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// This is figure 8 of the Raft paper.
func TestBatchOfEarlierTermDoesNotCommitByCount(t *testing.T) {
	runScript(t, func(s *script) {
		s.partitionVoters(s.a, s.b)
		s.proposeAppend(s.a, "term-1")
		s.a.kill()
		appendsOfE := s.holdMessages(raft.KindAppend, s.e, anyVoter)
		s.startElection(s.e)
		s.waitUntil("E leads term 2", s.e.isLeading)
		s.runFor(settleDelay)
		s.e.kill()
		appendsOfE.stopCollecting()

		s.holdMatching(func(sent envelope) bool { return len(sent.Batches) > 0 && sent.Batches[0].Term() == 3 })
		s.network.healCuts()
		s.a.start()
		s.startElection(s.a)
		s.waitUntil("A leads term 3", s.a.isLeading)
		s.runFor(recoveryDelay)
		s.expectTrue(s.countVoters(func(v *voter) bool { return v.storesEvent("term-1") }) == 4, "four voters store the batch of term 1")

		s.a.kill()
		s.e.start()
		s.electLeader(s.e)
		s.expectTrue(!s.isCommitted("term-1"), "the batch of term 1 never committed")
	})
}

func TestSyncOfTruncatedBatchDoesNotAcknowledgeItsReplacement(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.disk.isStalled = true
		s.partitionVoters(s.a, s.c)
		s.proposeAppend(s.a, "truncated")
		s.a.kill()
		s.network.healCuts()
		s.holdMessages(raft.KindAppend, s.b, s.e)
		s.startElection(s.b)
		s.waitUntil("C follows B", func() bool { return s.c.summary.Leader == s.b.id })
		s.runFor(settleDelay)

		s.c.disk.isStalled = false
		s.waitUntil("C syncs the truncated batch", func() bool { return s.c.storesEvent("truncated") })
		s.c.disk.isStalled = true
		s.runFor(recoveryDelay)
		s.expectTrue(s.b.isLeading() && !s.b.summary.IsServing, "the first batch of B waits for the disk of C")
	})
}

func TestCandidateIsNotElectedBeforeItsTermIsDurable(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.kill()
		s.b.disk.isStalled = true
		s.startElection(s.b)
		s.expectNoElection()
		s.expectTrue(s.b.summary.Term == 2 && s.c.summary.Term == 1, "only B is in term 2")
		s.b.restartProcess()
		s.b.disk.isStalled = false
		s.electLeader(s.b)
		s.expectTerm(2)
	})
}

// Pre-votes compare logs too, so the log of B falls behind only after B has collected them.
func TestCandidateThatLacksCommittedBatchGetsNoVote(t *testing.T) {
	runScript(t, func(s *script) {
		preVotes := s.holdMessages(raft.KindPreVoteReply, anyVoter, s.b)
		s.partitionVoters(s.a)
		s.startElection(s.b)
		s.runFor(recoveryDelay)
		s.network.healCuts()
		s.network.cutBothWays(s.a.host, s.b.host)
		s.commitAppend("not-on-b")
		s.runFor(recoveryDelay)
		s.allowCandidates()
		s.deliverMessages(preVotes)
		s.expectTrue(s.b.summary.Term == 2, "B campaigns")
		s.expectNoElection()
	})
}

// https://github.com/hashicorp/raft/issues/661
func TestCrashAtEachWriteOfVoteNeverGivesTwoVotes(t *testing.T) {
	for name, restart := range map[string]func(*voter){"kill": (*voter).start, "power loss": (*voter).rebootHost} {
		runCrash := func(crashPoint string, crash func(*script)) {
			t.Run(name+" after "+crashPoint, func(t *testing.T) {
				runScript(t, func(s *script) {
					requestsOfB, requestsOfD := splitVotes(s)
					s.network.isCut[s.b.index][s.c.index] = true
					s.holdMessages(raft.KindAppend, s.b, anyVoter)
					s.deliverMessages(requestsOfB)
					crash(s)
					restart(s.c)
					s.waitForVerification(s.c)
					s.deliverMessages(requestsOfD)
					s.runFor(recoveryDelay)
				})
			})
		}
		for operationCount := range 14 {
			runCrash(fmt.Sprint(operationCount, " operations"), func(s *script) { s.c.killAfter(operationCount) })
		}
		runCrash("the reply", func(s *script) {
			s.waitUntil("B leads", s.b.isLeading)
			s.c.kill()
		})
	}
}

// https://github.com/etcd-io/etcd/issues/20418
func TestDelayedHeartbeatRepliesConfirmNoLaterRead(t *testing.T) {
	runScript(t, func(s *script) {
		var isEarlierConfirmed, isLaterConfirmed bool
		replies := s.holdMessages(raft.KindHeartbeatReply, anyVoter, s.a)
		s.readVoter(s.a, func(event.LogPosition) { isEarlierConfirmed = true })
		s.runFor(2 * raft.HeartbeatInterval)
		s.a.pause()
		s.runFor(settleDelay)
		s.partitionVoters(s.a)
		s.electLeader(s.b)
		s.commitAppend("not-on-a")

		s.a.resume()
		s.readVoter(s.a, func(event.LogPosition) { isLaterConfirmed = true })
		s.deliverMessages(replies)
		s.runFor(observationPeriod)
		s.expectTrue(isEarlierConfirmed && !isLaterConfirmed, "the replies confirm only the read that preceded them")
	})
}

func TestLeaderThatHearsNoMajorityResigns(t *testing.T) {
	runScript(t, func(s *script) {
		for _, v := range []*voter{s.c, s.d, s.e} {
			s.network.isCut[v.index][s.a.index] = true
		}
		s.runFor(toleratedPause)
		s.expectTrue(s.a.isLeading(), "A leads during the pause timeout")
		s.runFor(raft.PauseTimeout - toleratedPause + settleDelay)
		s.expectTrue(!s.a.isLeading(), "A has resigned")
		s.commitAppend("next")
		s.expectTrue(s.waitForLeader().summary.Term == 2, "one election replaced A")
	})
}

func TestLeaderThatHearsBareMajorityStays(t *testing.T) {
	runScript(t, func(s *script) {
		s.partitionVoters(s.d, s.e)
		s.runUnderLoad(s.expectNoElection)
		s.network.healCuts()
		s.expectNoElection()
		s.expectTerm(1)
	})
}

func TestToleratedPausesCauseNoElection(t *testing.T) {
	runScript(t, func(s *script) {
		s.runUnderLoad(func() {
			for _, paused := range [][]*voter{{s.a}, {s.b}, {s.b}, {s.b, s.c, s.d}, s.voters, s.voters} {
				applyToEach((*voter).pause, paused...)
				s.runFor(toleratedPause)
				applyToEach((*voter).resume, paused...)
				s.runFor(100 * time.Millisecond)
			}
		})
		s.expectNoElection()
		s.expectTerm(1)
	})
}

// https://blog.cloudflare.com/a-byzantine-failure-in-the-real-world/
func TestOneCutLinkCausesNoElection(t *testing.T) {
	runScript(t, func(s *script) {
		s.network.cutBothWays(s.a.host, s.b.host)
		s.commitAppend("during-cut")
		s.b.suspectLeader()
		s.expectNoElection()
		s.expectTrue(s.b.storesEvent("during-cut"), "B copies committed batches from the other voters")
		s.network.healCuts()
		s.expectNoElection()
		s.expectTerm(1)
	})
}

// B and D campaign in one term. D wins, and B reaches only C, so no message of the winner ends B's candidacy.
func TestCandidateThatIsCutFromTheWinnerCopiesCommittedBatches(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.kill()
		requestsOfB := s.holdMessages(raft.KindVote, s.b, anyVoter)
		s.network.cutBothWays(s.b.host, s.d.host)
		s.startElection(s.b)
		s.waitUntil("B campaigns", func() bool { return s.b.summary.Term == 2 })
		s.holdMessages(raft.KindPreVote, s.b, anyVoter)
		s.electLeader(s.d)
		requestsOfB.stopCollecting()
		s.commitAppend("in-term-2")
		s.waitUntil("B copies the batch from the other voters", func() bool { return s.b.storesEvent("in-term-2") })
		s.expectTerm(2)
	})
}

func TestLeaderKillCostsExactlyOneTerm(t *testing.T) {
	for name, isDetected := range map[string]bool{"connection refused": true, "silence": false} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.runUnderLoad(func() {
					for range 30 {
						leader := s.waitForLeader()
						leader.kill()
						if s.runFor(s.network.maxDelay); isDetected {
							s.accuseLeader()
						}
						s.waitForLeader()
						s.runFor(settleDelay)
						s.expectTerm(leader.summary.Term + 1)
						leader.start()
						s.runFor(s.drawDuration(100*time.Millisecond, 400*time.Millisecond))
					}
				})
				s.expectTerm(31)
			})
		})
	}
}
