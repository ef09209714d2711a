package overload

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

// modelWindow is a Window whose copies are answered in order.
type modelWindow struct {
	Window
	sendTimes []clock.Instant
}

// offerCopies runs in steps of a millisecond, and returns the number of refused copies.
func offerCopies(window *modelWindow, now *clock.Instant, duration time.Duration, offeredPerStep, answeredPerStep int) (refusedCount int) {
	for end := now.Add(duration); *now < end; *now = now.Add(time.Millisecond) {
		if window.GetMinAttemptNumber(*now, 0) > 1 {
			refusedCount += offeredPerStep
		} else {
			window.unansweredCount += offeredPerStep
			window.sendTimes = append(window.sendTimes, slices.Repeat([]clock.Instant{*now}, offeredPerStep)...)
		}
		if count := min(answeredPerStep, window.unansweredCount); count > 0 {
			window.observeLatency(*now, now.Sub(window.sendTimes[0]))
			window.sendTimes = window.sendTimes[count:]
			window.updateLimit(*now, count)
		}
	}
	return refusedCount
}

func TestOverloadedConnectionKeepsItsQueueShort(t *testing.T) {
	window, now := new(modelWindow), new(clock.Instant)
	offerCopies(window, now, 10*time.Second, 100, 20)
	if delay := time.Duration(window.unansweredCount/20) * time.Millisecond; delay > maxQueueingDelay+rateInterval {
		t.Errorf("the queue takes %s to answer", delay)
	}
}

func TestPausedLeaderCausesNoRefusal(t *testing.T) {
	window, now := new(modelWindow), new(clock.Instant)
	refusedCount := offerCopies(window, now, time.Second, 70, 200) +
		offerCopies(window, now, 900*time.Millisecond, 70, 0) + offerCopies(window, now, time.Second, 70, 200)
	if refusedCount > 0 || window.unansweredCount > 0 {
		t.Errorf("%d copies were refused, and %d are unanswered", refusedCount, window.unansweredCount)
	}
}

func TestFairWindowAppliesOnlyWhileTheLeaderIsSaturated(t *testing.T) {
	now := clock.Instant(time.Hour)
	window := Window{unansweredCount: minFairWindowCopies}
	if window.GetMinAttemptNumber(now, 0) > 1 {
		t.Error("the window is full before any saturated reply")
	}
	window.fairShare.observeOverload(now)
	if window.GetMinAttemptNumber(now, 0) <= 1 {
		t.Error("the window is not full after a saturated reply")
	}
	if window.GetMinAttemptNumber(now.Add(overloadTimeout), 0) > 1 {
		t.Errorf("the window is still full %s after a saturated reply", overloadTimeout)
	}
}

func TestCopiesThatWaitOnTheLeaderCauseNoRefusal(t *testing.T) {
	const waitingCount = 2 * minWindowCopies
	window, now := new(modelWindow), new(clock.Instant)
	offerCopies(window, now, time.Second, 1, 1)
	if window.unansweredCount += waitingCount; window.GetMinAttemptNumber(*now, 0) > 0 {
		t.Error("the window is full before any reply is late")
	}
	window.observeLatency(*now, minLateLatency)
	window.fairShare.observeOverload(*now)
	if window.GetMinAttemptNumber(*now, waitingCount) > 0 {
		t.Error("overtaken copies fill the window")
	}
	if window.GetMinAttemptNumber(*now, 0) == 0 {
		t.Error("queued copies do not fill the window after a late reply")
	}
}
