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
