package forward

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// fitLatency has destination acknowledge 100 appends, after the given latencies in turn.
func (h *harness) fitLatency(destination string, latencies ...time.Duration) {
	for index := range 100 {
		requestID := fmt.Sprint("sample-", index)
		h.submitAppends(requestID)
		send := h.requireSends(destination, requestID)[0]
		h.now = h.now.Add(latencies[index%len(latencies)])
		h.answerCopy(send, "")
		h.announceView("a", makeView(1, "a"))
	}
	h.advanceTime(0)
	h.pings = nil
}

// measureTimeUntil returns the virtual time, to a millisecond, until condition holds.
func (h *harness) measureTimeUntil(condition func() bool) time.Duration {
	start := h.now
	for !condition() && h.now.Sub(start) < time.Second {
		h.advanceTime(time.Millisecond)
	}
	return h.now.Sub(start)
}

// newHedgedHarness returns a harness in which x has a copy at the relay and a hedge.
func newHedgedHarness(t *testing.T) (h *harness, relayed, hedge Send) {
	h = newRelayedHarness(t)
	h.fitLatency(testRelay, time.Millisecond)
	h.submitAppends("x")
	relayed = h.requireSends(testRelay, "x")[0]
	h.measureTimeUntil(func() bool { return len(h.sends) > 0 })
	return h, relayed, h.requireSends("a", "x")[0]
}

func TestTimeoutsAreLongerOnAJitteryNetwork(t *testing.T) {
	hasSent := func(h *harness) func() bool { return func() bool { return len(h.sends) > 1 } }
	for name, measureTimeout := range map[string]func(jitter time.Duration) time.Duration{
		"hedge": func(jitter time.Duration) time.Duration {
			h := newRelayedHarness(t)
			h.fitLatency(testRelay, time.Millisecond, time.Millisecond+jitter)
			h.submitAppends("x")
			return h.measureTimeUntil(hasSent(h))
		},
		"bypass": func(jitter time.Duration) time.Duration {
			h := newRelayedHarness(t)
			for index := range 100 {
				h.ReceivePong(h.now, Pong{PingTime: h.now.Add(-time.Duration(index%2) * jitter), HasRoute: true})
			}
			h.isRelayAnswering = false
			h.submitAppends("x")
			return h.measureTimeUntil(hasSent(h))
		},
		"ping of the voters": func(jitter time.Duration) time.Duration {
			h := newConnectedHarness(t)
			h.fitLatency("a", time.Millisecond, time.Millisecond+3*jitter)
			h.submitAppends("x")
			return h.measureTimeUntil(func() bool { return len(h.pings) > 0 })
		},
	} {
		if quiet, jittery := measureTimeout(0), measureTimeout(30*time.Millisecond); jittery < quiet+30*time.Millisecond || jittery >= time.Second {
			t.Errorf("the %s follows after %v, and with jitter after %v; expected at least 30 ms more", name, quiet, jittery)
		}
	}
}

func TestHedgeThatStoresTheAppendCausesABypass(t *testing.T) {
	h, _, hedge := newHedgedHarness(t)
	h.answerCopy(hedge, "")
	h.requireResult("x", "")
	h.submitAppends("y")
	h.requireSends("a", "y")
}

func TestHedgeDoesNotMakeAFirstAppendADuplicate(t *testing.T) {
	h, relayed, hedge := newHedgedHarness(t)
	h.ReceiveReply(h.now, "a", Reply{ID: hedge.Request.ID, Outcome: Outcome{Receipt: event.Receipt{Offset: 7, Count: 1, Duplicate: true}}})
	h.answerCopy(relayed, "")
	h.advanceTime(time.Second)
	if h.requireResult("x", ""); h.results["x"].Receipt.Duplicate || !h.IsRelayUsable() {
		t.Errorf("the receipt is %+v and IsRelayUsable is %t, expected no duplicate and no bypass", h.results["x"].Receipt, h.IsRelayUsable())
	}
}

func TestHedgedAppendIsRefusedOnlyIfEveryCopyIs(t *testing.T) {
	for hedgeCode, isFinal := range map[problem.Code]bool{problem.Overloaded: true, problem.OutcomeUnknown: false} {
		h, relayed, hedge := newHedgedHarness(t)
		h.answerCopy(hedge, hedgeCode)
		h.requirePending("x")
		h.answerCopy(relayed, problem.Overloaded)
		if h.answerCopy(h.requireSends("a", "x")[0], problem.Overloaded); isFinal {
			h.requireResult("x", problem.Overloaded)
		} else {
			h.requirePending("x")
		}
	}
}

func TestSlowCommitsCauseFewHedgesAndNoBypass(t *testing.T) {
	h := newRelayedHarness(t)
	h.fitLatency(testRelay, time.Millisecond)
	for index := range 100 {
		h.submitAppends(fmt.Sprint(index))
		h.advanceTime(20 * time.Millisecond)
	}
	hedges := slices.DeleteFunc(h.sends, func(send Send) bool { return send.Voter == testRelay })
	h.advanceTime(100 * time.Millisecond)
	if h.answerCopy(hedges[0], ""); len(hedges) > 12 || !h.IsRelayUsable() {
		t.Errorf("%d hedges were sent and IsRelayUsable is %t, expected at most 12 and true", len(hedges), h.IsRelayUsable())
	}
}

func TestUnusableRelayIsReplacedForAWhile(t *testing.T) {
	gateways := makeGateways(200, 200)
	self := gateways[slices.IndexFunc(gateways, func(gateway service.Endpoint) bool { return SelectRelay(gateway.Name, gateways).Name != "" })].Name
	var avoidance RelayAvoidance
	var selected string
	firstChoice, unusableSeconds := SelectRelay(self, gateways).Name, 0
	for second := range 120 {
		avoidedNames := avoidance.ObserveRelay(clock.Instant(0).Add(time.Duration(second)*time.Second), selected, selected != firstChoice)
		if selected = SelectRelay(self, gateways, avoidedNames...).Name; selected == "" {
			t.Fatalf("no relay is selected after %d s", second)
		} else if selected == firstChoice {
			unusableSeconds++
		}
	}
	if unusableSeconds != 4*3 {
		t.Errorf("the unusable relay was selected for %d s, expected 4 trials of 3 s", unusableSeconds)
	}
}

func TestVoterThatHearsTheLeaderAgainIsFoundSoon(t *testing.T) {
	h := newConnectedHarness(t)
	view := makeView(1, "a")
	view.IsLeaderSilent = true
	h.pingAnswers, h.silentKernel = map[string]Announcement{"b": view, "c": view}, "a"
	h.submitAppends("x")
	h.advanceTime(700 * time.Millisecond)
	h.requireSends("a", "x")
	h.pingAnswers["b"] = makeView(1, "a")
	h.advanceTime(busyPingDelay)
	h.requireSends("b", "x")
}

func TestUnreachableSuccessorIsReachedThroughItsReporter(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitAppends("x")
	h.requireSends("a", "x")
	h.announceView("b", makeView(2, "c"))
	h.advanceTime(successorDelay)
	h.requireSends("b", "x")
}
