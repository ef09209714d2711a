package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/feedplan"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/vfs"
)

const (
	// maxRetentionDelay bounds a random delay, which keeps the voters from unlinking files at the same moment.
	maxRetentionDelay = time.Second
	// probeInterval is how often a voter with nothing to remove checks the archive, to warn early.
	probeInterval = 5 * time.Second
)

func (a *Archiver) runRetention(ctx context.Context) error {
	var probeTime time.Time
	for notify.Sleep(ctx, rand.N(maxRetentionDelay)) {
		record := a.getRecord()
		if a.voter.GetClusterID().IsZero() {
			continue
		}
		a.repeatDamagedRead(ctx)
		err := a.removeArchivedPrefix(ctx, record)
		if errors.Is(err, vfs.ErrWriteFailed) {
			return err
		}
		if err == nil && time.Since(probeTime) >= probeInterval {
			if err = a.probeArchive(ctx, record); err == nil {
				probeTime = time.Now()
			}
		}
		if ctx.Err() == nil {
			a.checkFailure.record(a.config.Logger, err)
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
			check = a.reader.verifyObject
		}
		if err == nil {
			err = a.checkOrRepairObject(ctx, found, check)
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

func (a *Archiver) probeArchive(ctx context.Context, record Record) error {
	if a.getReadCatalog().GetLast().End.Index < a.voter.GetBase().Index {
		return a.listCatalog(ctx)
	}
	if newest, exists := record.findSpan(feedplan.AtIndex(record.GetLast().End.Index)); exists {
		return a.checkOrRepairThrough(ctx, record.Catalog, newest)
	}
	writer := a.newWriter(a.voter.GetClusterID())
	if writer.checkStoreIdentity(ctx, Catalog{}) == nil {
		return nil
	}
	if err := writer.RegisterVoter(ctx, a.config.Name); err != nil {
		return err
	}
	return writer.checkStoreIdentity(ctx, Catalog{})
}

// checkOrRepairThrough repairs found.last, and first the damaged objects directly before it that
// catalog lists. A store that crashes can lose several of its latest writes. Each object needs the
// preceding one, so repairing only the newest would fail, and no upload could follow it.
func (a *Archiver) checkOrRepairThrough(ctx context.Context, catalog Catalog, found span) error {
	err := a.reader.probeObject(ctx, found.last)
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	preceding, _ := catalog.findSpan(feedplan.AtIndex(found.previous.End.Index))
	if found.previous.Number > 0 && preceding.countObjects() == 1 {
		if err := a.checkOrRepairThrough(ctx, catalog, preceding); err != nil {
			return err
		}
	}
	return a.checkOrRepairObject(ctx, found, a.reader.probeObject)
}

// listCatalog breaks a cycle: a lost replicated state is rebuilt from the archive, whose catalog
// is in that state.
func (a *Archiver) listCatalog(ctx context.Context) error {
	newest, err := a.reader.ListNewestObjects(ctx)
	if err != nil {
		return err
	}
	object, exists := newest[a.voter.GetClusterID()]
	if !exists {
		return fmt.Errorf("the archive %s has no object of cluster %s; check --archive", a.config.Store, a.voter.GetClusterID())
	}
	catalog, err := a.reader.LoadCatalog(ctx, object)
	a.listedCatalog.Store(&catalog)
	return err
}

// checkOrRepairObject writes found.last again from the log if it is damaged. As in any upload, the
// store must have the preceding object, so a voter with the wrong store writes nothing.
func (a *Archiver) checkOrRepairObject(ctx context.Context, found span, check func(context.Context, Reference) error) error {
	damage := check(ctx, found.last)
	if !errors.Is(damage, ErrDamaged) {
		return damage
	}
	if err := a.rewriteObject(ctx, found); errors.Is(err, ErrDamaged) {
		return damage
	} else if err != nil {
		return fmt.Errorf("%w, and writing it again failed: %w", damage, err)
	}
	a.config.Logger.Warn("wrote an archive object again", "cause", damage)
	return a.reader.probeObject(ctx, found.last)
}

func (a *Archiver) rewriteObject(ctx context.Context, found span) error {
	var earlier Catalog
	if found.previous.Number > 0 {
		index, err := a.reader.fetchIndex(ctx, found.previous)
		if err != nil {
			return err
		}
		earlier = index.extendCatalog(found.previous.ClusterID)
	}
	writer := a.newWriter(found.last.ClusterID)
	// AddObject checks this too, but only after the log has been read.
	if err := writer.checkStoreIdentity(ctx, earlier); err != nil {
		return err
	}
	batches, err := a.readLog(ctx, nil, found.previous.End.Index, found.last.End.Index, math.MaxInt)
	if err == nil {
		_, err = writer.AddObject(ctx, earlier, batches)
	}
	return err
}
