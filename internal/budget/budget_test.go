package budget

import (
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
