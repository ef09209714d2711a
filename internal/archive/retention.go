package archive

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func (a *Archiver) runRetention(ctx context.Context) error {
	var probeTime time.Time
	// The first probe registers this voter, and so has no random delay.
	for a.voter.GetClusterID().IsZero() && ctx.Err() == nil {
		notify.Sleep(ctx, pollInterval)
	}
	for isRunning := ctx.Err() == nil; isRunning; isRunning = notify.Sleep(ctx, rand.N(maxRetentionDelay)) {
		record := a.getRecord()
		a.repeatDamagedRead(ctx)
		err := a.removeArchivedPrefix(ctx, record)
		if errors.Is(err, vfs.ErrWriteFailed) {
			return err
		}
		if errors.Is(err, ErrDamaged) {
			// The damage may be lost newest objects, which also stop uploads.
			err = cmp.Or(a.repairNewestObjects(ctx, record), err)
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

// removeArchivedPrefix removes only what this voter has just found in its own store. The record
// alone does not suffice: it may be days old, and this voter's --archive may differ from the
// uploader's. The uploader reads every byte again, so one copy outlives any undetected damage.
func (a *Archiver) removeArchivedPrefix(ctx context.Context, record Record) error {
	limit := a.voter.SelectPrefix(record.GetLast().End.Index)
	for checkedIndex := a.voter.GetBase().Index; checkedIndex < limit; {
		found, err := a.reader.findObject(ctx, record.Catalog, feedplan.AtIndex(checkedIndex+1))
		check := a.reader.probeObject
		// An object that straddles the base was verified before its first part was removed.
		if record.Uploader == a.config.Name && found.previous.End.Index == checkedIndex {
			check = a.verifyObject
		}
		if err == nil {
			err = a.checkOrRepairObject(ctx, found, check, a.readLogRange)
		}
		if err != nil {
			return err
		}
		checkedIndex = found.last.End.Index
		if err := a.voter.RemovePrefix(min(checkedIndex, limit)); err != nil {
			return err
		}
	}
	return nil
}
