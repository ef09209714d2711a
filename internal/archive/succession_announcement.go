package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// announceSuccession records that clusterID, this leader's cluster, supersedes those in lineage, or else that a sibling supersedes it.
// A failed search for siblings does not keep the parent from being told.
func (a *Archiver) announceSuccession(ctx context.Context, clusterID event.ClusterID, lineage Lineage) error {
	siblingID, searchError := a.findPrecedingSibling(ctx, clusterID, lineage)
	if !siblingID.IsZero() {
		err := a.newWriter(siblingID).RecordSuccession(ctx, clusterID)
		a.successors.FindSuccessors(ctx, clusterID)
		return err
	}
	if !a.isSuccessionAnnounced.Load() {
		for _, supersededID := range lineage.ListSupersededIDs() {
			if err := a.newWriter(clusterID).RecordSuccession(ctx, supersededID); err != nil {
				return fmt.Errorf("this cluster cannot tell cluster %s that it is superseded: %w", supersededID, err)
			}
		}
		a.isSuccessionAnnounced.Store(true)
	}
	return searchError
}

// findPrecedingSibling returns the other successor of the parent that continues instead of clusterID, or zero. A cluster that has a record
// in the parent's directory precedes one without, and of two with records, the lower ID precedes. A cluster decides only about itself,
// because only its own lineage says which siblings it has superseded.
func (a *Archiver) findPrecedingSibling(ctx context.Context, clusterID event.ClusterID, lineage Lineage) (event.ClusterID, error) {
	_, overriddenIDs := a.successors.listRecordedSuccessors()
	hasRecord, siblingIDs := a.isSuccessionAnnounced.Load(), []string(nil)
	if err := a.config.Store.ListKeys(ctx, getSuccessorDirectory(lineage.ParentID), func(key string) {
		switch id, err := event.ParseClusterID(path.Base(key)); {
		case err != nil:
		case id == clusterID:
			hasRecord = true
		case !slices.Contains(lineage.EarlierSuccessorIDs, id) && !slices.Contains(overriddenIDs, id.String()):
			siblingIDs = append(siblingIDs, id.String())
		}
	}); err != nil {
		return event.ClusterID{}, newOutageError(a.config.Store, err)
	}
	if siblingIDs == nil {
		return event.ClusterID{}, nil
	}
	// A parent of an earlier release has no manifest, and has overridden no successor.
	manifest, err := a.reader.ReadManifest(ctx, lineage.ParentID)
	if err != nil && !errors.Is(err, objectstore.ErrMissing) {
		return event.ClusterID{}, err
	}
	siblingIDs = slices.DeleteFunc(siblingIDs, func(id string) bool {
		return slices.Contains(manifest.OverriddenSuccessors, id) || hasRecord && id > clusterID.String()
	})
	if len(siblingIDs) == 0 {
		return event.ClusterID{}, nil
	}
	return event.ParseClusterID(slices.Min(siblingIDs))
}
