package budget

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestBudgetRefusesUntilItCanEvictTheLongestUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := &Budget{Limit: 100, Granularity: 10, EvictionAge: time.Second}
		isEvicted := false
		active := shared.NewReservation(func() { t.Error("the active reservation was evicted") })
		stalled, late := shared.NewReservation(func() { isEvicted = true }), shared.NewReservation(nil)
		if !active.Resize(50) || !stalled.Resize(50) || late.Resize(10) || !late.Resize(9) || isEvicted {
			t.Fatal("expected an exhausted budget to accept only sizes below its granularity")
		}
		time.Sleep(time.Second)
		if !active.Resize(60) || !isEvicted || stalled.Resize(10) || !late.Resize(40) {
			t.Fatal("expected the stalled reservation to be replaced")
		}
		stalled.Release()
		if late.Resize(50) {
			t.Fatal("the evicted reservation was subtracted twice")
		}
		if active.Release(); !late.Resize(100) {
			t.Fatal("released memory is unavailable")
		}
	})
}

func TestSmallSizesTakeNoLockOrAllocation(t *testing.T) {
	shared := &Budget{Granularity: UnreservedBytes}
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	reservation := shared.NewReservation(nil)
	if allocationCount := testing.AllocsPerRun(10, func() {
		reservation.Resize(UnreservedBytes - 1)
		reservation.Release()
	}); allocationCount != 0 {
		t.Fatalf("allocation count is %v, expected 0", allocationCount)
	}
}

func TestChargesEqualWhatReservationsHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, random := &Budget{Limit: 1000, Granularity: 1, EvictionAge: time.Second}, rand.New(rand.NewPCG(1, 2))
		reservations := make([]Reservation, 20)
		for i := range reservations {
			reservations[i] = shared.NewReservation(func() {})
		}
		for step := 0; step < 20_000 && !t.Failed(); step++ {
			reservation, class, size := &reservations[random.IntN(len(reservations))], Class(random.IntN(int(classCount))), random.IntN(200)
			switch key := random.IntN(5); random.IntN(6) {
			case 0:
				reservation.Release()
			case 1:
				reservation.Enqueue(class, size)
			case 2:
				reservation.Renew()
			case 3:
				time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
				synctest.Wait()
			default:
				reservation.Replace(class, size, []Block{{Key: BlockKey{ID: [2]uint64{uint64(key)}}, Size: 50 * key}})
			}
			shared.mutex.Lock()
			heldBytes, blocks := 0, map[*heldBlock]bool{}
			for _, current := range reservations {
				if held := current.entry; held != nil && !held.isEvicted && held.granted == nil {
					heldBytes += held.size
					for _, block := range held.blocks {
						blocks[block] = true
					}
				}
			}
			for block := range blocks {
				heldBytes += block.Size
			}
			if shared.getUsedTotal() != heldBytes || heldBytes > shared.Limit || len(shared.blocks) != len(blocks) {
				t.Errorf("step %d: %v bytes and %d blocks are charged, and %d bytes and %d blocks are held", step, shared.used, len(shared.blocks), heldBytes, len(blocks))
			}
			shared.mutex.Unlock()
		}
		for i := range reservations {
			reservations[i].Release()
		}
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
		if shared.used != [classCount]int{} {
			t.Fatalf("%v bytes remain charged", shared.used)
		}
	})
}
