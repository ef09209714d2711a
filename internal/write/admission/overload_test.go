package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

func TestMembersShareAnOverloadedLeaderInProportion(t *testing.T) {
	t.Parallel()
	const capacityPerStep, stepCount = 40, 8000
	model := new(leaderModel)
	model.applyLoad(stepCount*modelStep, 2*capacityPerStep, capacityPerStep)
	if model.answeredCount < capacityPerStep*stepCount*99/100 || model.maxLatency > 600*time.Millisecond {
		t.Errorf("%d of %d possible copies were answered, within %s", model.answeredCount, capacityPerStep*stepCount, model.maxLatency)
	}
	for index, member := range model.members {
		if percent := 100 * member.sentCount / member.submittedCount; percent < 40 {
			t.Errorf("member %d had %d%% of its appends admitted, expected about 50%%", index, percent)
		}
	}
}

// With a timeout of 2 s, a longer queue would make the leader work only on expired appends.
func TestLatencyStaysBoundedWhenAnOverloadedLeaderSlowsDown(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	for range 3 {
		model.applyLoad(3*time.Second, 160, 80)
		model.applyLoad(1500*time.Millisecond, 160, 20)
	}
	if possibleCount := 3 * (600*80 + 300*20); model.answeredCount < possibleCount*99/100 || model.maxLatency > 1600*time.Millisecond {
		t.Errorf("%d of %d possible copies were answered, within %s", model.answeredCount, possibleCount, model.maxLatency)
	}
}

func TestLatencyStaysBoundedAtAnyOverloadFactor(t *testing.T) {
	t.Parallel()
	const capacityPerStep = 20
	for _, submittedPerStep := range []int{21, 30, 200} {
		model := new(leaderModel)
		model.applyLoad(6*time.Second, submittedPerStep, capacityPerStep)
		model.maxLatency = 0
		if model.applyLoad(15*time.Second, submittedPerStep, capacityPerStep); model.maxLatency > time.Second {
			t.Errorf("the latency is %s at %d submissions a step, expected at most 1s", model.maxLatency, submittedPerStep)
		}
	}
}

func TestRefusalsEndWithTheOverload(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	model.applyLoad(5*time.Second, 200, 100)
	model.applyLoad(time.Second, 70, 100)
	model.refusedCount = 0
	if model.applyLoad(4*time.Second, 70, 100); model.refusedCount > 0 || model.isCongested() {
		t.Errorf("the overload continues, with %d refusals", model.refusedCount)
	}
}

// A leader that is not paused still reads its sockets while the disks of a majority stall.
func TestBacklogOfRepeatedPausesIsNoOverload(t *testing.T) {
	t.Parallel()
	for _, isPaused := range []bool{false, true} {
		for _, interval := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second} {
			model := &leaderModel{commitLatency: 5 * time.Millisecond}
			for range 3 {
				model.applyLoad(interval, 70, 100)
				model.isPaused = isPaused
				model.applyLoad(900*time.Millisecond, 70, 0)
				model.isPaused = false
			}
			if model.applyLoad(8*time.Second, 70, 100); model.refusedCount > 0 {
				t.Errorf("%d appends were refused with %s between pauses and isPaused %t", model.refusedCount, interval, isPaused)
			}
		}
	}
}

// No append has waited in a new leader, so only the growth of its queue shows that this is a backlog.
func TestBacklogOfAFailoverIsNoOverload(t *testing.T) {
	t.Parallel()
	for _, capacityPerStep := range []int{100, 200, 400} {
		model := &leaderModel{isPaused: true}
		model.applyLoad(1300*time.Millisecond, 70, 0)
		model.isPaused = false
		if model.applyLoad(5*time.Second, 70, capacityPerStep); model.refusedCount > 0 {
			t.Errorf("%d appends were refused at a capacity of %d a step", model.refusedCount, capacityPerStep)
		}
	}
}

func TestLongerRoundTripIsNoOverload(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	for _, model.roundTrip = range []time.Duration{0, 500 * time.Millisecond, 2 * time.Second} {
		if model.applyLoad(12*time.Second, 70, 100); model.refusedCount > 0 {
			t.Fatalf("%d appends were refused at a round trip of %s", model.refusedCount, model.roundTrip)
		}
	}
}

func TestSlowerDiskIsNoOverload(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	for _, model.commitLatency = range []time.Duration{0, 500 * time.Millisecond, 2 * time.Second} {
		if model.applyLoad(6*time.Second, 70, 100); model.refusedCount > 0 {
			t.Fatalf("%d appends were refused at a commit latency of %s", model.refusedCount, model.commitLatency)
		}
	}
}

func TestRisingLoadOnASlowDiskIsNoOverload(t *testing.T) {
	t.Parallel()
	model := &leaderModel{commitLatency: 300 * time.Millisecond}
	for _, submittedPerStep := range []int{5, 20, 70} {
		if model.applyLoad(5*time.Second, submittedPerStep, 100); model.refusedCount > 0 {
			t.Fatalf("%d appends were refused at %d submissions a step", model.refusedCount, submittedPerStep)
		}
	}
}

func TestSlowDiskDoesNotProlongAnOverload(t *testing.T) {
	t.Parallel()
	for _, commitLatency := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond} {
		model := new(leaderModel)
		model.applyLoad(3*time.Second, 200, 100)
		model.commitLatency = commitLatency
		model.applyLoad(6*time.Second, 70, 100)
		model.refusedCount = 0
		if model.applyLoad(4*time.Second, 70, 100); model.refusedCount > 0 || model.isCongested() {
			t.Errorf("the overload continues at a commit latency of %s, with %d refusals", commitLatency, model.refusedCount)
		}
	}
}

func TestQueueInFrontOfASlowDiskProlongsAnOverload(t *testing.T) {
	t.Parallel()
	model := &leaderModel{commitLatency: 300 * time.Millisecond}
	model.applyLoad(5*time.Second, 80, 40)
	model.maxLatency = 0
	if model.applyLoad(12*time.Second, 80, 40); model.maxLatency > time.Second {
		t.Errorf("the latency is %s, expected at most 1s", model.maxLatency)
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
		for range duration / modelStep {
			for range modelStep / time.Millisecond {
				model.submitAppend(&model.members[0], 1, nil)
			}
			model.applyLoad(modelStep, 0, 100)
		}
	}
	applyLightLoad(8 * time.Second)
	model.refusedCount = 0
	if applyLightLoad(10 * time.Second); model.refusedCount > 0 {
		t.Errorf("%d of 10,000 appends were refused", model.refusedCount)
	}
}

func TestRisingDelayOfAShortQueueIsNoOverload(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	for _, model.commitLatency = range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 900 * time.Millisecond} {
		if model.applyLoad(2*time.Second, 5, 100); model.refusedCount > 0 {
			t.Fatalf("%d appends were refused at 1,000 a second and a latency of %s", model.refusedCount, model.commitLatency)
		}
	}
}

// The windows must not lower the rate at which the leader answers, and no append waits much longer than the pause.
func TestBacklogOfAPauseDrainsAtTheLeadersRateAndOldestFirst(t *testing.T) {
	t.Parallel()
	const pause, submittedPerStep = 900 * time.Millisecond, 70
	for _, capacityPerStep := range []int{140, 400} {
		model := &leaderModel{roundTrip: 5 * time.Millisecond, commitLatency: 10 * time.Millisecond}
		model.applyLoad(time.Second, submittedPerStep, capacityPerStep)
		model.isPaused = true
		model.applyLoad(pause, submittedPerStep, 0)
		model.isPaused = false
		model.applyLoad(pause*submittedPerStep/time.Duration(capacityPerStep-submittedPerStep)+30*time.Millisecond, submittedPerStep, capacityPerStep)
		worstWait := model.maxWait
		model.maxWait = 0
		if model.applyLoad(time.Second, submittedPerStep, capacityPerStep); worstWait > pause+100*time.Millisecond || model.maxWait > 100*time.Millisecond {
			t.Errorf("at a capacity of %d a step, appends waited %s, and %s after the drain was due", capacityPerStep, worstWait, model.maxWait)
		}
	}
}

// The storm leaves a backlog of 3 s. A tenth of its clients, like those of HTTP, count no attempts.
func TestNoAppendOfAStormIsRefusedUntilItsTimeout(t *testing.T) {
	t.Parallel()
	const stormDuration, timeout, capacityPerStep = 10 * time.Second, 10 * time.Second, 35
	type call struct {
		startTime    clock.Instant
		refusalCount uint32
		isNumbered   bool
	}
	model, random := &leaderModel{commitLatency: 3 * time.Millisecond}, rand.New(rand.NewPCG(1, 2))
	due, failedCount := map[clock.Instant][]call{}, 0
	for model.now.Sub(0) < stormDuration+timeout {
		arrivalCount := 14
		if model.now.Sub(0) < stormDuration {
			arrivalCount *= 3
		}
		attempts := due[model.now]
		delete(due, model.now)
		for range arrivalCount {
			attempts = append(attempts, call{startTime: model.now, isNumbered: random.IntN(10) > 0})
		}
		for _, attempt := range attempts {
			var attemptNumber uint32
			if attempt.isNumbered {
				attemptNumber = attempt.refusalCount + 1
			}
			if model.now.Sub(attempt.startTime) > timeout {
				failedCount++
				continue
			}
			model.submitAppend(&model.members[random.IntN(24)], attemptNumber, func() {
				backoffLimit := min(10*time.Millisecond<<attempt.refusalCount, time.Second)
				dueAt := model.now.Add((backoffLimit/2 + time.Duration(random.Int64N(int64(backoffLimit/2)))).Truncate(modelStep))
				attempt.refusalCount++
				due[dueAt] = append(due[dueAt], attempt)
			})
		}
		model.applyLoad(modelStep, 0, capacityPerStep)
	}
	if failedCount > 0 || len(due) > 0 || model.refusedCount == 0 || model.maxWait > 1500*time.Millisecond {
		t.Errorf("%d appends failed after %d refusals; the wait reached %s, and %d steps still have retries", failedCount, model.refusedCount, model.maxWait, len(due))
	}
}
