package wakeup

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

func observeRounds(controller *intervalController, delay, messageGap time.Duration) {
	for range 200 {
		controller.observeRound(sampleInterval, int64(sampleInterval/messageGap))
		controller.observeDelay(delay)
	}
}

func TestIntervalFollowsSchedulingDelayAndMessageRate(t *testing.T) {
	var controller intervalController
	for _, phase := range []struct {
		name                        string
		delay, messageGap, expected time.Duration
	}{
		{"spare CPU time", toleratedDelay / 2, time.Millisecond, 0},
		{"saturation", time.Second, time.Millisecond, maxInterval},
		{"slight contention", toleratedDelay + 100*time.Microsecond, time.Millisecond, 3200 * time.Microsecond},
		{"saturation and a high rate", time.Second, 50 * time.Microsecond, 1600 * time.Microsecond},
		{"saturation and a low rate", time.Second, 10 * time.Millisecond, 0},
		{"recovery", 0, time.Millisecond, 0},
	} {
		observeRounds(&controller, phase.delay, phase.messageGap)
		if actual := controller.getInterval().Round(10 * time.Microsecond); actual != phase.expected {
			t.Errorf("%s: the interval is %s, expected %s", phase.name, actual, phase.expected)
		}
	}
}

func TestOnePauseDoesNotStartCoalescing(t *testing.T) {
	var controller intervalController
	observeRounds(&controller, toleratedDelay/4, time.Millisecond)
	controller.observeDelay(time.Second)
	if interval := controller.getInterval(); interval != 0 {
		t.Errorf("the interval is %s, expected 0", interval)
	}
}

func TestEachRoundSchedulesTheNext(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	coalescer := NewCoalescer()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { coalescer.Run(t.Context()) })
	for round := range 20 {
		coalescer.ObserveActivity(clock.Now().Add(sampleInterval), 1000)
		for deadline := time.Now().Add(time.Minute); coalescer.nextRoundAt.Load() == int64(clock.Never); runtime.Gosched() {
			if time.Now().After(deadline) {
				t.Fatalf("round %d has not ended, although another goroutine is runnable", round)
			}
		}
		if count := coalescer.messageCount.Load(); count != 0 {
			t.Fatalf("round %d left %d messages uncounted, expected 0", round, count)
		}
	}
}
