package overload

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/forward"
)

// The storm leaves a backlog of 3 s. A tenth of its clients, like those of HTTP, count no attempts.
func TestNoAppendOfAStormIsRefusedUntilItsTimeout(t *testing.T) {
	t.Parallel()
	const stormDuration, timeout, capacityPerStep = 10 * time.Second, 10 * time.Second, 35
	type modelAppend struct {
		startTime    clock.Instant
		refusalCount uint32
		isNumbered   bool
	}
	model, random := &leaderModel{commitLatency: 3 * time.Millisecond}, rand.New(rand.NewPCG(1, 2))
	due, failedCount := map[clock.Instant][]modelAppend{}, 0
	for model.now.Sub(0) < stormDuration+timeout {
		arrivalCount := 14
		if model.now.Sub(0) < stormDuration {
			arrivalCount *= 3
		}
		attempts := due[model.now]
		delete(due, model.now)
		for range arrivalCount {
			attempts = append(attempts, modelAppend{startTime: model.now, isNumbered: random.IntN(10) > 0})
		}
		for _, attempt := range attempts {
			var attemptNumber uint32
			if attempt.isNumbered {
				attemptNumber = attempt.refusalCount + 1
			}
			if model.now.Sub(attempt.startTime) > timeout {
				failedCount++
			} else if !model.submitCopy(&model.members[random.IntN(120)], attemptNumber) {
				backoffLimit := min(10*time.Millisecond<<attempt.refusalCount, time.Second)
				dueAt := model.now.Add((backoffLimit/2 + time.Duration(random.Int64N(int64(backoffLimit/2)))).Truncate(time.Millisecond))
				attempt.refusalCount++
				due[dueAt] = append(due[dueAt], attempt)
			}
		}
		model.applyLoad(time.Millisecond, 0, capacityPerStep)
	}
	if failedCount > 0 || len(due) > 0 || model.refusedCount == 0 || model.maxLatency > 1500*time.Millisecond {
		t.Errorf("%d appends failed after %d refusals; the latency reached %s, and %d steps still have retries", failedCount, model.refusedCount, model.maxLatency, len(due))
	}
}

func TestNoAttemptNumberRaisesTheWindowByOverHalf(t *testing.T) {
	const windowCopies = 1000
	var window fairWindow
	window.observeOverload(0)
	window.replyRate.perSecond = windowCopies / replyInterval.Seconds()
	for _, test := range []struct {
		unansweredCount int
		attemptNumber   uint32
		isAdmitted      bool
	}{{999, 1, true}, {1001, 1, false}, {1001, 2, true}, {1499, 16, false}, {1499, 17, true}, {1501, math.MaxUint32, false}, {1501, 0, false}} {
		if isAdmitted := forward.GetPriority(0, test.attemptNumber) >= window.getMinAttemptNumber(0, test.unansweredCount); isAdmitted != test.isAdmitted {
			t.Errorf("isAdmitted is %t, expected %+v", isAdmitted, test)
		}
	}
}
