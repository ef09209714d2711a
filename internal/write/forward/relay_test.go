package forward

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/write/block"
)

// testRelay is also the Voter of the harness's sends to the relay.
const testRelay = "relay"

func newRelayedHarness(t *testing.T) *harness {
	h := newConnectedHarness(t)
	h.connectRelay()
	return h
}

func (h *harness) connectRelay() {
	h.isRelayAnswering = true
	h.SetRelay(testRelay)
	h.ConnectRelay(h.now, testRelay)
	h.advanceTime(0)
}

func TestRelayThatAnswersPingsKeepsCopiesThroughPauseAndElection(t *testing.T) {
	h := newRelayedHarness(t)
	h.submitAppends("x")
	h.advanceTime(900 * time.Millisecond)
	h.announceView("b", makeView(2, "b"))
	h.answerCopy(h.requireSends(testRelay, "x")[0], "")
	h.requireResult("x", "")
	if len(h.pings) > 0 {
		t.Errorf("pinged %v, expected no voter", h.pings)
	}
}

func TestSilentRelayIsBypassedUntilItAnswersInTime(t *testing.T) {
	h := newRelayedHarness(t)
	h.isRelayAnswering = false
	h.submitAppends("x", "y")
	h.requireSends(testRelay, "x", "y")
	h.advanceTime(relayPingDelay + relayRoundTripBounds.MinTimeout)
	h.answerCopy(h.requireSends("a", "x", "y")[1], problem.Overloaded)
	h.requirePending("y")
	h.ReceivePong(h.now, Pong{PingTime: h.now.Add(-2 * negligibleRoundTrip), HasRoute: true})
	h.submitAppends("after-late-pong")
	h.isRelayAnswering = true
	h.advanceTime(relayProbeInterval)
	h.requireSends("a", "after-late-pong", "y")
	h.submitAppends("z")
	h.requireSends(testRelay, "z")
}

func TestSilentRelayIsBypassedLaterDuringABacklog(t *testing.T) {
	h := newRelayedHarness(t)
	h.isRelayAnswering, h.credit.Latency = false, time.Second
	h.ReceiveBlockReply(h.now, "a", &block.Reply{Credit: h.credit})
	h.submitAppends("x")
	h.advanceTime(maxRelaySlack)
	h.requireSends(testRelay, "x")
	h.advanceTime(relayPingDelay + relayRoundTripBounds.MinTimeout)
	h.requireSends("a", "x")
}

func TestOwnPauseCausesNoBypass(t *testing.T) {
	h := newRelayedHarness(t)
	h.isRelayAnswering = false
	h.submitAppends("x")
	h.advanceTime(relayPingDelay)
	h.Tick(h.now.Add(100 * time.Millisecond))
	h.collectEffects()
	h.requireSends(testRelay, "x")
}

func TestMemberWhoseTicksAreAllLateBypassesASilentRelay(t *testing.T) {
	h := newRelayedHarness(t)
	h.isRelayAnswering = false
	h.submitAppends("x")
	h.requireSends(testRelay, "x")
	h.advanceTime(relayPingDelay)
	for range 2 {
		h.now = h.relay.bypassAt.Add(100 * time.Millisecond)
		h.Tick(h.now)
	}
	h.collectEffects()
	h.requireSends("a", "x")
}

func TestRelayFailureCausesDirectResend(t *testing.T) {
	h := newRelayedHarness(t)
	h.submitAppends("x", "y")
	h.answerCopy(h.requireSends(testRelay, "x", "y")[0], problem.NoQuorum)
	h.advanceTime(retryBackoff.Min)
	h.requireSends("a", "x")
	h.DisconnectRelay(h.now)
	h.submitAppends("z")
	h.requireSends("a", "y", "z")
}

func TestReplacedRelayIsDrainedWithoutResends(t *testing.T) {
	h := newRelayedHarness(t)
	h.submitAppends("x")
	relayed := h.requireSends(testRelay, "x")[0]
	h.SetRelay("other")
	h.submitAppends("y")
	h.requireSends("a", "y")
	if h.answerCopy(relayed, ""); !h.isRelayClosed {
		t.Error("ClosesRelay is false after the last reply")
	}
}

func TestRelayAnswersOnlyItsOwnCopies(t *testing.T) {
	h := newRelayedHarness(t)
	bulk := makeAppend("bulk")
	bulk.Append.Payload = make([]byte, bulkBytes)
	h.submitAppends("x")
	sends := h.requireSends(testRelay, "x")
	h.Submit(h.now, Operation{Kind: KindConfirmCommit}, h.now.Add(time.Second), "confirmation")
	h.Submit(h.now, bulk, h.now.Add(time.Second), "bulk")
	h.collectEffects()
	for _, send := range append(sends, h.requireSends("a", "", "bulk")...) {
		send.Voter = testRelay
		if send.Request.Append.RequestID == "bulk" {
			h.answerCopy(send, problem.Overloaded) // A refusal needs no tag.
		}
		h.answerRun(block.Run{Offset: 99}, send)
	}
	h.requirePending("confirmation")
	h.requirePending("bulk")
	if endOffset := h.GetEndOffset(); endOffset != 0 {
		t.Errorf("the end offset is %d, expected 0", endOffset)
	}
}

func TestSelectRelayKeepsCountSmallAndPrefersOwnHost(t *testing.T) {
	for hostCount, expectedRelayCount := range map[int]int{1: 7, 20: 20, 100: maxRelayCount, 200: maxRelayCount} {
		gateways := makeGateways(200, hostCount)
		relayCount := 0
		for _, gateway := range gateways {
			if relay := SelectRelay(gateway.Name, gateways, nil); relay.Name == "" {
				relayCount++
			} else if SelectRelay(relay.Name, gateways, nil).Name != "" || hostCount <= maxRelayCount && relay.GetHost() != gateway.GetHost() {
				t.Fatalf("%d hosts: %v selected %v", hostCount, gateway, relay)
			}
		}
		if relayCount != expectedRelayCount {
			t.Errorf("%d hosts have %d relays, expected %d", hostCount, relayCount, expectedRelayCount)
		}
	}
}

func TestSelectRelayPrefersItsOwnZone(t *testing.T) {
	gateways := makeGateways(300, 300)
	slices.SortFunc(gateways, func(a, b service.Endpoint) int { return cmp.Compare(a.Name, b.Name) })
	for zonePeers := range slices.Chunk(gateways, 100) {
		for _, gateway := range zonePeers {
			if relay := SelectRelay(gateway.Name, gateways, zonePeers); relay.Name != "" && !slices.Contains(zonePeers, relay) {
				t.Fatalf("%v selected %v in another zone", gateway, relay)
			}
		}
	}
}

func TestLeaderBecomesBusyByReadsAndStaysBusyByRequests(t *testing.T) {
	var meter LoadMeter
	var now clock.Instant
	for _, phase := range []struct {
		readCount, requestCount int64
		isBusy                  bool
	}{{5000, 5000, false}, {1000, 500_000, false}, {70_000, 70_000, true}, {5000, 70_000, true}, {3000, 5000, false}} {
		for range 10 {
			now = now.Add(time.Second)
			meter.ObserveInterval(now, phase.readCount, phase.requestCount)
		}
		if meter.IsBusy() != phase.isBusy {
			t.Errorf("IsBusy is %t after %+v", meter.IsBusy(), phase)
		}
	}
}
