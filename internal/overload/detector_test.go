package overload

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/problem"
)

func TestQueueThatKeepsExpiringIsAnOverload(t *testing.T) {
	const timeout = 2 * time.Second
	var detector Detector
	detector.queueLength.Store(minQueueGrowth)
	for elapsed := time.Duration(0); elapsed <= timeout; elapsed += 100 * time.Millisecond {
		detector.ObserveArrival()
		if actual, expected := detector.ObserveReply(clock.Instant(elapsed), timeout, problem.Overloaded), elapsed == timeout; actual != expected {
			t.Errorf("isOverloaded is %t after %s, expected %t", actual, elapsed, expected)
		}
	}
}

func TestExpiryOfOvertakenAppendsIsNoOverload(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		var detector Detector
		for range MinQueueLength {
			detector.ObserveArrival()
		}
		isOverloaded := false
		for now := clock.Instant(time.Second); now < clock.Instant(5*time.Second); now = now.Add(10 * time.Millisecond) {
			if isOvertaken {
				detector.ObserveStoredAppend(now.Add(-10 * time.Millisecond))
			}
			detector.ObserveArrival()
			isOverloaded = detector.ObserveReply(now, time.Second, problem.Overloaded)
		}
		if isOverloaded == isOvertaken {
			t.Errorf("isOverloaded is %t with isOvertaken %t", isOverloaded, isOvertaken)
		}
	}
}
