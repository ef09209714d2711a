package archive

import (
	"context"
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// confirmation is the result of ConfirmPrefix. It expires, because a caller stops asking once it no longer needs the space.
type confirmation struct {
	err  error
	time time.Time
}

// ConfirmPrefix returns the index through which the archive has every byte of this voter's stored batches now. With
// an error it is below limit, which is committed. Every removal that retention does not make needs
// it: that another voter has removed a batch proves only that the archive had it then.
func (a *Archiver) ConfirmPrefix(ctx context.Context, limit event.Index) (event.Index, error) {
	confirmedIndex, err := a.ConfirmRange(ctx, max(a.voter.GetBase().Index, a.voter.FindMissingPrefix()), limit, newLogReader(a.voter))
	if err != nil {
		err = fmt.Errorf("this voter needs to remove its oldest events, and cannot confirm that they are archived: %w", err)
	}
	a.lastConfirmation.Store(&confirmation{err: err, time: time.Now()})
	return confirmedIndex, err
}

func (a *Archiver) getConfirmationError() error {
	if last := a.lastConfirmation.Load(); last != nil && time.Since(last.time) < confirmationWarningDuration {
		return last.err
	}
	return nil
}

// ConfirmRange is ConfirmPrefix for the batches after index after that read supplies. It writes damaged objects again.
func (a *Archiver) ConfirmRange(ctx context.Context, after, limit event.Index, read LogReader) (event.Index, error) {
	catalog := a.getRecord().Catalog
	after = max(after, min(a.getExpiredIndex(catalog), limit))
	// The record of a batch can be a whole outage later in the log.
	if limit > max(after, catalog.GetLast().End.Index) {
		batches, err := read(ctx, limit-1, limit)
		if err == nil {
			catalog, err = a.listCatalog(ctx, batches[0].LogPosition())
		}
		if err != nil {
			return after, err
		}
	}
	for after < limit {
		endIndex, err := a.confirmObject(ctx, catalog, after, read)
		if err != nil {
			return after, err
		}
		after = endIndex
	}
	return limit, nil
}

// confirmObject is the proof that precedes every removal. It verifies, or else writes again, the batches
// after index after in the next object, and returns that object's last index. No other voter's check can
// replace it, because this voter may be the last that has these batches.
func (a *Archiver) confirmObject(ctx context.Context, catalog Catalog, after event.Index, read LogReader) (event.Index, error) {
	if err := a.checkDirectoryConfirmed(ctx); err != nil {
		return 0, err
	}
	if err := a.confirmManifest(ctx, catalog, probeInterval); err != nil {
		return 0, err
	}
	found, err := a.reader.findObject(ctx, catalog, feedplan.AtIndex(after+1))
	if err != nil {
		return 0, err
	}
	verify := func(ctx context.Context, object Reference) error { return a.verifyObject(ctx, object, after) }
	return found.last.End.Index, a.repairer.checkOrRepairObject(ctx, found, verify, after, read)
}
