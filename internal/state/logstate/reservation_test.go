package logstate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestReservationDelaysOnlyOtherWritesOfItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table reservationTable
		// startWrite returns a function that ends the write after delay.
		startWrite := func(key string, nonce uint64) func(delay time.Duration) {
			record := &event.ControlRecord{Ticket: event.IdempotencyToken{Nonce: nonce}, StateWrite: event.StateWrite{Key: key}}
			if err := table.beginWrite(t.Context(), record); err != nil {
				t.Fatal(err)
			}
			return func(delay time.Duration) { time.AfterFunc(delay, func() { table.endWrite(record) }) }
		}
		startTime := time.Now()
		expectElapsed := func(expected time.Duration) {
			t.Helper()
			if elapsed := time.Since(startTime); elapsed != expected {
				t.Fatalf("%v have elapsed, expected %v", elapsed, expected)
			}
		}
		startWrite("a", 1)(10 * time.Millisecond)
		table.reserveKey(t.Context(), "a", 2, time.Second)
		expectElapsed(10 * time.Millisecond)
		startWrite("b", 3)(0)
		startWrite("a", 2)(20 * time.Millisecond)
		expectElapsed(10 * time.Millisecond)
		startWrite("a", 4)(0)
		expectElapsed(30 * time.Millisecond)

		table.reserveKey(t.Context(), "a", 5, time.Second)
		startWrite("a", 6)(0)
		expectElapsed(1030 * time.Millisecond)
		synctest.Wait()
		if len(table.writeCounts) != 0 {
			t.Fatalf("the table still counts the writes %v", table.writeCounts)
		}
	})
}

func TestReservationWaitsForTheEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table reservationTable
		view, startTime := ConditionView{reservations: &table}, time.Now()
		table.reserveKey(t.Context(), "a", 1, time.Second)
		table.reserveKey(t.Context(), "a", 2, time.Second)
		if elapsed := time.Since(startTime); elapsed != time.Second || !view.IsReserved("a") || view.IsReserved("b") {
			t.Fatalf("the second reservation began after %v, expected 1s, and the table is %v", elapsed, table.byKey)
		}
		if time.Sleep(time.Second); view.IsReserved("a") {
			t.Fatal("the reservation still holds moves after its duration")
		}
	})
}
