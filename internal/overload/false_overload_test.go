package overload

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
		model.detector.ObserveCommitDuration(commitLatency)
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
	model.detector.ObserveCommitDuration(model.commitLatency)
	model.applyLoad(5*time.Second, 80, 40)
	model.maxLatency = 0
	if model.applyLoad(12*time.Second, 80, 40); model.maxLatency > time.Second {
		t.Errorf("the latency is %s, expected at most 1s", model.maxLatency)
	}
}

func TestFewExpiringLookupsAreNoOverload(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	var detector Detector
	for elapsed := time.Duration(0); elapsed <= 2*timeout; elapsed += 100 * time.Millisecond {
		if detector.ObserveArrival(); detector.ObserveReply(clock.Instant(elapsed), timeout, problem.Overloaded) {
			t.Fatalf("isOverloaded is true after %s with an empty queue", elapsed)
		}
	}
}

// A leader that other processes starve of CPU is slow at any load. Windows that shrank to shorten
// that delay would refuse most of a load that the leader can take.
func TestDelayOfAShortQueueDoesNotProlongAnOverload(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	model.applyLoad(3*time.Second, 200, 100)
	model.commitLatency = 800 * time.Millisecond
	applyLightLoad := func(duration time.Duration) {
		for range duration / time.Millisecond {
			model.submitCopy(&model.members[0], 1)
			model.applyLoad(time.Millisecond, 0, 100)
		}
	}
	applyLightLoad(4 * overloadTimeout)
	model.refusedCount = 0
	if applyLightLoad(10 * time.Second); model.refusedCount > 0 {
		t.Errorf("%d of 10,000 appends were refused", model.refusedCount)
	}
}

func TestRisingDelayOfAShortQueueIsNoOverload(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	for _, model.commitLatency = range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 900 * time.Millisecond} {
		if model.applyLoad(2*time.Second, 1, 100); model.detector.isOverloaded(model.now) {
			t.Fatalf("isOverloaded is true at 1,000 appends a second and a latency of %s", model.commitLatency)
		}
	}
}
