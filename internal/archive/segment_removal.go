package archive

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func (a *Archiver) runSegmentRemoval(ctx context.Context) error {
	var probeTime time.Time
	doublingCount := 0
	// The first probe registers this voter, and so has no random delay.
	for a.voter.GetClusterID().IsZero() && ctx.Err() == nil {
		// A restored cluster has no ID before its first election, which needs the replicated state.
		if base := a.voter.GetBase(); a.getReadCatalog().GetLast().End.Index < base.Index && !a.listSourceCatalog(ctx, base) {
			notify.Sleep(ctx, maxRetentionDelay)
		}
		notify.Sleep(ctx, pollInterval)
	}
	for isRunning := ctx.Err() == nil; isRunning; isRunning = notify.Sleep(ctx, rand.N(maxRetentionDelay<<doublingCount)) {
		record := a.getRecord()
		a.repeatDamagedRead(ctx)
		err := a.removeArchivedPrefix(ctx, record)
		if errors.Is(err, vfs.ErrWriteFailed) {
			return err
		}
		if doublingCount = min(doublingCount+1, maxRetentionDoublingCount); !errors.Is(err, ErrDamaged) {
			doublingCount = 0
		}
		if errors.Is(err, ErrDamaged) {
			// The damage may be lost newest objects, which also stop uploads.
			err = cmp.Or(a.repairer.repairNewestObjects(ctx, record), err)
		} else if err == nil && time.Since(probeTime) >= probeInterval {
			if err = a.probeArchive(ctx, record); err == nil {
				probeTime = time.Now()
			}
		}
		if ctx.Err() == nil {
			a.checkFailure.recordResult(a.config.Logger, err)
		}
	}
	return nil
}

// removeArchivedPrefix removes only what this voter has just verified in its own store. The record
// alone does not suffice: it may be days old, and this voter's --archive may differ from the uploader's.
func (a *Archiver) removeArchivedPrefix(ctx context.Context, record Record) (err error) {
	if record.GetLast().Number == 0 {
		return nil // An upload that began before the latest trim needs its batches.
	}
	limit := a.voter.SelectPrefix(record.GetLast().End.Index)
	// Segments without an intact batch need no proof, and may span the whole archive.
	checkedIndex := min(max(a.voter.FindMissingPrefix(), a.getExpiredIndex(record.Catalog)), limit)
	for a.voter.GetBase().Index < limit {
		if checkedIndex = max(checkedIndex, a.voter.GetBase().Index); checkedIndex < limit {
			checkedIndex, err = a.confirmObject(ctx, record.Catalog, checkedIndex, newLogReader(a.voter))
		}
		if err == nil {
			err = a.voter.RemovePrefix(min(checkedIndex, limit))
		}
		if err != nil || checkedIndex >= limit {
			break
		}
	}
	return err
}
