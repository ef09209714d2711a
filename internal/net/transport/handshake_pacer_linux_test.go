package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
)

func newPacedGate(hasPendingAppends bool) *handshakeGate {
	gate := &handshakeGate{freeSlots: make(chan time.Time, 1), dequeued: notify.NewSignal()}
	gate.freeSlots <- time.Time{}
	gate.pacer.hasPendingAppends = func() bool { return hasPendingAppends }
	return gate
}

// runHandshakes passes count handshakes through gate, one after the other, and returns their waits for it.
func runHandshakes(t *testing.T, gate *handshakeGate, count int, helloAge time.Duration) (waits []time.Duration) {
	t.Helper()
	for range count {
		conn, startTime := new(gatedConn), time.Now()
		requireError(t, conn.acquireSlot(gate, helloAge), nil)
		waits = append(waits, time.Since(startTime))
		conn.releaseSlot()
	}
	return waits
}

// runLateHandshakes lets each handshake find a free gate, and start cpuWait late. It returns the delay after the last.
func runLateHandshakes(t *testing.T, gate *handshakeGate, count int, cpuWait time.Duration) time.Duration {
	t.Helper()
	for range count {
		time.Sleep(maxPacingDelay + cpuWait)
		runHandshakes(t, gate, 1, cpuWait)
	}
	return runHandshakes(t, gate, 1, 0)[0]
}

func TestLateHandshakesArePacedOnlyBesideAppends(t *testing.T) {
	for name, test := range map[string]struct {
		hasPendingAppends      bool
		count                  int
		cpuWait, expectedDelay time.Duration
	}{
		"timely":          {true, 100, lateHandshakeWait - 1, 0},
		"within a burst":  {true, lateBurstCount - 1, 50 * time.Millisecond, 0},
		"after a burst":   {true, lateBurstCount + 1, 50 * time.Millisecond, 200 * time.Millisecond},
		"longest delay":   {true, lateBurstCount + 1, time.Second, maxPacingDelay},
		"without appends": {false, 100, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			if delay := runLateHandshakes(t, newPacedGate(test.hasPendingAppends), test.count, test.cpuWait); delay != test.expectedDelay {
				t.Errorf("%s: the delay is %v, expected %v", name, delay, test.expectedDelay)
			}
		})
	}
}

// Hellos that have queued during a pause are old, but the process has CPU time again.
func TestQueueAtTheGateDoesNotSustainThePacing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if waits := runHandshakes(t, newPacedGate(true), 1000, 900*time.Millisecond); slices.Max(waits) > 0 {
			t.Errorf("after one pause, a handshake waited %v, expected 0", slices.Max(waits))
		}
		gate := newPacedGate(true)
		runLateHandshakes(t, gate, 2*lateBurstCount, 50*time.Millisecond)
		if waits := runHandshakes(t, gate, 100, time.Second); waits[0] == 0 || slices.Max(waits[3:]) > 0 {
			t.Errorf("after a saturation, the waits are %v, expected delays for the first 1 to 3", waits)
		}
	})
}

func TestBurstOfLateHandshakesIsRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newPacedGate(true)
		runLateHandshakes(t, gate, 2*lateBurstCount, time.Second)
		time.Sleep(lateBurstInterval)
		if delay := runLateHandshakes(t, gate, lateBurstCount-1, time.Second); delay != 0 {
			t.Errorf("the delay is %v, expected 0", delay)
		}
	})
}
