package voter

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/server/voter/logclock"
)

// readUptime counts suspensions of the machine, unlike Go's monotonic clock.
func readUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // It fails only for an unknown clock.
	return time.Duration(uptime.Nano())
}

// readTrustedTimeLocked returns this voter's wall clock without the step that a single voter holds back, and that step.
func (w *wallClocks) readTrustedTimeLocked(logTime event.Timestamp) (trustedTime event.Timestamp, heldStep time.Duration) {
	wallTime := w.readWallTime()
	if w.clock.CountVoters() > 1 {
		return wallTime, 0
	}
	trustedTime = w.stepGuard.FilterReading(wallTime, readUptime(), logTime)
	return trustedTime, wallTime.Time().Sub(trustedTime.Time())
}

// estimateLatestTime implements sequencing.Config.EstimateLatestTime.
func (w *wallClocks) estimateLatestTime(timestamp event.Timestamp) event.Timestamp {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	latestTime := w.clock.EstimateLatestTime(timestamp)
	if w.heldStep > 0 {
		latestTime = w.readWallTime()
	}
	if latestTime.Time().Sub(timestamp.Time()) <= logclock.Tolerance {
		return 0
	}
	return latestTime
}

func (w *wallClocks) listStepWarnings(logTime event.Timestamp) []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, heldStep := w.readTrustedTimeLocked(logTime); heldStep > 0 {
		return []string{fmt.Sprintf("this voter's clock has jumped %s ahead, and timestamps continue from its earlier time; "+
			"correct the clock, or restart the voter if the clock is right now", heldStep.Round(time.Second))}
	}
	return nil
}
