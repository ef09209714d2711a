package forward

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/write/block"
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

func TestTimeoutsAreLongerOnAJitteryNetwork(t *testing.T) {
	hasSent := func(h *harness) func() bool { return func() bool { return len(h.sends) > 1 } }
	for name, measureTimeout := range map[string]func(jitter time.Duration) time.Duration{
		"bypass for an overdue append": func(jitter time.Duration) time.Duration {
			h := newRelayedHarness(t)
			h.fitLatency(testRelay, time.Millisecond, time.Millisecond+2*jitter)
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

func TestRelayIsBypassedOnlyIfTheLeaderDoesNotExplainItsDelay(t *testing.T) {
	for _, isLeaderSlow := range []bool{false, true} {
		h := newRelayedHarness(t)
		h.fitLatency(testRelay, time.Millisecond)
		for index := range 100 {
			h.submitAppends(fmt.Sprint(index))
			if h.advanceTime(20 * time.Millisecond); isLeaderSlow {
				h.credit.Latency += 20 * time.Millisecond
			}
		}
		if bypassCount := h.GetRelayStatistics().BypassCount; (bypassCount == 0) != isLeaderSlow || isLeaderSlow && len(h.pings) > 12 {
			t.Errorf("with isLeaderSlow %t, there were %d bypasses and %d pings", isLeaderSlow, bypassCount, len(h.pings))
		}
	}
}

func TestDeferredAppendIsNotOverdueAtTheRelay(t *testing.T) {
	h := newRelayedHarness(t)
	h.fitLatency(testRelay, time.Millisecond)
	h.submitAppends("x")
	h.answerRun(block.Run{Outcome: block.Deferred}, h.requireSends(testRelay, "x")...)
	h.advanceTime(time.Second)
	h.requireSends("a")
}

func TestUnusableRelayIsReplacedForAWhile(t *testing.T) {
	gateways := makeGateways(200, 200)
	self := gateways[slices.IndexFunc(gateways, func(gateway service.Endpoint) bool { return SelectRelay(gateway.Name, gateways, nil).Name != "" })].Name
	var avoidance RelayAvoidance
	var selected string
	firstChoice, unusableSeconds := SelectRelay(self, gateways, nil).Name, 0
	for second := range 120 {
		avoidedNames := avoidance.ObserveRelay(clock.Instant(0).Add(time.Duration(second)*time.Second), selected, selected != firstChoice)
		if selected = SelectRelay(self, gateways, nil, avoidedNames...).Name; selected == "" {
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
