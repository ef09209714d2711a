package sim

import (
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// C answers the fence of B, reboots, recovers from voters that never heard that fence, and acknowledges without it.
// B learns the new incarnation of C first from an untrusted sender, and only then receives the old answer.
func TestFenceReplyOfSupersededIncarnationIsCancelledWhenItsSuccessorIsAlreadyKnown(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		appendsToC := s.holdMessages(raft.KindAppend, s.a, s.c)
		s.holdMessages(raft.KindAppend, s.a, s.d, s.e)
		s.proposeAppend(s.a, "entry")
		firstNonceOfC := s.c.nonce
		hasFence := func(sent envelope) bool { return sent.Vector[s.b.id].Number > 1 }
		fromB := s.holdMatching(func(sent envelope) bool { return sent.sender == s.b && sent.receiver != s.c && hasFence(sent) })
		fenceReplies := s.holdMessages(raft.KindFenceReply, s.c, s.b)
		s.holdMatching(func(sent envelope) bool { return sent.Nonce == firstNonceOfC && hasFence(sent) })
		s.holdMessages(raft.KindIncarnationQueryReply, s.a, s.b)
		s.restartWithLoss(s.b)
		s.waitUntil("C answers the fence", func() bool { return len(fenceReplies.collected) > 0 })

		isolation := s.holdMatching(func(sent envelope) bool { return sent.sender == s.b || sent.receiver == s.b })
		s.runFor(settleDelay)
		s.c.rebootHost()
		s.waitUntil("C restores", func() bool { return s.c.summary.Phase >= raft.PhaseRestoring })
		appendsToC.stopCollecting()
		s.waitUntil("the entry commits", func() bool { return s.isCommitted("entry") })

		s.network.cutBothWays(s.a.host, s.b.host)
		s.holdMessages(raft.KindIncarnationQueryReply, anyVoter, s.c)
		s.c.cutPower()
		s.runFor(settleDelay)
		asks := s.holdMessages(raft.KindIncarnationQuery, s.c, s.b)
		isolation.matches = func(sent envelope) bool { return !asks.matches(sent) && (sent.sender == s.b || sent.receiver == s.b) }
		s.c.start()
		s.waitUntil("C asks", func() bool { return len(asks.collected) > 0 })
		s.deliverMessages(asks)
		s.deliverMessages(fenceReplies)
		s.expectTrue(s.b.summary.Phase == raft.PhaseFencing, "B still waits for its first fence")
		s.partitionVoters(s.a, s.c)
		fromB.stopCollecting()
		isolation.stopCollecting()
		s.expectNoElection()
		s.expectTrue(!s.b.isVerified(), "B does not recover from D and E")
	})
}

// The attestation is true of the disk of E, but a clone of that disk recovers under the same DNS name.
func TestAttestedVoterDoesNotOutrankAConcurrentClone(t *testing.T) {
	for _, fenceCount := range []int{1, 2} {
		t.Run(fmt.Sprint(fenceCount, " fences"), func(t *testing.T) {
			runScript(t, func(s *script) { raceWithClone(s, fenceCount) })
		})
	}
}

// raceWithClone lets E choose an incarnation fenceCount times between the ask and the fence of its clone.
func raceWithClone(s *script, fenceCount int) {
	original := s.e
	s.skipsDialCheck = true
	original.cutPower()
	isAnnounced := false
	s.holdMatching(func(sent envelope) bool {
		return sent.sender == original && sent.Flags.Has(raft.FlagOwner) && !isAnnounced
	})
	clone := original.replaceMachine()
	clone.address, clone.disk.data = original.address, original.disk.data.Clone()
	clone.start()
	s.waitUntil("the clone chooses its incarnation", func() bool { return clone.summary.Phase == raft.PhaseFencing })
	clone.disk.isStalled = true
	s.holdMessages(raft.KindIncarnationQueryReply, s.a, original)
	s.holdMessages(raft.KindIncarnationQueryReply, s.b, original)
	applyToEach(func(v *voter) { v.prefersRival = true }, s.machines...)
	original.start()
	original.replica.AttestIntact()
	for range fenceCount {
		s.waitUntil("E asks", func() bool { return original.summary.Phase == raft.PhaseAsking })
		s.waitUntil("E fences", func() bool { return original.summary.Phase == raft.PhaseFencing })
	}
	s.runFor(settleDelay)
	s.partitionVoters(original)
	applyToEach(func(v *voter) { v.prefersRival = false }, s.machines...)
	isAnnounced, clone.disk.isStalled = true, false
	s.waitForVerification(clone)
	s.holdMessages(raft.KindAppend, s.a, s.c, s.d)
	s.commitAppend("on-a-b-and-the-clone")

	s.partitionVoters(original, s.c, s.d)
	s.c.prefersRival, s.d.prefersRival = true, true
	s.expectNoElection()
	s.expectTrue(!original.isVerified(), "E does not recover from C and D")
}

// The volume is rolled back while it is on another host, where its state counter rises to that of the first host's marker.
func TestMarkerDoesNotCoverStateThatAnotherHostWrote(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.saveDiskImage()
		requestsOfB, requestsOfD := splitVotes(s)
		s.holdMessages(raft.KindAppend, s.b, anyVoter)
		s.deliverMessages(requestsOfB)
		s.waitUntil("B leads", s.b.isLeading)

		s.holdMessages(raft.KindIncarnationQueryReply, anyVoter, s.c)
		address := s.c.address
		s.c.moveVolume(false)
		s.c.address = address // Its DNS name follows it.
		s.c.rollBackDisk()
		s.c.start()
		s.runFor(recoveryDelay)
		for range 3 {
			s.a.rebootHost()
			s.runFor(recoveryDelay)
		}
		s.c.moveVolume(true)
		s.c.start()
		s.deliverMessages(requestsOfD)
		s.runFor(settleDelay)
		s.expectTrue(!s.c.isVerified(), "C must recover")
	})
}

// Only C and E receive the fence, and neither can recover without the report of D, which ignores untrusted voters.
func TestRecoveringVotersReportAnAbandonedFenceToItsOwner(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		fences := s.holdMessages(raft.KindFence, s.d, anyVoter)
		s.restartWithLoss(s.d)
		s.waitUntil("D sends a fence", func() bool { return len(fences.collected) > 0 })
		fences.stopCollecting()
		s.restartWithLoss(s.d)
		s.waitForVerification(s.d)
		s.runFor(observationPeriod)
		abandoned := *fences.collected[0].Message
		abandoned.Vector[s.d.id].Nonce = ^raft.Nonce(0) // It wins the tie with the present incarnation.

		replies := s.holdMessages(raft.KindIncarnationQueryReply, s.d, anyVoter)
		applyToEach((*voter).restartWiped, s.c, s.e)
		for _, receiver := range []*voter{s.c, s.e} {
			s.waitUntil(receiver.name+" asks", func() bool { return receiver.summary.Phase == raft.PhaseAsking })
			abandoned.To = receiver.id
			receiver.receiveMessage(envelope{Message: &abandoned, sender: s.d, senderAddress: s.d.address, receiverAddress: receiver.address})
		}
		replies.stopCollecting()
		s.waitForVerification(s.c, s.e, s.d)
	})
}
