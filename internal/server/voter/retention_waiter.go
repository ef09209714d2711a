package voter

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// retentionWaiter keeps a catch-up from filling the disk. Segments are removed only after a flush
// of the index, which needs free space itself.
type retentionWaiter struct {
	isRemovalOverdue func() bool
	getBase          func() event.LogPosition
	// deadline is retentionTimeout after the first wait at base.
	deadline time.Time
	base     event.LogPosition
}

func (w *retentionWaiter) waitForRemoval(ctx context.Context) {
	for isRunning := true; isRunning && w.isRemovalOverdue(); {
		if base := w.getBase(); base != w.base || w.deadline.IsZero() {
			w.base, w.deadline = base, time.Now().Add(retentionTimeout)
		}
		isRunning = time.Now().Before(w.deadline) && notify.Sleep(ctx, healthInterval)
	}
}
