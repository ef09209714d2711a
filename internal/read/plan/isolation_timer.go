package feedplan

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// IsolationTimer decides when one waiting reader is told that the member is partitioned. The
// deadline alone does not suffice: it also passes while the process is paused and tries no contact.
// The zero value is ready to use.
type IsolationTimer struct {
	deadline clock.Instant
	// waitTotal sums the waits since deadline last changed, without the pauses of this process.
	waitTotal     time.Duration
	waitStartTime clock.Instant
	waitTimeout   time.Duration
}

// BeginWait returns the timeout of the next wait, which is not positive if the member counts as
// partitioned. deadline is from View.GetIsolationDeadline.
func (t *IsolationTimer) BeginWait(now, deadline clock.Instant) time.Duration {
	if deadline != t.deadline {
		t.deadline, t.waitTotal = deadline, 0
	}
	remaining := max(deadline.Sub(now), minIsolationWaitTotal-t.waitTotal)
	t.waitStartTime, t.waitTimeout = now, min(remaining, maxIsolationWait)
	return t.waitTimeout
}

// EndWait records the end of the wait, which may precede its timeout.
func (t *IsolationTimer) EndWait(now clock.Instant) {
	t.waitTotal += now.Sub(t.waitStartTime) - clock.MeasurePause(now, t.waitStartTime.Add(t.waitTimeout))
}
