package sim

import (
	"fmt"
	"math"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// attestAsRequested is an operator who gives each of voters the attestation that its status asks for.
func (s *script) attestAsRequested(voters ...*voter) {
	for _, v := range voters {
		if isAttestationOffered(v.getWaitReason()) {
			v.replica.AttestIntact()
		}
	}
}

// interruptRecoveries reboots v attemptCount times. Each process stores an incarnation that no peer receives. The last keeps running.
func (s *script) interruptRecoveries(v *voter, attemptCount int) (fences *messageFilter) {
	fences = s.holdMatching(func(sent envelope) bool { return sent.sender == v && sent.Flags.Has(raft.FlagOwner) })
	for range attemptCount {
		v.cutPower()
		stored := v.disk.state.Vector[v.id]
		s.runFor(raft.PauseTimeout)
		// An ask states the stored incarnation, which the peers must not receive either.
		asks := s.holdMatching(func(sent envelope) bool {
			if sent.sender == v {
				sent.Vector[v.id] = s.a.disk.state.Vector[v.id]
			}
			return false
		})
		v.start()
		s.waitUntil(v.name+" stores an incarnation", func() bool { return v.disk.state.Vector[v.id] != stored })
		asks.stopCollecting()
	}
	return fences
}

// commitOnReplacementOfE commits an event on A, B and replacement, and stops those three.
func commitOnReplacementOfE(s *script, replacement *voter) {
	if replacement.address != s.e.address {
		s.commitAssignment(replacement)
	}
	replacement.start()
	s.waitForVerification(replacement)
	s.holdMessages(raft.KindAppend, s.a, s.c, s.d)
	s.commitAppend("on-a-b-and-the-replacement")
	applyToEach((*voter).kill, s.a, s.b, replacement)
	replacement.undoReplacement()
}

func expectAttestedEToWait(s *script) {
	s.runFor(observationPeriod)
	s.attestAsRequested(s.e)
	s.expectNoElection()
	s.expectTrue(!s.e.isVerified(), "E does not recover from C and D")
}

func TestAttestedVoterWithUnfencedIncarnationsDoesNotOutrankItsReplacement(t *testing.T) {
	for name, prepare := range map[string]func(original, replacement *voter){
		"empty":                 func(_, _ *voter) {},
		"empty at same address": func(original, replacement *voter) { replacement.address = original.address },
		"cloned directory":      func(original, replacement *voter) { replacement.disk.data = original.disk.images[0].Clone() },
	} {
		for _, attemptCount := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " after ", attemptCount, " attempts"), func(t *testing.T) {
				runScript(t, func(s *script) {
					s.e.saveDiskImage()
					fences := s.interruptRecoveries(s.e, attemptCount)
					s.e.cutPower()
					fences.stopCollecting()
					replacement := s.e.replaceMachine()
					prepare(s.e, replacement)
					commitOnReplacementOfE(s, replacement)
					s.e.start()
					expectAttestedEToWait(s)
				})
			})
		}
	}
}

// E is paused after it has stored an incarnation, and hears of the replacement at its own address during that fence.
// It stores a higher incarnation, loses power again, and finds no other at its peers.
func TestFencingVoterRemembersItsReplacement(t *testing.T) {
	runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
		fences := s.interruptRecoveries(s.e, 1)
		s.e.pause()
		s.partitionVoters(s.e)
		replacement := s.e.replaceMachine()
		replacement.address = s.e.address
		commitOnReplacementOfE(s, replacement)
		s.allowCandidates()
		s.network.healCuts()
		stored := s.e.disk.state.Vector[s.e.id]
		s.e.resume()
		applyToEach((*voter).start, s.a, s.b)
		s.waitUntil("E stores a higher incarnation", func() bool { return s.e.disk.state.Vector[s.e.id] != stored })
		applyToEach((*voter).kill, s.a, s.b)
		s.e.rebootHost()
		fences.stopCollecting()
		s.allowAllCandidates()
		expectAttestedEToWait(s)
	})
}

// A copy of the directory of E runs at its address, and wins the tie with the incarnation that E has stored.
func TestAttestationDoesNotOverrideAReportedIncarnation(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.saveDiskImage()
		fences := s.interruptRecoveries(s.e, 1)
		s.e.cutPower()
		fences.stopCollecting()
		replacement := s.e.replaceMachine()
		replacement.address, replacement.disk.data = s.e.address, s.e.disk.images[0].Clone()
		tiedNumber := s.e.disk.state.Vector[s.e.id].Number
		s.holdMatching(func(sent envelope) bool {
			if stated := &sent.Vector[s.e.id]; sent.receiver == s.e && stated.Number == tiedNumber {
				stated.Nonce = math.MaxUint64 // It wins the tie in every seed.
			}
			return false
		})
		commitOnReplacementOfE(s, replacement)
		s.e.start()
		s.runFor(observationPeriod)
		s.expectWaitReason(s.e, raft.WaitReasonLostDisk, s.a, s.b)
		expectAttestedEToWait(s)
	})
}

func TestAttestationResumesAfterInterruptedRecoveries(t *testing.T) {
	runScript(t, func(s *script) {
		fences := s.interruptRecoveries(s.e, 2)
		applyToEach((*voter).cutPower, s.voters...)
		fences.stopCollecting()
		applyToEach((*voter).start, s.c, s.d, s.e)
		s.expectNoElection()
		s.attestAsRequested(s.c, s.d, s.e)
		s.commitAppend("next")
	})
}

func TestAttestationDoesNotCountADiskWithADamagedLastBatch(t *testing.T) {
	for name, damage := range map[string]func(*script){
		"flipped bit": func(s *script) {
			applyToEach((*voter).cutPower, s.voters...)
			s.c.corruptEvent("on-a-b-c")
		},
		"flipped bit beside zeros": func(s *script) {
			operation := s.buildOperation("padded", "")
			var err error
			operation.Append, err = event.NewAppend("padded", "", event.Event{Data: append(formatEventData("padded"), make([]byte, 2*vfs.SectorBytes)...)})
			s.checker.requireSuccess(err)
			s.a.serveRequest(forward.Request{Operation: operation, Timeout: appendTimeout}, s.checker.observeAttempt(operation.Append))
			s.waitUntil("the padded event is committed", func() bool { return s.isCommitted("padded") })
			applyToEach((*voter).cutPower, s.voters...)
			s.c.corruptEvent("padded")
		},
		"zeros in an idle log": func(s *script) {
			s.runFor(2 * idleLogInterval)
			applyToEach((*voter).cutPower, s.voters...)
			filePath, byteOffset := s.c.findEvent("on-a-b-c")
			contents, err := vfs.ReadFile(s.c.disk.data, filePath)
			s.checker.requireSuccess(err)
			s.checker.requireSuccess(vfs.WriteFile(s.c.disk.data, filePath, contents[:byteOffset]))
			s.c.disk.isLost = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				applyToEach((*voter).kill, s.d, s.e)
				s.commitAppend("on-a-b-c")
				damage(s)
				applyToEach((*voter).start, s.c, s.d, s.e)
				s.expectNoElection()
				s.expectWaitReason(s.c, raft.WaitReasonLostDisk, s.a, s.b)
				s.attestAsRequested(s.c, s.d, s.e)
				s.expectNoElection()
			})
		})
	}
}
