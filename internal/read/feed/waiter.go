package feed

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// waiter waits for the log on behalf of one reader, which began at startTime.
type waiter struct {
	log            *Log
	startTime      time.Time
	isolationTimer feedplan.IsolationTimer
}

// awaitChange waits for changed for at most timeout, and may return early. It returns ctx's error,
// or problem.Lagging if the member is partitioned.
func (w *waiter) awaitChange(ctx context.Context, changed <-chan struct{}, timeout time.Duration) error {
	l := w.log
	l.mutex.Lock()
	deadline := l.view.GetIsolationDeadline(clock.FromTime(w.startTime))
	l.mutex.Unlock()
	maxTimeout := w.isolationTimer.BeginWait(clock.Now(), deadline)
	if maxTimeout <= 0 {
		return problem.Errorf(problem.Lagging, "this member has been partitioned from the leader or from its sources for %s; use another member", feedplan.IsolationTimeout)
	}
	l.addWaiter()
	defer l.removeWaiter()
	notify.WaitWithTimeout(ctx, changed, min(timeout, maxTimeout))
	w.isolationTimer.EndWait(clock.Now())
	return ctx.Err()
}
