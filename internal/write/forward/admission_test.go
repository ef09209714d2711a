package forward

import (
	"strconv"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/write/block"
)

func TestQueuedAppendIsSentOnceAndInOrderAfterAFailover(t *testing.T) {
	h := newConnectedHarness(t)
	h.setCredit(600)
	h.submitAppends("first", "second", "queued")
	h.requireSends("a", "first", "second")
	h.announceView("b", makeView(2, "b"))
	for _, resent := range h.requireSends("b", "first", "second") {
		h.answerCopy(resent, "")
	}
	h.requireSends("b", "queued")
}

func TestOnlyAnAppendThatNeverLeftTheQueueIsRefused(t *testing.T) {
	for name, end := range map[string]func(*harness){
		"close":    func(h *harness) { h.Close(h.now) },
		"deadline": func(h *harness) { h.advanceTime(service.DefaultTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newConnectedHarness(t)
			h.setCredit(600)
			h.submitAppends("resent", "requeued", "unsent")
			h.credit.ByteCount = 1
			h.announceView("b", makeView(2, "b"))
			end(h)
			h.collectEffects()
			h.requireResult("requeued", problem.OutcomeUnknown)
			if code := getCode(h.results["unsent"]); code != problem.NoQuorum && code != problem.Overloaded {
				t.Errorf("the unsent append has code %q, expected a refusal", code)
			}
		})
	}
}

func TestOneConnectionLeavesMemoryForAnother(t *testing.T) {
	h := newHarness(t, Config{MaxPendingBytes: 800})
	for index, requestID := range []string{"first", "second", "other"} {
		operation := makeAppend(requestID)
		operation.Append.ConnectionID = uint32(1 + index/2)
		h.Submit(h.now, operation, h.now.Add(time.Second), requestID)
	}
	h.collectEffects()
	h.requireResult("second", problem.Overloaded)
	h.requirePending("other")
}

func TestClientWindowDelaysOnlyItsClient(t *testing.T) {
	const windowBytes = 32 << 10
	h := newConnectedHarness(t)
	h.queue.SenderWindowBytes = windowBytes
	for index, requestID := range []string{"first", "second", "other"} {
		operation := makeAppend(requestID)
		operation.Append.ConnectionID, operation.Append.Payload = uint32(1+index/2), make([]byte, windowBytes)
		h.Submit(h.now, operation, h.now.Add(time.Second), requestID)
	}
	h.collectEffects()
	h.answerCopy(h.requireSends("a", "first", "other")[0], "")
	h.requireSends("a", "second")
}

func TestOnlyAnAnswerOrADeferralFreesTheCredit(t *testing.T) {
	h := newConnectedHarness(t)
	h.setCredit(1)
	h.submitAppends("deferred", "next", "last")
	deferred := h.requireSends("a", "deferred")
	h.advanceTime(400 * time.Millisecond)
	h.requireSends("a")
	h.answerRun(block.Run{Outcome: block.Deferred}, deferred...)
	h.requirePending("deferred")
	next := h.requireSends("a", "next")
	h.answerCopy(deferred[0], "")
	h.requireResult("deferred", "")
	h.requireSends("a")
	h.answerCopy(next[0], "")
	h.requireSends("a", "last")
}

func TestLeaderThatStatesNoCreditLimitsNothingWithoutCongestion(t *testing.T) {
	h := newConnectedHarness(t)
	h.setCredit(0)
	h.submitEntry(makeEntry("dependent", 1, 3<<20), time.Second)
	h.submitEntry(makeEntry("predecessor", 1, 100), time.Second)
	h.requireSends("a", "dependent", "predecessor")
}

func TestRunGivesEachAppendItsOffsetsAlthoughOneHasExpired(t *testing.T) {
	h := newConnectedHarness(t)
	for index, timeout := range []time.Duration{time.Second, time.Millisecond, time.Second} {
		entry := makeEntry(strconv.Itoa(index), 1, 100)
		entry.Append.EventCount = 10 + index
		h.submitEntry(entry, timeout)
	}
	h.advanceTime(time.Millisecond)
	h.submitAppends("later") // It reuses the memory of the expired attempt.
	h.answerRun(block.Run{Offset: 100}, h.requireSends("a", "0", "1", "2", "later")[:3]...)
	h.requirePending("later")
	if first, last := h.results["0"].Receipt, h.results["2"].Receipt; first.Offset != 100 || first.Count != 10 || last.Offset != 121 || last.Count != 12 {
		t.Errorf("the receipts are %+v and %+v, expected offsets 100 and 121 with 10 and 12 events", first, last)
	}
}

func TestStepFormsOneBlockAndAllocatesNothing(t *testing.T) {
	h, effects := newConnectedHarness(t), new(Effects[string])
	entry, reply := makeEntry("x", 1, 500), &block.Reply{Runs: make([]block.Run, 1), Credit: h.credit}
	allocationCount := testing.AllocsPerRun(100, func() {
		for entry.Append.ConnectionID = 1; entry.Append.ConnectionID <= 20; entry.Append.ConnectionID++ {
			h.SubmitAppend(h.now, &entry, h.now.Add(time.Second), "x")
		}
		h.FormBlocks(h.now)
		if h.TakeEffects(effects); len(effects.Blocks) != 1 {
			t.Fatalf("the step formed %d blocks, expected 1", len(effects.Blocks))
		}
		reply.Runs[0] = block.Run{FirstID: effects.Blocks[0].Block.FirstID, Count: 20}
		effects.Reset()
		h.ReceiveBlockReply(h.now, "a", reply)
		if h.TakeEffects(effects); len(effects.Results) != 20 {
			t.Fatalf("the reply caused %d results, expected 20", len(effects.Results))
		}
		effects.Reset()
	})
	if allocationCount > 0 {
		t.Errorf("a step of 20 appends makes %v allocations, expected 0", allocationCount)
	}
}

func TestOnlyALoadedMemberWaitsForItsStep(t *testing.T) {
	for gap, expected := range map[time.Duration]time.Duration{2 * time.Millisecond: 0, time.Millisecond: 3 * time.Millisecond, 25 * time.Microsecond: 1200 * time.Microsecond} {
		h := newConnectedHarness(t)
		h.fitLatency("a", 9*time.Millisecond)
		if interval := h.GetStepInterval(); interval != 0 {
			t.Fatalf("the interval is %s without pending appends, expected 0", interval)
		}
		for index := range int(3 * arrivalInterval / gap) {
			h.now = h.now.Add(gap)
			h.submitAppends(strconv.Itoa(index))
		}
		if interval := h.GetStepInterval().Round(100 * time.Microsecond); interval != expected {
			t.Errorf("the interval is %s at a latency of 9ms with %s between appends, expected %s", interval, gap, expected)
		}
	}
}

func TestManySendersLengthenTheStep(t *testing.T) {
	const gap = 10 * time.Microsecond
	for senderCount, expected := range map[int]time.Duration{minSharedStepSenderCount - 1: fullStepCount * gap, minSharedStepSenderCount: sharedStepCount * gap} {
		h := newConnectedHarness(t)
		h.fitLatency("a", 9*time.Millisecond)
		for index := range int(3 * arrivalInterval / gap) {
			h.now = h.now.Add(gap)
			operation := makeAppend(strconv.Itoa(index))
			operation.Append.ConnectionID = uint32(1 + index%senderCount)
			h.Submit(h.now, operation, h.now.Add(time.Second), operation.Append.RequestID)
		}
		if interval := h.GetStepInterval(); interval != expected {
			t.Errorf("the interval is %s with %d senders, expected %s", interval, senderCount, expected)
		}
	}
}

func (h *harness) submitWaitingChain(requestIDs ...string) []sentCopy {
	for sequence, requestID := range requestIDs {
		entry := makeEntry(requestID, 1, 100)
		entry.Append.WaitsForCapacity, entry.ChainPosition = true, chain.Position{ChainID: 1, Sequence: uint64(sequence)}
		h.submitEntry(entry, time.Minute)
	}
	return h.requireSends("a", requestIDs...)
}

func TestChainThatWaitsForCapacityIsResentOnlyAfterAnOverload(t *testing.T) {
	for _, code := range []problem.Code{problem.Overloaded, problem.StorageFull, problem.PredecessorMissing} {
		h := newConnectedHarness(t)
		sends := h.submitWaitingChain("x", "y")
		h.answerCopy(sends[0], code)
		h.answerCopy(sends[1], problem.PredecessorMissing)
		if h.advanceTime(time.Second); code == problem.Overloaded {
			h.requireSends("a", "x", "y")
		} else {
			h.requireResult("x", code)
			h.requireResult("y", problem.PredecessorMissing)
		}
	}
}

func TestAppendThatWaitsForCapacityEndsSoonAfterTheQuorum(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitWaitingChain("x")
	h.advanceTime(2 * quorumWait)
	h.requirePending("x")
	for _, voter := range voterNames {
		h.Disconnect(h.now, voter)
	}
	h.advanceTime(quorumWait)
	h.requireResult("x", problem.OutcomeUnknown)
}

// loss-3120.
func TestOnlyCopyOutlastsTheLossOfTheQuorum(t *testing.T) {
	stalledView := makeView(1, "a")
	stalledView.IsCommitStalled = true
	for _, isStall := range []bool{false, true} {
		h := newConnectedHarness(t)
		submitOnlyCopy := func(requestID string, sequence uint64) {
			entry := makeEntry(requestID, 1, 100)
			entry.Append.WaitsForCapacity, entry.Append.IsOnlyCopy, entry.ChainPosition = true, true, chain.Position{ChainID: 1, Sequence: sequence}
			h.submitEntry(entry, time.Minute)
		}
		submitOnlyCopy("before", 0)
		if sends := h.requireSends("a", "before"); isStall {
			h.announceView("a", stalledView)
			h.answerCopy(sends[0], problem.NoQuorum)
		} else {
			for _, voter := range voterNames {
				h.Disconnect(h.now, voter)
			}
		}
		h.advanceTime(2 * quorumWait)
		submitOnlyCopy("during", 1)
		h.advanceTime(2 * quorumWait)
		h.requirePending("before")
		h.requirePending("during")
		h.sends = nil
		h.connectVoter("b", makeView(2, "b"))
		h.advanceTime(time.Second)
		for _, send := range h.requireSends("b", "before", "during") {
			h.answerCopy(send, "")
			h.requireResult(send.Request.Append.RequestID, "")
		}
	}
}

func TestQueuedAppendExpiresAsNoQuorumOnlyWithoutAServingLeader(t *testing.T) {
	stalledView := makeView(1, "a")
	stalledView.IsCommitStalled = true
	for name, test := range map[string]struct {
		injectFault func(*harness)
		expected    problem.Code
	}{
		"healthy": {func(*harness) {}, problem.Overloaded},
		"paused":  {func(h *harness) { delete(h.pingAnswers, "a") }, problem.NoQuorum},
		"stalled": {func(h *harness) { h.announceView("a", stalledView) }, problem.NoQuorum},
		"disconnected": {func(h *harness) {
			for _, voter := range voterNames {
				h.Disconnect(h.now, voter)
			}
		}, problem.NoQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			h := newConnectedHarness(t)
			for index := range 20 {
				operation := makeAppend(strconv.Itoa(index))
				operation.Append.ConnectionID, operation.Append.Payload = 1, make([]byte, 1<<20)
				h.Submit(h.now, operation, h.now.Add(time.Second), operation.Append.RequestID)
			}
			h.collectEffects()
			test.injectFault(h)
			h.advanceTime(time.Second)
			h.requireResult("0", problem.OutcomeUnknown)
			h.requireResult("19", test.expected)
		})
	}
}

func BenchmarkStep(b *testing.B) {
	const appendCount, blocksInFlight = 100, 50
	f, effects := New[string](Config{}, 0), new(Effects[string])
	f.Connect(0, "a")
	f.ReceiveAnnouncement(0, "a", makeView(1, "a"))
	entry, reply := makeEntry("x", 1, 1), &block.Reply{Runs: make([]block.Run, 1), Credit: block.Credit{ByteCount: 1 << 30}}
	var unanswered []block.Run
	for now := clock.Instant(0); b.Loop(); now = now.Add(time.Microsecond) {
		for entry.Append.ConnectionID = 1; entry.Append.ConnectionID <= appendCount; entry.Append.ConnectionID++ {
			f.SubmitAppend(now, &entry, now.Add(service.DefaultTimeout), "x")
		}
		f.FormBlocks(now)
		f.TakeEffects(effects)
		for _, send := range effects.Blocks {
			unanswered = append(unanswered, block.Run{FirstID: send.Block.FirstID, Count: len(send.Block.Entries)})
		}
		for effects.Reset(); len(unanswered) > blocksInFlight || len(unanswered) > 0 && f.queue.GetQueuedCount() > 0; unanswered = unanswered[1:] {
			reply.Runs[0] = unanswered[0]
			f.ReceiveBlockReply(now, "a", reply)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*appendCount), "ns/append")
}

func TestWindowFollowsTheStatedTransitOfAcceptedAppends(t *testing.T) {
	for name, test := range map[string]struct {
		latency, transit time.Duration
		run              block.Run
		isGrowing        bool
	}{
		"reply read late": {time.Second, time.Millisecond, block.Run{}, true},
		"slow link":       {time.Second, time.Second, block.Run{}, false},
		"quick refusal":   {time.Millisecond, time.Millisecond, block.Run{Outcome: block.Failed, Problem: makeOutcome(problem.Overloaded).Problem}, false},
	} {
		h := newConnectedHarness(t)
		initialBytes := h.queue.Window.GetFreeBytes()
		h.submitEntry(makeEntry("x", 1, initialBytes), time.Minute)
		test.run.FirstID, test.run.Count = h.requireSends("a", "x")[0].id, 1
		h.ReceiveBlockReply(h.now.Add(test.latency), "a", &block.Reply{Runs: []block.Run{test.run}, Transit: test.transit, Credit: h.credit})
		if freeBytes := h.queue.Window.GetFreeBytes(); (freeBytes > initialBytes) != test.isGrowing {
			t.Errorf("after a %s, the window went from %d to %d bytes", name, initialBytes, freeBytes)
		}
	}
}
