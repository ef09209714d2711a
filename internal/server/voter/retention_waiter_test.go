package voter

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestCatchUpWaitsOnceForEachOverdueRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waiter retentionWaiter
		for _, step := range []struct {
			isOverdue bool
			baseIndex event.Index
			expected  time.Duration
		}{{false, 0, 0}, {true, 0, retentionTimeout}, {true, 0, 0}, {true, 10, retentionTimeout}} {
			waiter.isRemovalOverdue, waiter.getBase = func() bool { return step.isOverdue }, func() event.LogPosition { return event.LogPosition{Index: step.baseIndex} }
			startTime := time.Now()
			if waiter.waitForRemoval(t.Context()); time.Since(startTime) != step.expected {
				t.Fatalf("%+v: the wait took %s of simulated time", step, time.Since(startTime))
			}
		}
	})
}
