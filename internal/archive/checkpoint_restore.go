package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// FindCheckpoint returns an intact checkpoint of the log of catalog that ends at or before maxEndOffset, and its state. It prefers
// that of manifest, and then the newest of listing. The state is nil if there is none. Damage can hide that a checkpoint belongs
// to another history, so the caller must still compare Checkpoint.End with the log. isIntact, unless nil, excludes the states that the caller cannot use.
func (r *Reader) FindCheckpoint(
	ctx context.Context, catalog Catalog, listing Listing, manifest Manifest, maxEndOffset event.Offset, isIntact func(*logstate.Machine) bool,
) (Checkpoint, *logstate.Machine, error) {
	keys := slices.Sorted(slices.Values(listing.checkpointKeys))
	if manifest.Checkpoint.Key != "" {
		keys = append(keys, manifest.Checkpoint.Key)
	}
	return r.findCheckpoint(ctx, keys, isIntact, func(checkpoint Checkpoint) (bool, error) {
		if checkpoint.End.EndOffset > maxEndOffset {
			return false, nil
		}
		return r.MayContainLogPosition(ctx, Histories{Catalogs: []Catalog{catalog}}, checkpoint.End)
	})
}

// findCheckpoint returns the last intact checkpoint among keys for which isSuitable is true.
func (r *Reader) findCheckpoint(ctx context.Context, keys []string, isIntact func(*logstate.Machine) bool, isSuitable func(Checkpoint) (bool, error)) (Checkpoint, *logstate.Machine, error) {
	for _, key := range slices.Backward(keys) {
		checkpoint, err := retryRead(ctx, func() (Checkpoint, error) { return r.ReadCheckpoint(ctx, key) })
		isUsable := err == nil
		if isUsable {
			isUsable, err = isSuitable(checkpoint)
		}
		if isUsable {
			var machine *logstate.Machine
			if machine, err = retryRead(ctx, func() (*logstate.Machine, error) { return r.ReadState(ctx, checkpoint) }); err == nil && (isIntact == nil || isIntact(machine)) {
				return checkpoint, machine, nil
			}
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return Checkpoint{}, nil, err
		}
	}
	return Checkpoint{}, nil, nil
}

// FindOldestCheckpoint returns the first readable checkpoint of listing that ends at or after minEndOffset, or the zero value.
func (r *Reader) FindOldestCheckpoint(ctx context.Context, listing Listing, minEndOffset event.Offset) Checkpoint {
	for _, key := range slices.Sorted(slices.Values(listing.checkpointKeys)) {
		if checkpoint, err := r.ReadCheckpoint(ctx, key); err == nil && checkpoint.End.EndOffset >= minEndOffset {
			return checkpoint
		}
	}
	return Checkpoint{}
}

// ReadListedState returns the replicated state of the newest intact checkpoint of listing, or nil.
func (r *Reader) ReadListedState(ctx context.Context, listing Listing) (*logstate.Machine, error) {
	_, machine, err := r.findCheckpoint(ctx, slices.Sorted(slices.Values(listing.checkpointKeys)), nil, func(Checkpoint) (bool, error) { return true, nil })
	return machine, err
}

// ReadStateBeyondTrim returns the replicated state of the manifest's checkpoint, if that ends at or before commitIndex, and has
// trimmed the batch after appliedIndex. Otherwise it returns nil. The caller must compare the state's position with its log.
func (a *Archiver) ReadStateBeyondTrim(ctx context.Context, appliedIndex, commitIndex event.Index) (*logstate.Machine, error) {
	searchCtx, cancel := context.WithTimeout(ctx, stateSearchTimeout)
	defer cancel()
	manifest, err := a.reader.ReadManifest(searchCtx, a.voter.GetClusterID())
	if err != nil || manifest.Checkpoint.Key == "" || manifest.Checkpoint.EndIndex > commitIndex {
		return nil, err
	}
	checkpoint, err := a.reader.ReadCheckpoint(searchCtx, manifest.Checkpoint.Key)
	if err != nil || checkpoint.trimmed.Index <= appliedIndex {
		return nil, err
	}
	return a.reader.ReadState(ctx, checkpoint)
}

// FindPrecedingObject returns the object before the one with batch index, or an earlier one if damage hides it.
func (r *Reader) FindPrecedingObject(ctx context.Context, catalog Catalog, index event.Index) (Reference, error) {
	found, err := r.findObject(ctx, catalog, feedplan.AtIndex(index))
	if errors.Is(err, ErrDamaged) {
		err = nil
	}
	return found.previous, err
}

// ReadFirstLogPosition describes batch 1 of catalog. It is zero if that is trimmed, damaged or missing.
func (r *Reader) ReadFirstLogPosition(ctx context.Context, catalog Catalog) event.LogPosition {
	if batches, err := r.ReadBatches(ctx, catalog, feedplan.NewQuery(feedplan.AtIndex(1), 1)); err == nil && batches[0].Index() == 1 {
		return batches[0].LogPosition()
	}
	return event.LogPosition{}
}
