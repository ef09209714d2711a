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
// to another history, so the caller must still compare Checkpoint.End with the log.
func (r *Reader) FindCheckpoint(
	ctx context.Context, catalog Catalog, listing Listing, manifest Manifest, maxEndOffset event.Offset,
) (Checkpoint, *logstate.Machine, error) {
	keys := slices.Sorted(slices.Values(listing.checkpointKeys))
	if manifest.Checkpoint.Key != "" {
		keys = append(keys, manifest.Checkpoint.Key)
	}
	for _, key := range slices.Backward(keys) {
		checkpoint, err := retryRead(ctx, func() (Checkpoint, error) { return r.ReadCheckpoint(ctx, key) })
		isUsable := err == nil && checkpoint.End.EndOffset <= maxEndOffset
		if isUsable {
			isUsable, err = r.MayContainLogPosition(ctx, Histories{Catalogs: []Catalog{catalog}}, checkpoint.End)
		}
		if isUsable {
			var machine *logstate.Machine
			if machine, err = retryRead(ctx, func() (*logstate.Machine, error) { return r.ReadState(ctx, checkpoint) }); err == nil {
				return checkpoint, machine, nil
			}
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return Checkpoint{}, nil, err
		}
	}
	return Checkpoint{}, nil, nil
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

// SurveyPrefix describes from listings alone the objects of a log after first, through last. lineage is the log's cluster, and then its
// ancestors. It counts the objects that none of those has. It also returns the keys that are certain to belong to that log, trimmed ones included.
func SurveyPrefix(listings map[event.ClusterID]Listing, lineage []event.ClusterID, first, last Reference) (missingCount uint64, keys []string) {
	isListed, maxNumber := map[uint64]bool{}, last.Number
	for _, clusterID := range lineage {
		objectCounts, minNumber := map[uint64]int{}, maxNumber+1
		for _, object := range listings[clusterID].objects {
			objectCounts[object.Number]++
			minNumber = min(minNumber, object.Number)
		}
		for _, object := range listings[clusterID].objects {
			if object.Number > maxNumber || object.End.Index > last.End.Index {
				continue
			}
			if object.Number > first.Number {
				isListed[object.Number] = true
			}
			if objectCounts[object.Number] == 1 {
				keys = append(keys, object.GetKey())
			}
		}
		// The later objects of an ancestor are another history.
		maxNumber = max(minNumber, 1) - 1
	}
	return last.Number - min(first.Number, last.Number) - uint64(len(isListed)), keys
}
