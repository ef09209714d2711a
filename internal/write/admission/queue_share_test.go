package admission

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// The leader stores 700,000 appends a second for 9,000 clients with endless demand, so its whole queue takes less than the target residence.
func TestCreditKeepsTheQueueOfAFastLeaderFromFilling(t *testing.T) {
	const queueBytes, clientCount, bytesPerStep, step = 128 << 20, 9000, 580 << 10, time.Millisecond
	type arrival struct {
		at        clock.Instant
		departure Departure
	}
	grantor := Grantor{MaxPendingBytes: queueBytes}
	var queue []arrival
	for now := clock.Instant(time.Minute); now.Sub(0) < time.Minute+5*time.Second; now = now.Add(step) {
		// Members send twice what the leader serves, as far as the credit allows.
		for range 2 {
			if clientBytes := (len(queue) + 1) * bytesPerStep / clientCount; clientBytes <= grantor.GetCredit(now).ByteCount {
				backlogBytes := grantor.ObserveArrival(now, bytesPerStep)
				queue = append(queue, arrival{now, Departure{ByteCount: bytesPerStep, ClientBytes: clientBytes, BacklogBytes: backlogBytes, IsNewlyStored: true}})
			}
		}
		if len(queue) == 0 || len(queue)*bytesPerStep > queueBytes/2 {
			t.Fatalf("at %v the queue has %d bytes, expected 1 to %d", now.Sub(0), len(queue)*bytesPerStep, queueBytes/2)
		}
		queue[0].departure.Residence = now.Sub(queue[0].at)
		grantor.ObserveCommitDuration(min(queue[0].departure.Residence, 30*time.Millisecond))
		grantor.ObserveDeparture(now, queue[0].departure)
		queue = queue[1:]
	}
}

func TestStallExplainsNoBacklogThatFillsTheQueue(t *testing.T) {
	const queueBytes, blockBytes, step = 128 << 20, 1 << 20, time.Millisecond
	for backlogBytes, isLimited := range map[int]bool{queueBytes * 6 / 10: false, queueBytes * 7 / 10: true} {
		grantor, now := Grantor{MaxPendingBytes: queueBytes}, clock.Instant(time.Minute)
		grantor.ObserveArrival(now, backlogBytes)
		now = now.Add(900 * time.Millisecond)
		for range 400 {
			now = now.Add(step)
			grantor.ObserveDeparture(now, Departure{ByteCount: blockBytes, ClientBytes: blockBytes, Transit: 900 * time.Millisecond, Residence: 90 * step, IsNewlyStored: true})
			grantor.ObserveArrival(now, blockBytes)
		}
		if credit := grantor.GetCredit(now); (credit.ByteCount < blockBytes*3/4) != isLimited {
			t.Errorf("with a backlog of %d bytes the credit is %d for clients that use %d, expected a clear limit only if isLimited (%t)", backlogBytes, credit.ByteCount, blockBytes, isLimited)
		}
	}
}
