package sim

import (
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// translateNumbers makes original see the step of 2^32 that its replacement took after baseNumber as a step of 1, as v0.2.0 takes it.
func (s *script) translateNumbers(original *voter, baseNumber uint64) {
	const difference = 1<<32 - 1
	s.holdMatching(func(sent envelope) bool {
		if number := &sent.Vector[original.id].Number; sent.receiver == original && *number > difference {
			*number -= difference
		} else if sent.sender == original && *number > baseNumber {
			*number += difference
		}
		return false
	})
}

// clearIncompleteRecovery records the stopped voter's incarnation as verified, so that only the peers' evidence can prevent an attestation.
func (v *voter) clearIncompleteRecovery() {
	config := v.getStoreConfig()
	config.RuntimeFS = vfs.NewMemory()
	store, image, err := voterstore.Open(config)
	v.cluster.checker.requireSuccess(err)
	v.cluster.checker.requireSuccess(errors.Join(store.Apply([]raft.DiskWrite{{Sequence: 1, IsVerified: true, State: &image.State}}), store.Close()))
}

func TestAttestedVoterDoesNotOutrankAReplacementOfAnEarlierRelease(t *testing.T) {
	for name, startVoters := range map[string]func(*script){
		"verified peers": func(s *script) { s.e.start() },
		"rebooted peers": func(s *script) { applyToEach((*voter).rebootHost, s.c, s.d, s.e) },
		"attested before the peers start": func(s *script) {
			applyToEach((*voter).cutPower, s.c, s.d)
			s.e.start()
			s.runFor(observationPeriod)
			s.attestAsRequested(s.e)
			applyToEach((*voter).start, s.c, s.d)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.featureLevel = wire.FeatureLevel2
				baseNumber := s.e.disk.state.Vector[s.e.id].Number
				fences := s.interruptRecoveries(s.e, 2)
				s.e.cutPower()
				fences.stopCollecting()
				s.e.clearIncompleteRecovery()
				commitOnReplacementOfE(s, s.e.replaceMachine())
				s.translateNumbers(s.e, baseNumber)
				startVoters(s)
				s.runFor(observationPeriod)
				s.attestAsRequested(s.c, s.d)
				expectAttestedEToWait(s)
				s.expectWaitReason(s.e, raft.WaitReasonPossibleReplacement, s.a, s.b)
				applyToEach((*voter).start, s.a, s.b)
				s.waitForVerification(s.e)
				// The peers have the translated incarnation, so E takes a higher one.
				s.filters = nil
			})
		})
	}
}

func TestAttestationResumesBesidePeersThatMissedAMove(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).kill, s.c, s.d, s.e)
		s.e.address = "moved"
		s.e.start()
		s.waitForVerification(s.e)
		s.commitAppend("after-the-move")
		applyToEach((*voter).cutPower, s.voters...)
		applyToEach((*voter).start, s.c, s.d, s.e)
		s.expectNoElection()
		s.attestAsRequested(s.c, s.d, s.e)
		s.commitAppend("next")
	})
}

func TestInterruptedRecoveryDoesNotHideAReplacementAtTheSameAddress(t *testing.T) {
	runScript(t, func(s *script) {
		s.featureLevel = wire.FeatureLevel2
		baseNumber := s.e.disk.state.Vector[s.e.id].Number
		fences := s.interruptRecoveries(s.e, 2)
		s.e.cutPower()
		fences.stopCollecting()
		replacement := s.e.replaceMachine()
		replacement.kill()
		replacement.address = s.e.address
		replacement.start()
		commitOnReplacementOfE(s, replacement)
		s.translateNumbers(s.e, baseNumber)
		s.e.start()
		s.runFor(observationPeriod)
		expectAttestedEToWait(s)
		s.expectWaitReason(s.e, raft.WaitReasonInterruptedRecovery, s.a, s.b)
		applyToEach((*voter).start, s.a, s.b)
		s.waitForVerification(s.e)
		s.filters = nil
	})
}

func TestTakeoverAllowsAnAttestationAfterAnInterruptedRecovery(t *testing.T) {
	runScript(t, func(s *script) {
		s.featureLevel = wire.FeatureLevel2
		fences := s.interruptRecoveries(s.e, 1)
		applyToEach((*voter).cutPower, s.voters...)
		fences.stopCollecting()
		applyToEach((*voter).start, s.c, s.d, s.e)
		s.expectNoElection()
		s.expectWaitReason(s.e, raft.WaitReasonInterruptedRecovery, s.a, s.b)
		s.e.replica.AttestTakeover()
		s.attestAsRequested(s.c, s.d, s.e)
		s.commitAppend("next")
		s.waitForVerification(s.e)
		s.runFor(observationPeriod)
		s.e.cutPower()
		s.e.start()
		s.runFor(observationPeriod)
		s.expectWaitReason(s.e, raft.WaitReasonUnprovenDisk, s.a, s.b)
	})
}

// restartAfterInterruptedRecovery leaves E waiting for a takeover, with all other voters down.
func restartAfterInterruptedRecovery(s *script) {
	s.featureLevel = wire.FeatureLevel2
	fences := s.interruptRecoveries(s.e, 1)
	applyToEach((*voter).cutPower, s.voters...)
	fences.stopCollecting()
	s.e.start()
	s.expectNoElection()
}

func TestAnswerAboutReplacementsExpiresWithoutAMajority(t *testing.T) {
	runScript(t, func(s *script) {
		restartAfterInterruptedRecovery(s)
		s.e.replica.AttestTakeover()
		s.expectWaitReason(s.e, raft.WaitReasonUnprovenDisk, s.a, s.b, s.c, s.d)
		applyToEach((*voter).start, s.c, s.d)
		s.expectNoElection()
		s.expectWaitReason(s.e, raft.WaitReasonInterruptedRecovery, s.a, s.b)
		s.e.replica.AttestTakeover()
		s.b.start()
		s.expectNoElection()
		s.expectWaitReason(s.e, raft.WaitReasonUnprovenDisk, s.a)
		s.attestAsRequested(s.c, s.d, s.e)
		s.commitAppend("next")
	})
}

func TestAnswerAboutReplacementsDoesNotDisplaceALaterOne(t *testing.T) {
	runScript(t, func(s *script) {
		restartAfterInterruptedRecovery(s)
		s.e.replica.AttestTakeover()
		s.partitionVoters(s.e)
		applyToEach((*voter).start, s.a, s.b, s.c, s.d)
		s.expectNoElection()
		s.attestAsRequested(s.a, s.b, s.c, s.d)
		s.waitForVerification(s.a, s.b, s.c, s.d)
		replacement := s.e.replaceMachine()
		replacement.start()
		s.waitForVerification(replacement)
		s.runFor(observationPeriod) // Until its peers hear that it is verified, it yields to a longer log.
		s.network.healCuts()
		s.waitUntil("the previous machine retires", s.e.isRetired)
		s.expectTrue(replacement.isVerified(), "the replacement keeps its name")
	})
}
