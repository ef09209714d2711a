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

func TestAppendsThatWouldExpireAreRefusedOnlyWhileTheLeaderMarks(t *testing.T) {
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
	m.isMarking = true
	m.applyLoad(linkStep, 1)
	refusedDuring := countRefusals(100)
	m.isMarking = false
	countRefusals(200)
	if refusedAfter := countRefusals(100); refusedBefore != 0 || refusedDuring != 100 || refusedAfter != 0 || m.failureCount > 0 {
		t.Errorf("%d, %d and %d of 100 were refused before, during and after the marks, and %d other attempts failed; expected 0, 100, 0 and 0",
			refusedBefore, refusedDuring, refusedAfter, m.failureCount)
	}
}

func TestMarkedUnknownOutcomeCountsAsAMark(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitAppends("expired")
	h.ReceiveReply(h.now, "a", Reply{ID: h.requireSends("a", "expired")[0].Request.ID, Outcome: makeOutcome(problem.OutcomeUnknown), IsMarked: true})
	if !h.IsLeaderCongested(h.now) {
		t.Error("the member does not limit its bytes in flight")
	}
}

func TestRefusalStatesTheTimeThatTheWaitingAppendsNeed(t *testing.T) {
	m := newLinkModel(t)
	m.isMarking = true
	m.applyLoad(3*time.Second, 2*linkAppendsPerStep)
	var stated time.Duration
	for stepCount := 0; stated == 0 && stepCount < 100; stepCount++ {
		m.applyLoad(linkStep, 2*linkAppendsPerStep)
		stated = m.getCongestionError().RetryDelay
	}
	expected := min(time.Duration(m.pending.queue.GetQueuedCount())*linkStep/linkAppendsPerStep, 2*time.Second)
	if stated <= expected/2 || stated > 2*expected {
		t.Errorf("the retry delay is %s, expected about %s", stated, expected)
	}
}
