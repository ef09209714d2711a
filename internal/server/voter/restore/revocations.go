package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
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
// cluster or history with the same start has revoked is as compromised in the selected one, whose state is restored.
func (s *selection) readOtherObjects(ctx context.Context, reader *archive.Reader, restored *logstate.Machine) error {
	scannedKeys := map[string]bool{}
	for _, key := range s.origin.skippedKeys {
		scannedKeys[key] = true
	}
	for _, current := range s.opened {
		for _, key := range current.scannedKeys {
			scannedKeys[key] = true
		}
	}
	found := map[event.ClusterID]clusterTokens{}
	for clusterID, listing := range s.listings {
		tokens := clusterTokens{revocations: tokenstore.RevocationSet{}, authorities: tokenstore.AuthoritySet{}}
		found[clusterID] = tokens
		isRelated, err := s.maySharePrefix(ctx, reader, clusterID)
		// ScanListedObjects reads the other objects, and reports the denied ones.
		if err == nil && isRelated || objectstore.IsAccessDenied(err) {
			var deniedKeys []string
			deniedKeys, err = reader.ScanListedObjects(ctx, listing, scannedKeys, func(batch event.Batch) {
				tokens.revocations.AddBatch(batch)
				tokens.authorities.AddBatch(batch)
			})
			s.deniedKeys = append(s.deniedKeys, deniedKeys...)
		}
		if err == nil && isRelated {
			err = s.readTrimmedRevocations(ctx, reader, clusterID, tokens)
		}
		if err != nil {
			return fmt.Errorf("search the objects of cluster %s for token revocations: %w", clusterID, err)
		}
	}
	ownAuthorities := tokenstore.AuthoritySet{}
	ownAuthorities.AddState(restored)
	for clusterID, tokens := range found {
		if !s.hasOtherCredentials(clusterID, found, ownAuthorities) {
			s.revocations.Merge(tokens.revocations)
		}
	}
	return nil
}

// clusterTokens is what the objects of one cluster state about tokens.
type clusterTokens struct {
	revocations tokenstore.RevocationSet
	authorities tokenstore.AuthoritySet
}

// hasOtherCredentials reports whether clusterID descends from a copy with separate credentials, such as a staging copy, whose admins have
// no right to revoke the selected cluster's tokens. Each token command lists its admin's token, so such a copy shows another authority.
func (s *selection) hasOtherCredentials(clusterID event.ClusterID, found map[event.ClusterID]clusterTokens, ownAuthorities tokenstore.AuthoritySet) bool {
	productionIDs := append(s.listSuccessors(), s.clusterID)
	// The count bounds a cycle of manifests.
	for range len(found) {
		if len(ownAuthorities) == 0 || slices.Contains(productionIDs, clusterID) {
			return false
		}
		for authority := range found[clusterID].authorities {
			if !ownAuthorities[authority] {
				return true
			}
		}
		clusterID, _ = event.ParseClusterID(s.manifests[clusterID].ParentID) // It is zero if there is none.
	}
	return false
}

// readTrimmedRevocations takes those of a cluster that has deleted objects from its checkpoint.
func (s *selection) readTrimmedRevocations(ctx context.Context, reader *archive.Reader, clusterID event.ClusterID, tokens clusterTokens) error {
	if s.manifests[clusterID].Expired.EndIndex == 0 {
		return nil
	}
	state, err := reader.ReadListedState(ctx, s.listings[clusterID])
	if state != nil {
		tokens.revocations.AddState(state)
		tokens.authorities.AddState(state)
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
