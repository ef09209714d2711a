package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// A cluster with PurposeSupersede confirms no write until CompleteSuccession has taken these steps:
//
//  1. It checks again that the superseded clusters are stopped, and have nothing that it lacks.
//  2. It writes its record in their directories.
//  3. It lists those directories. Of two rivals, at least one sees the other's record.
//  4. If it sees none, or each has yielded to it, it commits Lineage.ClusterID.
//
// To yield is to record that the rival supersedes this cluster. The higher ID yields at once, and the lower one after rivalYieldTimeout,
// because the higher may have finished step 3 first. This needs no conditional write, which some S3-compatible stores ignore without an error.

// CompleteSuccession runs on the leader, during an operator's command. It can be repeated after any failure.
func (a *Archiver) CompleteSuccession(ctx context.Context, lineage Lineage, acceptsLoss bool) error {
	clusterID := a.voter.GetClusterID()
	if err := a.checkBeforeRecord(ctx, clusterID, lineage, acceptsLoss); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := a.announceSuccession(ctx, clusterID, lineage); err != nil {
		return err
	}
	if err := a.resolveRivals(ctx, clusterID, lineage); err != nil {
		return err
	}
	// An earlier leader may have yielded.
	if err := a.successors.listSuccessors(ctx, clusterID); err != nil {
		return newOutageError(a.config.Store, err)
	}
	a.successors.updateRefusal()
	if err := a.successors.GetAppendRefusal(); err != nil {
		return err
	}
	lineage.ClusterID = clusterID
	_, err := a.voter.WriteState(ctx, lineage.BuildWrite())
	return err
}

// checkBeforeRecord is step 1. A parent that has the record already refuses writes, and has uploaded the rest of its log since.
func (a *Archiver) checkBeforeRecord(ctx context.Context, clusterID event.ClusterID, lineage Lineage, acceptsLoss bool) error {
	activeIDs, overriddenIDs, err := a.reader.listSuccessorRecords(ctx, lineage.ParentID)
	switch {
	case err != nil || slices.Contains(activeIDs, clusterID):
		return err
	case slices.Contains(overriddenIDs, clusterID):
		return fmt.Errorf("cluster %s was resumed after this cluster had superseded it; use that cluster, or restore it again", lineage.ParentID)
	}
	return a.CheckParent(ctx, lineage, acceptsLoss)
}

// checkParentSuccession fails if lineage.ParentID has not reached step 2, and lineage does not supersede the cluster that it was to replace.
func (r *Reader) checkParentSuccession(ctx context.Context, lineage Lineage) error {
	manifest, err := r.ReadManifest(ctx, lineage.ParentID)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	ancestorID, _ := event.ParseClusterID(manifest.ParentID) // A cluster that awaits its succession has a parent.
	if !manifest.AwaitsSuccession || slices.Contains(lineage.ListSupersededIDs(), ancestorID) {
		return nil
	}
	activeIDs, overriddenIDs, err := r.listSuccessorRecords(ctx, ancestorID)
	if err != nil || slices.Contains(append(activeIDs, overriddenIDs...), lineage.ParentID) {
		return err
	}
	return fmt.Errorf("cluster %s never superseded cluster %s, which may have later events and would keep acknowledging appends; "+
		"run `quorlog restore --supersede --cluster-id %[2]s`", lineage.ParentID, ancestorID)
}

// announceSuccession is step 2.
func (a *Archiver) announceSuccession(ctx context.Context, clusterID event.ClusterID, lineage Lineage) error {
	for _, supersededID := range lineage.ListSupersededIDs() {
		if err := a.newWriter(clusterID).RecordSuccession(ctx, supersededID); err != nil {
			return fmt.Errorf("this cluster cannot tell cluster %s that it is superseded: %w", supersededID, err)
		}
	}
	return nil
}

// resolveRivals is step 3. It returns nil if no rival remains, or once this cluster has yielded.
func (a *Archiver) resolveRivals(ctx context.Context, clusterID event.ClusterID, lineage Lineage) error {
	for deadline := time.Now().Add(rivalYieldTimeout); ; {
		rivalIDs, err := a.listRivals(ctx, clusterID, lineage)
		if err != nil || len(rivalIDs) == 0 {
			return err
		}
		if lowestID := slices.MinFunc(rivalIDs, compareClusterIDs); compareClusterIDs(lowestID, clusterID) < 0 || time.Now().After(deadline) {
			return a.newWriter(lowestID).RecordSuccession(ctx, clusterID)
		}
		if !notify.Sleep(ctx, statePollInterval) {
			return ctx.Err()
		}
	}
}

func compareClusterIDs(a, b event.ClusterID) int { return slices.Compare(a[:], b[:]) }

// listRivals returns the other successors of the superseded clusters that have not yielded to clusterID, and that no operator has overridden.
func (a *Archiver) listRivals(ctx context.Context, clusterID event.ClusterID, lineage Lineage) (rivalIDs []event.ClusterID, _ error) {
	_, overriddenIDs := a.successors.listRecordedSuccessors()
	supersededIDs := lineage.ListSupersededIDs()
	for _, supersededID := range supersededIDs {
		siblingIDs, _, err := a.reader.listSuccessorRecords(ctx, supersededID)
		if err != nil {
			return nil, err
		}
		for _, siblingID := range siblingIDs {
			if siblingID == clusterID || slices.Contains(supersededIDs, siblingID) || slices.Contains(overriddenIDs, siblingID.String()) {
				continue
			}
			if winnerIDs, _, err := a.reader.listSuccessorRecords(ctx, siblingID); err != nil {
				return nil, err
			} else if !slices.Contains(winnerIDs, clusterID) {
				rivalIDs = append(rivalIDs, siblingID)
			}
		}
	}
	return rivalIDs, nil
}
