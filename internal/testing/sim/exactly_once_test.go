package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

func (s *script) expectDuplicate(requestID string, original event.Receipt) {
	s.t.Helper()
	if retry := s.commitAppend(requestID); !retry.Duplicate || retry.Offset != original.Offset {
		s.t.Errorf("the retry of %s got %+v, expected a duplicate at offset %d", requestID, retry, original.Offset)
	}
}

func TestIndexFollowsTruncationAcrossCrash(t *testing.T) {
	runScript(t, func(s *script) {
		count := 2 * s.indexTableEntries
		s.allowCandidates()
		s.partitionVoters(s.a)
		s.proposeAppends(s.a, "truncated", count)
		s.electLeader(s.b)
		s.commitAppends("replacement", count)
		s.network.healCuts()
		s.waitForConvergence()
		s.a.rebootHost()
		s.waitForVerification(s.a)
		s.b.kill()
		s.electLeader(s.a)
		for number := range count {
			s.expectDuplicate(fmt.Sprint("replacement-", number), event.Receipt{Offset: event.Offset(1 + number)})
			s.expectTrue(!s.commitAppend(fmt.Sprint("truncated-", number)).Duplicate, "a truncated request ID is new")
		}
	})
}

func TestRetryWaitsForUncommittedOriginal(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).pause, s.b, s.c, s.d)
		s.proposeAppend(s.a, "entry")
		retry := s.submitAppend(s.gateways[1], "entry", "")
		s.runFor(recoveryDelay)
		s.expectTrue(!retry.isDone, "the retry waits")
		applyToEach((*voter).resume, s.b, s.c, s.d)
		s.expectTrue(s.waitForOutcome(retry).Receipt.Duplicate, "the retry is a duplicate")
	})
}

func TestRefusalBecomesUnknownWhileAnotherCopyIsUnanswered(t *testing.T) {
	runScript(t, func(s *script) {
		var delayed []func()
		s.interceptRequest = func(transmit func()) bool {
			delayed = append(delayed, transmit)
			return true
		}
		s.submitAppend(s.gateways[0], "first", "")
		second := s.submitAppend(s.gateways[1], "second", "first")
		s.interceptRequest = nil
		// A new connection resends only the second append, whose predecessor is then missing.
		s.gateways[1].connectedProcessIDs[s.a.id] = 0
		s.expectTrue(s.waitForOutcome(second).hasCode(problem.OutcomeUnknown), "the outcome is unknown")
		for _, transmit := range delayed {
			transmit()
		}
		s.waitUntil("the delayed copies commit", func() bool { return s.isCommitted("second") })
	})
}

func TestPausedLeaderCausesNoResends(t *testing.T) {
	runScript(t, func(s *script) {
		for _, reader := range s.followers {
			reader.stop() // Their commit confirmations are requests too.
		}
		copyCount := 0
		s.interceptRequest = func(func()) bool {
			copyCount++
			return false
		}
		s.a.pause()
		call := s.submitAppend(s.gateways[0], "entry", "")
		s.runFor(toleratedPause)
		s.a.resume()
		s.expectTrue(s.waitForOutcome(call).Problem == nil && copyCount == 1, "the only copy is acknowledged")
	})
}

// https://github.com/redpanda-data/redpanda/issues/3039
func TestRetryAfterLeaderDiesBetweenCommitAndReplyIsDuplicate(t *testing.T) {
	runScript(t, func(s *script) {
		gateway := s.gateways[1]
		s.network.isCut[s.a.index][gateway.index] = true
		call := s.submitAppend(gateway, "entry", "")
		s.waitUntil("the entry commits", func() bool { return s.isCommitted("entry") })
		s.a.kill()
		gateway.stop()
		s.expectDuplicate("entry", event.Receipt{Offset: 1})
		s.expectTrue(!call.isDone, "the first attempt got no reply")
	})
}

// https://github.com/redpanda-data/redpanda/pull/5356
func TestRetryOfRequestThatLeftEveryCacheGetsOriginalOffset(t *testing.T) {
	runScript(t, func(s *script) {
		original := s.commitAppend("old")
		s.commitAppends("later", 200)
		s.expectDuplicate("old", original)
		applyToEach((*voter).rebootHost, s.voters...)
		s.expectDuplicate("old", original)
	})
}

// https://github.com/etcd-io/etcd/issues/13766
// runScript compares each index with the committed log.
func TestIndexesEqualTheLogAfterCrashesUnderLoad(t *testing.T) {
	runScript(t, func(s *script) {
		s.runUnderLoad(func() {
			for operationCount := range 20 {
				target := drawElement(s.random, s.voters...)
				// A stalled disk postpones the flush, so that the crash can interrupt it.
				target.disk.isStalled = true
				if !s.runUntil(time.Second, target.intake.index.IsMaintenanceDue) {
					// The index has fallen behind the memory's tail, and needs batches that the stalled disk lacks.
					target.disk.isStalled = false
					s.runFor(recoveryDelay)
					target.disk.isStalled = true
				}
				s.waitUntil("an index flush is due", target.intake.index.IsMaintenanceDue)
				target.disk.interruptAfter(operationCount, target.maintainIndex)
				drawElement(s.random, target.restartProcess, target.rebootHost)()
				target.disk.isStalled = false
				s.waitForVerification(target)
				s.waitForLeader()
				s.runFor(recoveryDelay)
			}
		})
	})
}

// https://jepsen.io/analyses/bufstream-0.1.0
func TestCommitTimeoutIsUnknownAndReadersContinue(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach(func(v *voter) { v.disk.isStalled = true }, s.c, s.d, s.e)
		s.expectTrue(s.waitForOutcome(s.submitAppend(s.gateways[0], "entry", "")).hasCode(problem.OutcomeUnknown), "the outcome is unknown")
		applyToEach(func(v *voter) { v.disk.isStalled = false }, s.c, s.d, s.e)
		for _, reader := range s.followers {
			s.waitUntil(reader.name+" shows the entry without a later append", func() bool { return reader.view.LogPosition().EndOffset == 2 })
		}
		s.expectDuplicate("entry", event.Receipt{Offset: 1})
	})
}

// https://jepsen.io/analyses/tigerbeetle-0.16.11
func TestLatencyHoldsWithoutOneVoterAndCallsEndWithoutMajority(t *testing.T) {
	runScript(t, func(s *script) {
		s.b.kill()
		for number := range 20 {
			start := s.now
			s.commitAppend(fmt.Sprint("event-", number))
			s.expectTrue(s.now.Sub(start) < 10*time.Millisecond, "the append waits for no timeout")
		}
		applyToEach((*voter).kill, s.c, s.d)
		for _, expected := range []problem.Code{problem.OutcomeUnknown, problem.NoQuorum} {
			start := s.now
			call := s.waitForOutcome(s.submitAppend(s.gateways[0], string(expected), ""))
			s.expectTrue(call.hasCode(expected) && s.now.Sub(start) <= appendTimeout+redialInterval, "the append ends by its deadline as "+string(expected))
		}
	})
}
