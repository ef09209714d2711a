package admission

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// The floods claim the highest priority. They share 64 of the 600 members with the other clients, which never retry.
// Until the first marks, the floods fill their windows, so the first seconds do not count.
func TestFloodsOfFiveTimesTheCapacityLeaveOtherClientsTheirRate(t *testing.T) {
	t.Parallel()
	const flooderCount, floodPerStep, otherPerStep, capacityPerStep = 64, 8, 35, 100
	model, random := &leaderModel{commitLatency: 3 * time.Millisecond}, rand.New(rand.NewPCG(1, 2))
	model.applyLoad(time.Second, otherPerStep, capacityPerStep)
	otherRefusedCount := 0
	applyFloods := func(duration time.Duration) {
		for range duration / time.Millisecond {
			for index := range flooderCount * floodPerStep {
				model.submitForSender(&model.members[index%flooderCount], floodSender, maxPriority, nil)
			}
			for range otherPerStep {
				model.submitForSender(&model.members[random.IntN(len(model.members))], SenderID(2+random.IntN(15)), 1, func() { otherRefusedCount++ })
			}
			model.applyLoad(time.Millisecond, 0, capacityPerStep)
		}
	}
	applyFloods(8 * time.Second)
	otherRefusedCount, model.answeredCount, model.maxLatency = 0, 0, 0
	applyFloods(3 * time.Second)
	if otherRefusedCount > 0 || model.answeredCount < 3000*capacityPerStep*95/100 || model.maxLatency > 300*time.Millisecond {
		t.Errorf("%d appends of other clients were refused, and %d appends answered within %s", otherRefusedCount, model.answeredCount, model.maxLatency)
	}
}

func TestBlockedSenderProgressesBesideAnOverloadOfOthers(t *testing.T) {
	t.Parallel()
	const capacityPerStep = 20
	model := new(leaderModel)
	applyFlood := func(duration time.Duration) {
		for range duration / time.Millisecond {
			for range 10 {
				model.submitForSender(&model.members[1], floodSender, 1, nil)
			}
			model.applyLoad(time.Millisecond, 2*capacityPerStep, capacityPerStep)
		}
	}
	applyFlood(8 * time.Second)
	model.floodSentCount = 0
	const minSentCount = 4 * minSenderBytes / modelAppendBytes // One window a second.
	if applyFlood(4 * time.Second); model.floodSentCount < minSentCount || model.floodSentCount > 4*minSentCount {
		t.Errorf("%d appends of the flood were sent, expected %d to %d", model.floodSentCount, minSentCount, 4*minSentCount)
	}
}

// A stall of a tenth of a second follows every 300 ms, so each is late by more than the commit explains.
func TestLateAndNoisyVotersAreNoOverload(t *testing.T) {
	t.Parallel()
	model := &leaderModel{commitLatency: 3 * time.Millisecond}
	model.applyLoad(time.Second, 70, 200)
	model.roundTrip, model.commitLatency = 100*time.Millisecond, 150*time.Millisecond
	for range 30 {
		model.applyLoad(100*time.Millisecond, 70, 0)
		model.applyLoad(300*time.Millisecond, 70, 200)
	}
	if model.refusedCount > 0 || model.maxWait > 500*time.Millisecond {
		t.Errorf("%d appends were refused, and the longest wait is %s", model.refusedCount, model.maxWait)
	}
}

func TestHeldAppendsMarkNoReply(t *testing.T) {
	var marker Marker
	member := new(testMember)
	for range 2 * minBacklogLength {
		marker.ObserveArrival()
	}
	for range 1000 {
		member.advanceTime(time.Millisecond)
		if marker.ObserveReply(member.now, time.Second, false) || marker.ObserveReply(member.now, time.Millisecond, true) {
			t.Fatalf("a reply is marked at %s", member.now.Sub(0))
		}
	}
}

// Replication that adapts to a longer round trip raises the commit's duration in small steps.
func TestGraduallyLaterVotersMarkNoReply(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	for ; model.commitLatency < 2*targetDelay; model.commitLatency += 2 * time.Millisecond {
		model.applyLoad(20*time.Millisecond, 70, 200)
	}
	if model.applyLoad(time.Second, 70, 200); model.marker.markedUntil.Load() != 0 {
		t.Errorf("replies were marked at a commit latency of at most %s", model.commitLatency)
	}
}

// newOverloadedMember has one append in flight, and a window of no more.
func newOverloadedMember() *testMember {
	member := &testMember{now: clock.Instant(time.Second)}
	member.addAppends(0, 1, modelAppendBytes)
	member.shedder.lastReplyAt, member.shedder.overloadedUntil, member.window.markedUntil = member.now, clock.Never, clock.Never
	return member
}

func TestNoAttemptNumberWaitsLongerThanTheHighestPriority(t *testing.T) {
	member, queued := newOverloadedMember(), new(testAppend)
	member.Add(member.now, &queued.entry, queued, Request{ByteCount: modelAppendBytes, AttemptNumber: math.MaxUint32})
	startTime := member.now
	for ; queued.entry.IsQueued(); member.advanceTime(scanInterval) {
		member.shedder.lastReplyAt = member.now
	}
	if wait := member.now.Sub(startTime); len(member.refused) != 1 || wait != 800*time.Millisecond {
		t.Errorf("%d appends were refused after %s, expected 1 after 800ms", len(member.refused), wait)
	}
}

func TestAppendsForALeaderThatIsBehindLeaveTogether(t *testing.T) {
	member := newOverloadedMember()
	member.window.limitBytes, member.window.lastLatency = math.MaxInt, targetDelay
	for range scanInterval / time.Millisecond {
		if member.addAppends(0, 1, modelAppendBytes); len(member.sent) != 1 {
			t.Fatalf("an append was sent alone at %s", member.now.Sub(0))
		}
		member.advanceTime(time.Millisecond)
	}
	if member.queuedCount > 0 || len(member.refused) > 0 {
		t.Errorf("%d appends are queued and %d refused after %s, expected 0", member.queuedCount, len(member.refused), scanInterval)
	}
}

// The busiest producer of the peak load has a hundredth of it. A stall at the overload's onset fills its window once.
func TestClientThatOnceFilledItsWindowRegainsItsShare(t *testing.T) {
	t.Parallel()
	const capacityPerStep, busyPerStep = 80, 2
	model := new(leaderModel)
	applyLoad := func(duration time.Duration, answeredPerStep int) {
		for range duration / time.Millisecond {
			for range busyPerStep {
				model.submitForSender(&model.members[1], floodSender, 1, nil)
			}
			model.applyLoad(time.Millisecond, 2*capacityPerStep, answeredPerStep)
		}
	}
	applyLoad(time.Second, 3*capacityPerStep)
	applyLoad(1500*time.Millisecond, 0)
	applyLoad(14*time.Second, capacityPerStep) // The stall excuses its backlog for 12 s.
	model.floodSentCount, model.maxLatency = 0, 0
	if applyLoad(4*time.Second, capacityPerStep); model.floodSentCount < 4000*busyPerStep*40/100 || model.maxLatency > 400*time.Millisecond {
		t.Errorf("%d of the client's %d appends were sent within %s, expected about half within 400ms", model.floodSentCount, 4000*busyPerStep, model.maxLatency)
	}
}
