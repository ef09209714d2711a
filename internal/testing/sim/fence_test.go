package sim

import (
	"math"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// recoveryDelay is enough for a recovery, and too short for an isolated leader to resign.
const recoveryDelay = 300 * time.Millisecond

func TestAcknowledgementThatWaitedForFsyncCarriesTheFence(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		s.holdMessages(raft.KindAppend, s.a, s.d, s.e)
		s.c.disk.isStalled = true
		s.proposeAppend(s.a, "entry")
		// Only the acknowledgement of C can tell A that B was wiped.
		s.holdMatching(func(sent envelope) bool {
			return sent.receiver == s.a && (sent.sender != s.c || sent.Kind != raft.KindAppendReply)
		})
		s.network.cutBothWays(s.a.host, s.b.host)
		s.restartWithLoss(s.b)
		s.runFor(recoveryDelay)
		s.expectTrue(s.b.summary.Phase == raft.PhaseFencing, "the fence waits for the disk of C")
		s.c.disk.isStalled = false
		s.waitForVerification(s.b)
		s.expectTrue(s.b.storesEvent("entry"), "B restored the entry from C")
		s.expectTrue(!s.isCommitted("entry"), "A does not count the earlier acknowledgement of B")
	})
}

func TestFenceIsNotAnsweredBeforeItIsDurable(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		s.partitionVoters(s.a, s.b)
		s.proposeAppend(s.a, "entry")
		s.partitionVoters(s.a)
		s.c.disk.isStalled = true
		s.restartWithLoss(s.b)
		s.runFor(recoveryDelay)

		// C loses the fence, and completes a quorum with the earlier acknowledgement of B.
		s.c.kill()
		s.c.disk.isStalled = false
		s.partitionVoters(s.a, s.c)
		s.runFor(settleDelay)
		s.c.start()
		s.waitUntil("the entry commits", func() bool { return s.isCommitted("entry") })
		s.expectNoElection()
	})
}

func TestDelayedFenceOfEarlierProcessDoesNotMarkIntactDiskAsLost(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		abandoned := s.holdMatching(func(sent envelope) bool { return sent.Kind != raft.KindBootstrap && sent.Vector[s.d.id].Number > 1 })
		s.restartWithLoss(s.d)
		s.waitUntil("D sends a fence", func() bool { return len(abandoned.collected) > 0 })
		abandoned.stopCollecting()
		for _, sent := range abandoned.collected {
			sent.Vector[s.d.id].Nonce = math.MaxUint64 // It wins the tie with the next process in every seed.
		}
		s.restartWithLoss(s.d)
		s.waitForConvergence()

		applyToEach((*voter).restartWiped, s.a, s.b)
		s.d.rebootHost()
		s.deliverMessages(abandoned)
		s.waitForVerification(s.voters...)
	})
}

func TestCountedAcknowledgementOfWipedVoterIsCancelled(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		acknowledgeAroundWipe(s)
		s.expectTrue(!s.isCommitted("entry"), "the entry is uncommitted")
		s.electLeader(s.d)
	})
}

// https://kafka-options-explorer.conduktor.io/kip/903
func TestDelayedAcknowledgementOfWipedVoterIsNotCounted(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		replies := s.holdMatching(func(sent envelope) bool { return sent.sender == s.b && sent.receiver == s.a })
		acknowledgeAroundWipe(s)
		s.deliverMessages(replies)
		s.expectTrue(!s.isCommitted("entry"), "the entry is uncommitted")
		s.electLeader(s.d)
	})
}

// acknowledgeAroundWipe lets B acknowledge an entry, lose it and recover from three voters that
// lack it. One of them, C, then acknowledges it.
func acknowledgeAroundWipe(s *script) {
	s.allowCandidates() // The others find the host of A silent.
	s.partitionVoters(s.a, s.b)
	s.proposeAppend(s.a, "entry")
	s.partitionVoters(s.a)
	s.restartWithLoss(s.b)
	s.waitForVerification(s.b)
	s.partitionVoters(s.a, s.c)
	s.runFor(recoveryDelay)
	s.expectTrue(s.a.isLeading() && s.c.storesEvent("entry") && !s.b.storesEvent("entry"), "A leads, C has the entry, and B lacks it")
}

func TestCountedVoteOfWipedVoterIsCancelled(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		requests := s.holdMessages(raft.KindVote, s.b, s.a, s.d, s.e)
		s.a.restartProcess()
		s.startElection(s.b)
		s.waitUntil("C votes for B", func() bool { return s.c.hasVotedFor(s.b) })
		s.runFor(settleDelay)

		// C recovers from three voters that received no message of that term.
		s.partitionVoters(s.b)
		s.restartWithLoss(s.c)
		s.waitForVerification(s.c)
		s.allowCandidates()
		s.partitionVoters(s.b, s.e)
		s.electLeader(s.d)
		s.expectTrue(s.d.summary.Term == s.b.summary.Term && s.c.hasVotedFor(s.d), "C voted for D in the term of its vote for B")

		s.deliverMessages(requests)
		s.expectNoElection()
		s.expectTrue(s.e.hasVotedFor(s.b), "B got a third vote")
	})
}

func TestWipedVoterDoesNotVoteAgainInTheTermThatItLearns(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		requestsOfB, requestsOfD := splitVotes(s)
		s.holdMessages(raft.KindAppend, s.b, anyVoter)
		s.deliverMessages(requestsOfB)
		s.waitUntil("B leads", s.b.isLeading)
		s.partitionVoters(s.b)
		s.restartWithLoss(s.c)
		s.waitForVerification(s.c)
		s.deliverMessages(requestsOfD)
		s.expectNoElection()
	})
}

// splitVotes makes A vote for B, and E for D, in one term. It holds both candidates' requests to C.
func splitVotes(s *script) (requestsOfB, requestsOfD *messageFilter) {
	requestsOfB, requestsOfD = s.holdMessages(raft.KindVote, s.b, s.c), s.holdMessages(raft.KindVote, s.d, s.c)
	s.holdMessages(raft.KindVote, s.d, s.a)
	s.network.cutBothWays(s.b.host, s.d.host)
	s.network.cutBothWays(s.b.host, s.e.host)
	s.a.restartProcess()
	s.startElection(s.d)
	s.waitUntil("E votes for D", func() bool { return s.e.hasVotedFor(s.d) })
	s.startElection(s.b)
	s.waitUntil("A votes for B", func() bool { return s.a.hasVotedFor(s.b) })
	s.allowCandidates()
	s.expectTrue(s.b.summary.Term == s.d.summary.Term, "B and D campaign in one term")
	return requestsOfB, requestsOfD
}
