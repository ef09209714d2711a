package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// repairer writes damaged objects again from one voter's log.
type repairer struct {
	voter     Voter
	reader    *Reader
	newWriter func(event.ClusterID) Writer
	// throttle is not that of uploads, so that a repair that keeps failing delays no new object.
	throttle uploadThrottle
	logger   *slog.Logger
}

// repairNewestObjects repairs the run of damaged objects at the end of record. A store that crashes
// can lose many of its latest writes. Each object needs the preceding one, so repairing only the
// newest would fail, and no upload could follow it.
func (r *repairer) repairNewestObjects(ctx context.Context, record Record) error {
	var damaged []span
	for object := record.GetLast(); object.Number > 0; {
		damage := r.reader.probeObject(ctx, object)
		if damage == nil {
			break
		} else if !errors.Is(damage, ErrDamaged) {
			return damage
		}
		found, err := r.rewindRecord(ctx, &record, object)
		// With the wrong store, every attempt would otherwise probe all objects of the local window.
		if err == nil && len(damaged) == catalogFanOut {
			err = r.checkCatalogIdentity(ctx, record.Catalog)
		}
		if err != nil {
			return fmt.Errorf("%w, and it cannot be written again: %w", damage, err)
		}
		if damaged, object = append(damaged, found), found.previous; r.isTrimmed(object) {
			break
		}
	}
	for _, found := range slices.Backward(damaged) {
		if err := r.checkOrRepairObject(ctx, found, r.reader.probeObject, r.voter.GetBase().Index, newLogReader(r.voter)); err != nil {
			return err
		}
	}
	return nil
}

// rewindRecord replaces record with earlier ones until it lists the predecessor of object, and
// returns the span between the two. The indexes that list it too are lost with their objects.
func (r *repairer) rewindRecord(ctx context.Context, record *Record, object Reference) (found span, err error) {
	for {
		if found, _ = record.findSpan(feedplan.AtIndex(object.End.Index)); found.countObjects() == 1 {
			return found, nil
		}
		if *record, err = r.readPreviousRecord(ctx, *record); err != nil {
			return span{}, err
		}
	}
}

// readPreviousRecord follows a linked list in the log: the version of a record is the index of
// the batch that wrote it, and the condition of that write is the version of its predecessor.
func (r *repairer) readPreviousRecord(ctx context.Context, record Record) (Record, error) {
	_, previousVersion, err := r.readLoggedRecord(ctx, record.version, record.GetLast())
	if err != nil {
		return Record{}, err
	}
	previous, _, err := r.readLoggedRecord(ctx, previousVersion, record.getBefore(len(record.references)-1))
	return previous, err
}

// readLoggedRecord is findRecord for the batch at index version.
func (r *repairer) readLoggedRecord(ctx context.Context, version event.Index, last Reference) (_ Record, previousVersion event.Index, _ error) {
	if version <= r.voter.GetBase().Index {
		return Record{}, 0, fmt.Errorf("this voter has removed the events after object %d", last.Number)
	}
	batches, err := readLog(ctx, r.voter, nil, version-1, version, 1)
	if err != nil {
		return Record{}, 0, err
	}
	return findRecord(batches[0], last)
}

// findRecord returns the record that ends with last. batch may also hold the refused writes of other uploaders.
func findRecord(batch event.Batch, last Reference) (_ Record, previousVersion event.Index, _ error) {
	version := batch.Index()
	writes, err := batch.DecodeControlRecords()
	for _, write := range writes {
		logged, err := DecodeRecord([]service.StateEntry{{Value: write.Value, Version: version}})
		if write.Key == StateKey && err == nil && logged.GetLast() == last {
			return logged, write.Condition.Version, nil
		}
	}
	return Record{}, 0, cmp.Or(err, fmt.Errorf("batch %d has no record of object %d", version, last.Number))
}

// checkOrRepairObject writes found.last again if it is damaged. read has the batches after index after. As in
// any upload, the store must have the preceding object unless that is trimmed, so a voter with the wrong store writes nothing.
func (r *repairer) checkOrRepairObject(ctx context.Context, found span, check objectCheck, after event.Index, read LogReader) error {
	damage := check(ctx, found.last)
	if !errors.Is(damage, ErrDamaged) {
		return damage
	}
	if err := r.rewriteObject(ctx, found, after, read); errors.Is(err, ErrDamaged) {
		return damage
	} else if err != nil {
		return fmt.Errorf("%w, and writing it again failed: %w", damage, err)
	}
	r.logger.Warn("wrote an archive object again", "cause", damage)
	return nil
}

// rewriteObject returns nil only after it has read every byte of found.last back.
func (r *repairer) rewriteObject(ctx context.Context, found span, after event.Index, read LogReader) error {
	earlier, err := r.loadEarlierCatalog(ctx, found)
	if err != nil {
		return err
	}
	writer := r.newWriter(found.last.ClusterID)
	if writer.throttle = &r.throttle; r.isTrimmed(found.previous) {
		record, _ := DecodeRecord(r.voter.ListState(StateKey)) // Without a record, the registrations prove the store.
		writer.checkOtherObject = func(ctx context.Context) error { return r.checkCatalogIdentity(ctx, record.Catalog) }
	}
	// AddObject checks this too, but only after the log has been read.
	if err := writer.checkStoreIdentity(ctx, earlier); err != nil {
		return err
	}
	batches, err := r.collectBatches(ctx, found, after, read)
	if err != nil {
		return err
	}
	if index, _ := buildObject(earlier, batches); index.extendCatalog(found.last.ClusterID).GetLast() != found.last {
		return fmt.Errorf("this voter's batches %d to %d differ from the object's", found.previous.End.Index+1, found.last.End.Index)
	}
	_, err = writer.AddObject(ctx, earlier, batches)
	return err
}

// isTrimmed reports whether a trim may have deleted object. A restored cluster's own grace period says nothing about its parent's deletions.
func (r *repairer) isTrimmed(object Reference) bool {
	return object.Number > 0 && object.End.Index <= findTrim(r.voter).Last.Index
}

// loadEarlierCatalog returns the Catalog that ends with found.previous. If a trim has deleted that object, the index of found.last
// has it too, and so does a record in the log.
func (r *repairer) loadEarlierCatalog(ctx context.Context, found span) (Catalog, error) {
	if found.previous.Number == 0 {
		return NewEmptyCatalog(found.previous.End), nil
	}
	index, err := r.reader.fetchIndex(ctx, found.previous)
	if err == nil {
		return index.extendCatalog(found.previous.ClusterID), nil
	} else if !errors.Is(err, ErrDamaged) || !r.isTrimmed(found.previous) {
		return Catalog{}, err
	}
	if index, err = r.reader.fetchIndex(ctx, found.last); err == nil {
		return index.earlier, nil
	} else if !errors.Is(err, ErrDamaged) {
		return Catalog{}, err
	}
	return r.findLoggedCatalog(ctx, found.previous)
}

// findLoggedCatalog searches this voter's log for the record that ends with last.
func (r *repairer) findLoggedCatalog(ctx context.Context, last Reference) (Catalog, error) {
	current, err := DecodeRecord(r.voter.ListState(StateKey))
	for after := max(last.End.Index, r.voter.GetBase().Index); err == nil && after < current.version; {
		var batches []event.Batch
		batches, err = readLog(ctx, r.voter, nil, after, current.version, logReadBytes)
		for _, batch := range batches {
			if logged, _, err := findRecord(batch, last); err == nil {
				return logged.Catalog, nil
			}
			after = batch.Index()
		}
	}
	return Catalog{}, cmp.Or(err, fmt.Errorf("this voter's log has no record of object %d, which a trim has deleted", last.Number))
}

// collectBatches returns the batches of the damaged object found.last. Segments do not end where objects
// do, so read may lack its first or last batches. Those come from the object, if they are intact there.
func (r *repairer) collectBatches(ctx context.Context, found span, after event.Index, read LogReader) (batches []event.Batch, _ error) {
	for isLocal := found.previous.End.Index >= after; found.getLogPositionAfter(batches).Index < found.last.End.Index; isLocal = !isLocal {
		if !isLocal {
			batches = r.reader.appendIntactBatches(ctx, found, batches)
			continue
		}
		local, err := read(ctx, found.getLogPositionAfter(batches).Index, found.last.End.Index)
		if err != nil {
			return nil, err
		}
		batches = append(batches, local...)
	}
	return batches, nil
}

// getLogPositionAfter returns the log position of the log after batches, which start s.
func (s span) getLogPositionAfter(batches []event.Batch) event.LogPosition {
	if len(batches) == 0 {
		return s.previous.End
	}
	return feedplan.GetLastLogPosition(batches)
}

// checkCatalogIdentity is checkStoreIdentity for a store that lacks the newest objects of catalog.
func (r *repairer) checkCatalogIdentity(ctx context.Context, catalog Catalog) error {
	for _, object := range catalog.references {
		if object.Number == 0 {
			continue
		}
		if err := r.reader.probeObject(ctx, object); !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return r.newWriter(r.voter.GetClusterID()).checkRegistrations(ctx)
}
