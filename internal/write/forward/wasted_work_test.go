package forward

import (
	"strconv"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

func (h *harness) submitWithoutCaller(requestID string) {
	operation := makeAppend(requestID)
	operation.Append.IsCallerGone = func() bool { return true }
	h.Submit(h.now, operation, h.now.Add(service.DefaultTimeout), requestID)
	h.collectEffects()
}

func TestWaitingAppendWithoutACallerIsRefusedUnsent(t *testing.T) {
	h := newHarness(t, Config{})
	h.submitWithoutCaller("gone")
	h.submitAppends("awaited")
	h.advanceTime(callerCheckDelay)
	h.connectVoter("a", makeView(1, "a"))
	h.requireSends("a", "awaited")
	h.requireResult("gone", problem.Overloaded)
}

func TestSentAppendWithoutACallerIsNotResentAndStaysUnknown(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitWithoutCaller("gone")
	h.requireSends("a", "gone")
	h.advanceTime(callerCheckDelay)
	h.announceView("b", makeView(2, "b"))
	h.requireSends("b")
	h.requireResult("gone", problem.OutcomeUnknown)
}

func TestAppendsThatWouldExpireAreRefusedOnlyDuringCongestion(t *testing.T) {
	m := newLinkModel(t)
	m.latency = 300 * time.Millisecond
	m.applyLoad(2*time.Second, 1)
	countRefusals := func(count int) (refusedCount int) {
		for range count {
			requestID := "short-" + strconv.Itoa(int(m.now))
			m.Submit(m.now, makeAppend(requestID), m.now.Add(time.Millisecond), requestID)
			m.collectEffects()
			if _, isRefusedAtOnce := m.results[requestID]; isRefusedAtOnce {
				m.requireResult(requestID, problem.Overloaded)
				refusedCount++
			}
			m.advanceTime(time.Millisecond)
			delete(m.results, requestID)
			m.applyLoad(linkStep, 1)
		}
		return refusedCount
	}
	refusedBefore := countRefusals(100)
	m.credit.IsCongested = true
	m.applyLoad(linkStep, 1)
	refusedDuring := countRefusals(100)
	m.credit.IsCongested = false
	m.applyLoad(linkStep, 1)
	if refusedAfter := countRefusals(100); refusedBefore != 0 || refusedDuring != 100 || refusedAfter != 0 || m.failureCount > 0 {
		t.Errorf("%d, %d and %d of 100 were refused before, during and after the congestion, and %d other attempts failed; expected 0, 100, 0 and 0",
			refusedBefore, refusedDuring, refusedAfter, m.failureCount)
	}
}

func TestRefusalStatesItsWait(t *testing.T) {
	h := newConnectedHarness(t)
	h.setCredit(1)
	for index := range 20 {
		h.submitAppends(strconv.Itoa(index))
	}
	for index := range 9 {
		h.advanceTime(100 * time.Millisecond)
		h.submitAppends("next-"+strconv.Itoa(index), "further-"+strconv.Itoa(index))
		h.answerCopy(h.requireSends("a", strconv.Itoa(index))[0], "")
	}
	if h.requireResult("19", problem.Overloaded); h.results["19"].Problem.RetryDelay != 900*time.Millisecond {
		t.Errorf("the retry delay is %s after a wait of 900ms, expected as much", h.results["19"].Problem.RetryDelay)
	}
}
