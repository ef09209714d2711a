package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
)

// CheckParent returns nil if this voter's log, which has lineage, may become a cluster with this archive. It may wait as Reader.CheckClusterStopped does.
func (a *Archiver) CheckParent(ctx context.Context, lineage Lineage, acceptsLoss bool) error {
	inherited := a.getRecord().GetLast()
	if inherited.ClusterID != lineage.ParentID {
		inherited = Reference{} // The new cluster may have uploaded since.
	}
	return a.checkParentFrom(ctx, lineage, inherited, acceptsLoss)
}

// CheckRehearsal repeats, in a rehearsal that has formed, the check that a trim of the parent may have overtaken.
// CompleteSuccession does that for a successor. isNew means that it has formed in this process. Otherwise, or once it has
// events of its own, an expiry may be a later one that keeps its objects, so only a missing object is an error.
func (a *Archiver) CheckRehearsal(ctx context.Context, isNew bool) error {
	lineage, exists := a.getLineage(a.voter.GetClusterID())
	if !exists || lineage.Purpose != PurposeRehearsal {
		return nil
	}
	return a.checkInheritedObjects(ctx, lineage.ParentID, isNew && a.voter.GetLeadership().Commit.EndOffset <= lineage.ForkOffset)
}

// checkParentFrom takes the last archived object that this voter's log refers to, or zero.
func (a *Archiver) checkParentFrom(ctx context.Context, lineage Lineage, inherited Reference, acceptsLoss bool) error {
	if inherited.Number > 0 && lineage.Purpose != PurposeRehearsal {
		if ownerIDs, err := a.findClusters(ctx, inherited.ClusterID.String()); err != nil {
			return err
		} else if ownerIDs == nil {
			return fmt.Errorf("the archive %s has nothing of cluster %s, whose objects hold the start of this log; mount it, or use the --archive of that cluster",
				a.config.Store, inherited.ClusterID)
		}
	}
	if err := a.CheckSuccessor(ctx, lineage); err != nil || acceptsLoss {
		return err
	}
	if err := a.checkInheritedObjects(ctx, lineage.ParentID, true); err != nil || lineage.Purpose != PurposeSupersede {
		return err
	}
	return a.checkParentEnd(ctx, lineage, inherited)
}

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
	otherIDs, _, err := r.listSuccessorRecords(ctx, clusterID)
	otherIDs = slices.DeleteFunc(otherIDs, func(id event.ClusterID) bool { return slices.Contains(supersededIDs, id) })
	if err != nil || len(otherIDs) == 0 {
		return err
	}
	return fmt.Errorf("cluster %s has already superseded cluster %s, and may have acknowledged appends. Use that cluster, or stop it and run "+
		"`quorlog restore --supersede` now, which supersedes both", otherIDs[0], clusterID)
}

// listSuccessorRecords divides the successors in the directory of clusterID by whether its manifest states that `cluster resume` has named them.
func (r *Reader) listSuccessorRecords(ctx context.Context, clusterID event.ClusterID) (activeIDs, overriddenIDs []event.ClusterID, _ error) {
	// A cluster of an earlier release has no manifest, and has overridden no successor.
	manifest, err := r.ReadManifest(ctx, clusterID)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, nil, err
	}
	if err := r.store.ListKeys(ctx, getSuccessorDirectory(clusterID), func(key string) {
		switch id, err := event.ParseClusterID(path.Base(key)); {
		case err != nil:
		case slices.Contains(manifest.OverriddenSuccessors, id.String()):
			overriddenIDs = append(overriddenIDs, id)
		default:
			activeIDs = append(activeIDs, id)
		}
	}); err != nil {
		return nil, nil, newOutageError(r.store, err)
	}
	return activeIDs, overriddenIDs, nil
}
