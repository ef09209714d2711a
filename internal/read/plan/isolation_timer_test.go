package feedplan

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// waitUntilIsolated returns the time of the refusal. Every wait ends wakeUpDelay after its timeout.
func waitUntilIsolated(timer *IsolationTimer, now, deadline clock.Instant, wakeUpDelay time.Duration) clock.Instant {
	for timeout := timer.BeginWait(now, deadline); timeout > 0; timeout = timer.BeginWait(now, deadline) {
		now = now.Add(timeout + wakeUpDelay)
		timer.EndWait(now)
	}
	return now
}

func TestRunningMemberRefusesAtIsolationDeadline(t *testing.T) {
	// The last contact is at 0, and the reader observes it up to one wait later.
	deadline := atMillisecond(6000)
	for _, now := range []clock.Instant{0, atMillisecond(300), atMillisecond(1000)} {
		requireEqual(t, waitUntilIsolated(&IsolationTimer{}, now, deadline, 0), deadline)
	}
}

func TestProcessPauseIsNotIsolation(t *testing.T) {
	deadline, resumeTime := atMillisecond(6000), atMillisecond(7000)
	var pausedInWait, pausedBeforeWait IsolationTimer
	pausedInWait.BeginWait(0, deadline)
	pausedInWait.EndWait(resumeTime)
	requireEqual(t, waitUntilIsolated(&pausedInWait, resumeTime, deadline, 0), atMillisecond(10_000))
	requireEqual(t, waitUntilIsolated(&pausedBeforeWait, resumeTime, deadline, 0), atMillisecond(11_000))
	// After a new contact, the earlier waits do not count toward the next pause.
	requireEqual(t, waitUntilIsolated(&pausedInWait, atMillisecond(20_000), atMillisecond(16_000), 0), atMillisecond(24_000))
}

func TestRepeatedPausesDoNotHideIsolation(t *testing.T) {
	requireEqual(t, waitUntilIsolated(&IsolationTimer{}, 0, atMillisecond(6000), 7*time.Second), atMillisecond(32_000))
}
