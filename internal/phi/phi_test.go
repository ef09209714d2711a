package phi

import (
	"math"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

var testConfig = Config{Interval: 25 * time.Millisecond, MinStandardDeviation: 10 * time.Millisecond, AcceptablePause: 20 * time.Millisecond, Threshold: 8}

// observeIntervals feeds 500 repetitions of intervals and returns the last arrival.
func observeIntervals(detector *Detector, now clock.Instant, intervals ...time.Duration) clock.Instant {
	for range 500 {
		for _, interval := range intervals {
			now = now.Add(interval)
			detector.ObserveHeartbeat(now)
		}
	}
	return now
}

func TestPhiRisesAndReachesThresholdAtDeadline(t *testing.T) {
	detector := New(testConfig, 0)
	now := observeIntervals(detector, 0, testConfig.Interval)
	if timeout := detector.Deadline().Sub(now).Round(time.Millisecond); timeout != 101*time.Millisecond {
		t.Errorf("timeout is %v, expected 101ms", timeout)
	}
	if value := detector.Phi(detector.Deadline()); math.Abs(value-testConfig.Threshold) > 0.001 {
		t.Errorf("phi at the deadline is %v, expected %v", value, testConfig.Threshold)
	}
	previous := 0.0
	for silence := time.Millisecond; silence < 1000*time.Hour; silence += silence / 10 {
		value := detector.Phi(now.Add(silence))
		if value < previous || math.IsInf(value, 0) || math.IsNaN(value) {
			t.Fatalf("phi after %v is %v, expected a finite value of at least %v", silence, value, previous)
		}
		previous = value
	}
}

func TestJitterLengthensTimeout(t *testing.T) {
	detector := New(testConfig, 0)
	initialTimeout := detector.Deadline().Sub(0)
	now := observeIntervals(detector, 0, 5*time.Millisecond, 5*time.Millisecond, 65*time.Millisecond)
	if timeout := detector.Deadline().Sub(now); timeout < initialTimeout*3/2 {
		t.Errorf("timeout is %v, expected at least 1.5 times %v", timeout, initialTimeout)
	}
}

func TestOutageBurstAndResetLeaveTimeoutUnchanged(t *testing.T) {
	detector := New(testConfig, 0)
	expected := detector.Deadline().Sub(0)
	checkTimeout := func(cause string, now clock.Instant) {
		if timeout := detector.Deadline().Sub(now); timeout != expected {
			t.Errorf("timeout after %s is %v, expected %v", cause, timeout, expected)
		}
	}
	now := observeIntervals(detector, 0, testConfig.Interval, 30*time.Second)
	checkTimeout("outages", now)
	now = observeIntervals(detector, now, time.Microsecond)
	checkTimeout("a burst", now)
	now = now.Add(time.Minute)
	detector.ResetSilence(now)
	checkTimeout("ResetSilence", now)
}
