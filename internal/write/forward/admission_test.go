package forward

import (
	"strconv"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestQueuedAppendIsSentOnceAndInOrderAfterAFailover(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitAppends("oldest")
	h.advanceTime(150 * time.Millisecond)
	h.submitAppends("probe", "queued")
	h.requireSends("a", "oldest", "probe")
	h.announceView("b", makeView(2, "b"))
	for _, resent := range h.requireSends("b", "oldest", "probe") {
		h.answerCopy(resent, "")
	}
	h.requireSends("b", "queued")
}

func TestOnlyAnAppendThatNeverLeftTheQueueIsRefused(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitAppends("oldest")
	h.advanceTime(150 * time.Millisecond)
	h.submitAppends("probe", "queued")
	h.Close()
	h.collectEffects()
	h.requireResult("probe", problem.OutcomeUnknown)
	h.requireResult("queued", problem.NoQuorum)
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
	const windowBytes = 64 << 10
	h := newConnectedHarness(t)
	h.pending.queue = New[string](Config{ClientWindowBytes: windowBytes}, h.now).pending.queue
	for index, requestID := range []string{"first", "second", "other"} {
		operation := makeAppend(requestID)
		operation.Append.ConnectionID, operation.Append.Payload = uint32(1+index/2), make([]byte, windowBytes)
		h.Submit(h.now, operation, h.now.Add(time.Second), requestID)
	}
	h.collectEffects()
	h.answerCopy(h.requireSends("a", "first", "other")[0], "")
	h.requireSends("a", "second")
}

func TestOnlyAMarkedReplyDelaysLaterAppends(t *testing.T) {
	for _, isMarked := range []bool{false, true} {
		h := newConnectedHarness(t)
		h.submitAppends("timely")
		h.answerCopy(h.requireSends("a", "timely")[0], "")
		h.submitAppends("late")
		late := h.requireSends("a", "late")[0]
		h.advanceTime(300 * time.Millisecond)
		h.ReceiveReply(h.now, "a", Reply{ID: late.Request.ID, Outcome: makeOutcome(""), IsMarked: isMarked})
		if h.submitAppends("first", "second"); isMarked {
			h.requireSends("a", "first")
		} else {
			h.requireSends("a", "first", "second")
		}
	}
}

// An overtaken append leaves its client's window, which the next append of that client shows.
func TestOnlyAStoredAppendOvertakesEarlierOnes(t *testing.T) {
	duplicate := makeOutcome("")
	duplicate.Receipt.Duplicate = true
	for name, outcome := range map[string]Outcome{"stored": makeOutcome(""), "duplicate": duplicate, "refused": makeOutcome(problem.Overloaded)} {
		h := newConnectedHarness(t)
		for _, requestID := range []string{"held", "blocked"} {
			operation := makeAppend(requestID)
			operation.Append.ConnectionID, operation.Append.Payload = 1, make([]byte, 2<<20)
			h.Submit(h.now, operation, h.now.Add(time.Second), requestID)
		}
		h.submitAppends("other")
		h.ReceiveReply(h.now, "a", Reply{ID: h.requireSends("a", "held", "other")[1].Request.ID, Outcome: outcome})
		if h.collectEffects(); (len(h.sends) > 0) != (name == "stored") {
			t.Errorf("%d appends were sent after a %s one", len(h.sends), name)
		}
	}
}

// The leader holds every append in flight, as it does while their predecessor is missing.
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
			test.injectFault(h)
			h.advanceTime(time.Second)
			h.requireResult("0", problem.OutcomeUnknown)
			h.requireResult("19", test.expected)
		})
	}
}
