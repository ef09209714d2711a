package background

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

const normalLatency, slowLatency = 2 * time.Millisecond, 4 * time.Millisecond

// fixture runs endless work of one class beside commits.
type fixture struct {
	Scheduler
	t         *testing.T
	byteCount atomic.Int64
}

func startFixture(t *testing.T, step Step) *fixture {
	f := &fixture{t: t}
	f.measureRate(2*time.Second, normalLatency)
	step.ByteCount = int(step.Class.computeRate(minSpeed) / 100)
	go func() {
		for t.Context().Err() == nil && f.WaitForBudget(t.Context(), step) == nil {
			f.byteCount.Add(int64(step.ByteCount))
		}
	}()
	return f
}

// measureRate commits a batch every millisecond, and returns the work's bytes a second.
func (f *fixture) measureRate(duration, latency time.Duration) float64 {
	f.byteCount.Store(0)
	for range duration / time.Millisecond {
		f.ObserveCommit(clock.Now(), Commit{Latency: latency, HasEvents: true, IsFetchTrafficNegligible: true})
		time.Sleep(time.Millisecond)
	}
	return float64(f.byteCount.Load()) / duration.Seconds()
}

func (f *fixture) requireRate(settlingDuration, latency time.Duration, expected float64) {
	f.t.Helper()
	f.measureRate(settlingDuration, latency)
	if rate := f.measureRate(500*time.Millisecond, latency); math.Abs(rate/expected-1) > 0.05 {
		f.t.Fatalf("with latency %s the rate is %.0f bytes/s, expected %.0f", latency, rate, expected)
	}
}

func TestEveryClassYieldsToItsMinimumRateAndRecovers(t *testing.T) {
	for class := range classCount {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Step{Class: class})
			f.requireRate(2*time.Second, normalLatency, class.computeRate(maxSpeed))
			f.requireRate(600*time.Millisecond, slowLatency, class.computeRate(minSpeed))
			f.requireRate(2*time.Second, normalLatency, class.computeRate(maxSpeed))
		})
	}
}

func TestRequiredRateHoldsWhileCommitsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requiredRate = 200e6
		startFixture(t, Step{Class: ClassArchiveUpload, RequiredRate: requiredRate}).requireRate(time.Second, slowLatency, requiredRate)
	})
}

func TestLatencyThatYieldingDoesNotLowerBecomesTheBaseline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startFixture(t, Step{Class: ClassScan}).requireRate(8*time.Second, slowLatency, ClassScan.computeRate(maxSpeed))
	})
}

func TestBaselineDoesNotAbsorbTheDelayThatWorkCauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, latency := startFixture(t, Step{Class: ClassScan}), normalLatency
		for range 1000 {
			speed := f.measureRate(30*time.Millisecond, latency) / ClassScan.computeRate(minSpeed)
			if latency = normalLatency + time.Duration(speed*float64(50*time.Microsecond)); latency > normalLatency*5/4 {
				t.Fatalf("speed %.1f raised the latency to %s, expected at most 125%% of %s", speed, latency, normalLatency)
			}
		}
	})
}

func TestResendsAreLimitedOnlyWhileEventsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var scheduler Scheduler
		step := Step{Class: ClassResendRead, ByteCount: int(ClassResendRead.computeRate(normalSpeed)) * 60}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for _, hasEvents := range []bool{false, true, false} {
			scheduler.ObserveCommit(clock.Now(), Commit{HasEvents: hasEvents})
			startTime := time.Now()
			err := errors.Join(scheduler.WaitForBudget(ctx, step), scheduler.WaitForBudget(ctx, step))
			if errors.Is(err, ErrPastDeadline) != hasEvents || time.Since(startTime) > 0 {
				t.Errorf("with HasEvents %t, two large steps returned %v after %s", hasEvents, err, time.Since(startTime))
			}
			time.Sleep(idleTimeout)
		}
	})
}

func TestScansOfAnIdleLogHaveTheirHighestRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var scheduler Scheduler
		step := Step{Class: ClassScan, ByteCount: int(ClassScan.computeRate(maxSpeed))}
		scheduler.ReserveStep(step)
		if delay := scheduler.ReserveStep(step).GetDelay(); (delay - time.Second).Abs() > 2*burstDuration {
			t.Errorf("the second step waits for %s, expected 1s", delay)
		}
	})
}
