package voter

import (
	"context"
	"errors"
	"fmt"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
)

// retainSegments keeps the stored batches through limit on the disk, although a checkpoint replaces them.
// A checkpoint is copied during an outage of the archive too, which may have lost them.
// That includes the last batches, which may be committed although this voter has not learned of it.
func (t *tieredLog) retainSegments(limit event.Index) error {
	if base, through := t.Base().Index, min(limit, t.LogPosition().Index); through > base {
		return voterstore.RetainSegments(t.host.Config.DataDirectory, base, through)
	}
	return nil
}

// confirmTrimmed returns nil if a voter without --archive may delete the batches through the index through.
func (t *tieredLog) confirmTrimmed(ctx context.Context, through event.Index) error {
	switch {
	case through <= t.findRemovableIndex() || through <= t.fetchRemovableIndex(ctx):
		return nil
	case t.listEntry(archive.StateKey) != nil:
		return errNoArchive
	}
	return fmt.Errorf("no leader has confirmed a trim through batch %d", through)
}

// releaseSegments deletes retained segments once it has verified their batches in the archive, or that they are trimmed, until ctx ends.
func (t *tieredLog) releaseSegments(ctx context.Context) {
	condition := "in the archive"
	if t.archiver == nil {
		condition = "trimmed"
	}
	for delay := planInterval; notify.Sleep(ctx, delay); {
		delay = planInterval
		var failures error
		for _, retained := range voterstore.ListRetainedSegments(t.host.Config.DataDirectory) {
			err := retained.RemoveSegments(func(after, through event.Index) error {
				if t.archiver == nil {
					return t.confirmTrimmed(ctx, through)
				}
				_, err := t.archiver.ConfirmRange(ctx, after, through, retained.ReadBatches)
				return err
			})
			if err != nil {
				failures, delay = errors.Join(failures, fmt.Errorf("this voter keeps the events in %s until it finds them %s: %w", retained.Directory, condition, err)), releaseRetryDelay
			}
		}
		if failures == nil {
			t.releaseFailure.Store(nil)
		} else {
			t.releaseFailure.Store(&failures)
		}
	}
}
