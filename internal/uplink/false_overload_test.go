package uplink

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/problem"
)

func TestSlowDiskDoesNotProlongAnOverload(t *testing.T) {
	t.Parallel()
	for _, commitLatency := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond} {
		model := new(leaderModel)
		model.applyLoad(3*time.Second, 200, 100)
		model.commitLatency = commitLatency
		model.detector.commitDuration.Store(int64(commitLatency))
		model.applyLoad(3*overloadTimeout, 70, 100)
		model.refusedCount = 0
		if model.applyLoad(4*time.Second, 70, 100); model.refusedCount > 0 || model.detector.isOverloaded(model.now) {
			t.Errorf("the overload continues at a commit latency of %s, with %d refusals", commitLatency, model.refusedCount)
		}
	}
}

func TestQueueInFrontOfASlowDiskProlongsAnOverload(t *testing.T) {
	t.Parallel()
	model := &leaderModel{commitLatency: 300 * time.Millisecond}
	model.detector.commitDuration.Store(int64(model.commitLatency))
	model.applyLoad(5*time.Second, 80, 40)
	model.maxLatency = 0
	if model.applyLoad(12*time.Second, 80, 40); model.maxLatency > time.Second {
		t.Errorf("the latency is %s, expected at most 1s", model.maxLatency)
	}
}

func TestFewExpiringLookupsAreNoOverload(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	var detector overloadDetector
	for elapsed := time.Duration(0); elapsed <= 2*timeout; elapsed += 100 * time.Millisecond {
		if detector.observeArrival(); detector.observeReply(clock.Instant(elapsed), timeout, problem.Overloaded) {
			t.Fatalf("isOverloaded is true after %s with an empty queue", elapsed)
		}
	}
}
