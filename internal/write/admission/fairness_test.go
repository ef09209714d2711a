package admission

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// The floods claim the highest priority. They share 13 of the 120 members with the other clients, which never retry.
// Until the credit falls, the floods fill their windows, so the first seconds do not count.
func TestFloodsOfFiveTimesTheCapacityLeaveOtherClientsTheirRate(t *testing.T) {
	t.Parallel()
	const flooderCount, floodPerStep, otherPerStep, capacityPerStep = 13, 40, 35, 100
	model, random := &leaderModel{commitLatency: 3 * time.Millisecond}, rand.New(rand.NewPCG(1, 2))
	model.applyLoad(time.Second, otherPerStep, capacityPerStep)
	otherRefusedCount := 0
	applyFloods := func(duration time.Duration) {
		for range duration / modelStep {
			for index := range flooderCount * floodPerStep {
				model.submitForSender(&model.members[index%flooderCount], floodSender, maxAttemptNumber, nil)
			}
			for range otherPerStep {
				model.submitForSender(&model.members[random.IntN(len(model.members))], SenderID(2+random.IntN(15)), 1, func() { otherRefusedCount++ })
			}
			model.applyLoad(modelStep, 0, capacityPerStep)
		}
	}
	applyFloods(8 * time.Second)
	otherRefusedCount, model.answeredCount, model.maxLatency = 0, 0, 0
	applyFloods(3 * time.Second)
	if otherRefusedCount > 0 || model.answeredCount < 600*capacityPerStep*95/100 || model.maxLatency > 300*time.Millisecond {
		t.Errorf("%d appends of other clients were refused, and %d appends answered within %s", otherRefusedCount, model.answeredCount, model.maxLatency)
	}
}

// A third of the capacity is normal load. The floods add the rest of three times the capacity, on a tenth of the members.
func TestNormalProducersWaitUnder250MillisecondsWhereverTheQueueForms(t *testing.T) {
	const flooderCount, capacityPerStep = 12, 150
	for name, model := range map[string]*leaderModel{"sequencer": {}, "replication": {isQueueReplicating: true}, "sockets": {readPerStep: capacityPerStep}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model.commitLatency, model.roundTrip = 5*time.Millisecond, 2*time.Millisecond
			model.applyLoad(time.Second, capacityPerStep/3, capacityPerStep)
			applyFloods := func(duration time.Duration) {
				for range duration / modelStep {
					for index := range flooderCount * 35 {
						model.submitForSender(&model.members[1+index%flooderCount], floodSender, 1, nil)
					}
					model.applyLoad(modelStep, capacityPerStep/3, capacityPerStep)
				}
			}
			applyFloods(2 * time.Second)
			onsetWait := model.maxOtherWait
			model.maxOtherWait, model.answeredCount = 0, 0
			applyFloods(2 * time.Second)
			maxWait := 250 * time.Millisecond
			if model.isQueueReplicating {
				maxWait += minBaseCommitDuration // The leader cannot tell that much from distant voters.
			}
			t.Logf("the longest wait is %s at the onset, and then %s", onsetWait, model.maxOtherWait)
			if onsetWait > 750*time.Millisecond || model.maxOtherWait > maxWait || model.answeredCount < 400*capacityPerStep*95/100 {
				t.Errorf("%d appends were answered, expected 95%% of the capacity, and waits of at most 750ms and %s", model.answeredCount, maxWait)
			}
		})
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

func TestLateRefusalsBesideTimelyAppendsLowerNoCredit(t *testing.T) {
	var grantor Grantor
	grantor.ObserveArrival(0, 8*minBacklogBytes)
	for now := clock.Instant(0); now.Sub(0) < time.Second; now = now.Add(time.Millisecond) {
		grantor.ObserveArrival(now, 2*modelAppendBytes)
		grantor.ObserveDeparture(now, Departure{ByteCount: modelAppendBytes, Residence: time.Millisecond, IsNewlyStored: true})
		grantor.ObserveDeparture(now, Departure{ByteCount: modelAppendBytes, Residence: time.Second})
		if grantor.GetCredit(now).ByteCount < maxCreditBytes {
			t.Fatalf("the credit is %+v at %s", grantor.GetCredit(now), now.Sub(0))
		}
	}
}

// Replication that adapts to a longer round trip raises the commit's duration in small steps.
func TestGraduallyLaterVotersLowerNoCredit(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	for ; model.commitLatency < 200*time.Millisecond; model.commitLatency += 2 * time.Millisecond {
		model.applyLoad(20*time.Millisecond, 70, 200)
	}
	if model.applyLoad(time.Second, 70, 200); model.isCongested() || model.maxWait > 300*time.Millisecond {
		t.Errorf("an append waited %s at a commit latency of at most %s", model.maxWait, model.commitLatency)
	}
}

func TestNoAttemptNumberWaitsLongerThanTheHighest(t *testing.T) {
	getMaxWait := func(attemptNumber uint32) time.Duration {
		return (&Request{AttemptNumber: attemptNumber, Deadline: clock.Instant(modelTimeout)}).getMaxWait(0)
	}
	if getMaxWait(2) <= getMaxWait(1) || getMaxWait(math.MaxUint32) != getMaxWait(maxAttemptNumber) {
		t.Errorf("attempts 1, 2 and %d may wait %s, %s and %s", math.MaxUint32, getMaxWait(1), getMaxWait(2), getMaxWait(math.MaxUint32))
	}
}

// The busiest producer of the peak load has a hundredth of it. A stall at the overload's onset fills its window once.
func TestClientThatOnceFilledItsWindowRegainsItsShare(t *testing.T) {
	t.Parallel()
	const capacityPerStep, busyPerStep = 80, 10
	model := new(leaderModel)
	applyLoad := func(duration time.Duration, answeredPerStep int) {
		for range duration / modelStep {
			for range busyPerStep {
				model.submitForSender(&model.members[1], floodSender, 1, nil)
			}
			model.applyLoad(modelStep, 2*capacityPerStep, answeredPerStep)
		}
	}
	applyLoad(time.Second, 3*capacityPerStep)
	applyLoad(1500*time.Millisecond, 0)
	applyLoad(14*time.Second, capacityPerStep) // The stall excuses its backlog for 10 s.
	model.floodSentCount, model.maxLatency = 0, 0
	if applyLoad(4*time.Second, capacityPerStep); model.floodSentCount < 800*capacityPerStep/(len(model.members)*modelConnectionCount)*80/100 || model.maxLatency > 400*time.Millisecond {
		t.Errorf("%d of the client's %d appends were sent within %s, expected the share of any client within 400ms", model.floodSentCount, 800*busyPerStep, model.maxLatency)
	}
}
