package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// readRemainingBatches reads the batches that the merged log omits, for their revocations and their damage.
func (s *selection) readRemainingBatches(ctx context.Context) error {
	for _, current := range s.opened {
		for err := current.skipThrough(0); err != nil || current.head != nil; err = current.skipThrough(current.head.Index()) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return fmt.Errorf("search %s for token revocations: %w", current.name, err)
			}
		}
	}
	return nil
}

// readOtherObjects reads the objects that no source has read, for their revocations. A token that another
// cluster or history with the same start has revoked is as compromised in the selected one.
func (s *selection) readOtherObjects(ctx context.Context, reader *archive.Reader) error {
	scannedKeys := map[string]bool{}
	for _, key := range s.origin.skippedKeys {
		scannedKeys[key] = true
	}
	for _, current := range s.opened {
		for _, key := range current.scannedKeys {
			scannedKeys[key] = true
		}
	}
	for clusterID, listing := range s.listings {
		isRelated, err := s.maySharePrefix(ctx, reader, clusterID)
		// ScanListedObjects reads the other objects, and reports the denied ones.
		if err == nil && isRelated || objectstore.IsAccessDenied(err) {
			var deniedKeys []string
			deniedKeys, err = reader.ScanListedObjects(ctx, listing, scannedKeys, s.revocations.AddBatch)
			s.deniedKeys = append(s.deniedKeys, deniedKeys...)
		}
		if err == nil && isRelated {
			err = s.readTrimmedRevocations(ctx, reader, clusterID)
		}
		if err != nil {
			return fmt.Errorf("search the objects of cluster %s for token revocations: %w", clusterID, err)
		}
	}
	return nil
}

// readTrimmedRevocations takes those of a cluster that has deleted objects from its checkpoint.
func (s *selection) readTrimmedRevocations(ctx context.Context, reader *archive.Reader, clusterID event.ClusterID) error {
	if s.manifests[clusterID].Expired.EndIndex == 0 {
		return nil
	}
	state, err := reader.ReadListedState(ctx, s.listings[clusterID])
	if state != nil {
		s.revocations.AddState(state)
	} else if objectstore.IsAccessDenied(err) {
		s.deniedKeys, err = append(s.deniedKeys, s.manifests[clusterID].Checkpoint.Key), nil
	}
	return err
}

// maySharePrefix reports whether the archived log of clusterID may start with the same batch as the selected one.
func (s *selection) maySharePrefix(ctx context.Context, reader *archive.Reader, clusterID event.ClusterID) (bool, error) {
	_, isRestored := clusterID.GetRestoreOffset()
	_, isSelectedRestored := s.clusterID.GetRestoreOffset()
	switch {
	case clusterID == s.clusterID:
		return true, nil
	case !isRestored && !isSelectedRestored:
		return false, nil
	case s.first.Index == 0:
		return true, nil
	}
	histories, err := reader.FindHistories(ctx, s.listings[clusterID])
	if err != nil {
		return false, err
	}
	// A log that was trimmed before its first upload has no first batch to compare.
	if slices.ContainsFunc(histories.Catalogs, func(catalog archive.Catalog) bool { return catalog.GetStart().Index > 0 }) {
		return true, nil
	}
	return reader.MayContainLogPosition(ctx, histories, s.first)
}

// findFirstLogPosition returns selection.first from the sources.
func (s *selection) findFirstLogPosition() (event.LogPosition, error) {
	// The archive is the last source, and has only committed batches.
	for _, current := range slices.Backward(s.sources) {
		if err := current.skipThrough(0); err != nil {
			return event.LogPosition{}, err
		}
		if current.head != nil && current.head.Index() == 1 {
			return current.head.LogPosition(), nil
		}
	}
	return event.LogPosition{}, nil
}
