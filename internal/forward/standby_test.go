package forward

import (
	"fmt"
	"testing"
	"time"
)

func TestStandbyRelayTakesOnlyFrequentAppends(t *testing.T) {
	h := newRelayedHarness(t)
	interval := GetStandbyInterval(600)
	h.SetStandbyInterval(interval)
	for _, step := range []struct {
		delay       time.Duration
		destination string
	}{{0, "a"}, {interval - 1, testRelay}, {interval - 1, testRelay}, {interval, "a"}} {
		h.advanceTime(step.delay)
		requestID := fmt.Sprint(h.now)
		h.submitAppends(requestID)
		h.answerCopy(h.requireSends(step.destination, requestID)[0], "")
		h.requireResult(requestID, "")
	}
}

func TestRelayPacesBeforeLeaderIsBusy(t *testing.T) {
	h := newConnectedHarness(t)
	h.SubmitForGateway(h.now, "other", Request{Operation: makeAppend("x"), Timeout: time.Second}, "x")
	h.collectEffects()
	h.advanceTime(10 * time.Millisecond)
	h.answerCopy(h.requireSends("a", "x")[0], "")
	if during, after := h.GetFlushInterval(h.now), h.GetFlushInterval(h.now.Add(relayingDuration)); during == 0 || after != 0 {
		t.Errorf("the flush interval is %v while relaying and %v afterwards, expected a positive one and 0", during, after)
	}
}
