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
