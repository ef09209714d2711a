package voter

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
)

// retainSegments keeps the stored batches through limit on the disk, although a checkpoint replaces them.
// A checkpoint is copied during an outage of the archive too, which may have lost them.
func (t *tieredLog) retainSegments(limit event.Index) error {
	if base := t.Base().Index; limit > base {
		return voterstore.RetainSegments(t.host.Config.DataDirectory, base, limit)
	}
	return nil
}

// releaseSegments deletes retained segments once the archive has their batches, until ctx ends.
func (t *tieredLog) releaseSegments(ctx context.Context) {
	for delay := planInterval; notify.Sleep(ctx, delay); {
		delay = planInterval
		var failures error
		for _, retained := range voterstore.ListRetainedSegments(t.host.Config.DataDirectory) {
			_, err := t.archiver.ConfirmRange(ctx, retained.After, retained.Through, retained.ReadBatches)
			if err == nil {
				err = os.RemoveAll(retained.Directory)
			}
			if err != nil {
				failures, delay = errors.Join(failures, fmt.Errorf("this voter keeps the events in %s until it finds them in the archive: %w", retained.Directory, err)), releaseRetryDelay
			}
		}
		if failures == nil {
			t.releaseFailure.Store(nil)
		} else {
			t.releaseFailure.Store(&failures)
		}
	}
}
