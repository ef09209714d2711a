package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
)

// checkSupersededClusters fails if one of supersededIDs is running, or has a successor outside them, which would keep acknowledging appends.
func (r *Reader) checkSupersededClusters(ctx context.Context, supersededIDs []event.ClusterID) error {
	checks, ctx := errgroup.WithContext(ctx)
	for _, clusterID := range supersededIDs {
		checks.Go(func() error {
			if err := r.CheckClusterStopped(ctx, clusterID); err != nil {
				return err
			}
			return r.checkOtherSuccessors(ctx, clusterID, supersededIDs)
		})
	}
	return checks.Wait()
}

func (r *Reader) checkOtherSuccessors(ctx context.Context, clusterID event.ClusterID, supersededIDs []event.ClusterID) error {
	manifest, err := r.ReadManifest(ctx, clusterID)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	var otherID event.ClusterID
	if err := r.store.ListKeys(ctx, getSuccessorDirectory(clusterID), func(key string) {
		id, err := event.ParseClusterID(path.Base(key))
		if err == nil && !slices.Contains(supersededIDs, id) && !slices.Contains(manifest.OverriddenSuccessors, id.String()) {
			otherID = id
		}
	}); err != nil {
		return newOutageError(r.store, err)
	}
	if otherID.IsZero() {
		return nil
	}
	return fmt.Errorf("cluster %s has already superseded cluster %s, and may have acknowledged appends. Use that cluster, or stop it and run "+
		"`quorlog restore --supersede` now, which supersedes both", otherID, clusterID)
}

// checkPlannedEnd fails if a restored cluster supersedes a parent whose archive shows events or token revocations that the restore did not see.
func (a *Archiver) checkPlannedEnd(ctx context.Context, lineage Lineage) error {
	if lineage.Purpose != PurposeSupersede {
		return nil
	}
	manifest, err := a.reader.ReadManifest(ctx, lineage.ParentID)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	if manifest.GetEndOffset() <= lineage.PlannedEndOffset {
		if err == nil && manifest.LastObject.EndIndex <= lineage.SearchedIndex {
			return nil
		}
		return a.checkLaterRevocations(ctx, lineage, manifest.LastObject.EndIndex)
	}
	return fmt.Errorf("the archive %s shows that cluster %s has reached offset %d, and the restore knew of no event from offset %d on, as when that "+
		"cluster has run since; restore it again, or pass --accept-loss to drop those events and any token revocations among them",
		a.config.Store, lineage.ParentID, manifest.GetEndOffset(), lineage.PlannedEndOffset)
}

// checkLaterRevocations fails if an archived batch of the parent after lineage.SearchedIndex revokes a token, or is unreadable.
// Other control records are harmless.
func (a *Archiver) checkLaterRevocations(ctx context.Context, lineage Lineage, manifestEndIndex event.Index) error {
	listings, err := a.reader.ListClusters(ctx, lineage.ParentID)
	if err != nil {
		return err
	}
	later, hasRevocation, isRead := listings[lineage.ParentID], false, map[event.Index]bool{}
	endIndex := max(manifestEndIndex, later.GetEndIndex(), lineage.SearchedIndex)
	later.objects = slices.DeleteFunc(later.objects, func(object Reference) bool { return object.End.Index <= lineage.SearchedIndex })
	_, err = a.reader.ScanListedObjects(ctx, later, nil, func(batch event.Batch) {
		if batch.Index() > lineage.SearchedIndex {
			hasRevocation, isRead[batch.Index()] = hasRevocation || tokenstore.HasRevocation(batch), true
		}
	})
	switch {
	case hasRevocation:
		return fmt.Errorf("the archive %s shows that cluster %s has revoked a token since the restore, and the new cluster would accept that token; "+
			"restore it again, or pass --accept-loss and repeat the revocation", a.config.Store, lineage.ParentID)
	case err != nil || event.Index(len(isRead)) >= endIndex-lineage.SearchedIndex:
		return err
	}
	return fmt.Errorf("the archive %s shows that cluster %s has run since the restore, and its later objects, which may revoke tokens, are missing, "+
		"damaged or denied; make them readable, or pass --accept-loss and repeat any revocation", a.config.Store, lineage.ParentID)
}

// CheckForkEnd fails if a fork with lineage supersedes a parent whose archive shows batches after lastIndex, the end of the fork's log.
// A fork reads no object, so it would lose their events and token revocations.
func (a *Archiver) CheckForkEnd(ctx context.Context, lineage Lineage, lastIndex event.Index) error {
	if lineage.Purpose != PurposeSupersede {
		return nil
	}
	manifest, err := a.reader.ReadManifest(ctx, lineage.ParentID)
	endIndex := manifest.LastObject.EndIndex
	if errors.Is(err, ErrDamaged) {
		var listings map[event.ClusterID]Listing
		listings, err = a.reader.ListClusters(ctx, lineage.ParentID)
		endIndex = listings[lineage.ParentID].GetEndIndex()
	}
	if err != nil || endIndex <= lastIndex && manifest.CommitEndOffset <= lineage.ForkOffset {
		return err
	}
	return fmt.Errorf("these directories end at offset %d, and the archive %s shows that cluster %s committed later events or token revocations, "+
		"which --supersede would lose; run `quorlog restore` with that archive and these directories", lineage.ForkOffset, a.config.Store, lineage.ParentID)
}
