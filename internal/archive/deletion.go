package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/archive/trimplan"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/keyindex"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// deleter removes the objects of expired trims. It stores no progress: each pass lists what is left, so any leader can continue
// after a crash at any step. A deposed leader's pass is harmless, because an expiry is committed and never undone.
type deleter struct {
	*Archiver
	// finishedLimits has, for each cluster's objects, the trimplan.Deletion.Limit of the last complete pass.
	finishedLimits map[event.ClusterID]event.Index
}

func (a *Archiver) runDeletions(ctx context.Context) {
	d := deleter{Archiver: a, finishedLimits: map[event.ClusterID]event.Index{}}
	var finishedIndex event.Index
	var retryDelay time.Duration
	for notify.Sleep(ctx, max(retryDelay, deletionPollInterval)) {
		var err error
		if expired := a.getLedger().Expired.Last; expired.Index > finishedIndex && a.isLeader() {
			if err = d.deleteExpiredObjects(ctx, expired); err == nil {
				finishedIndex = expired.Index
			}
		}
		if retryDelay = deletionBackoff.GetDelay(retryDelay); err == nil {
			retryDelay = 0
		}
		if ctx.Err() == nil {
			a.deletionFailure.recordResult(a.config.Logger, omitUndecidedLeader(err))
		}
	}
}

// deleteExpiredObjects also fails if another cluster keeps objects alive, unless that is the parent of this rehearsal.
func (d deleter) deleteExpiredObjects(ctx context.Context, expired event.LogPosition) error {
	// This proves the store, and states the expiry to restores and to other clusters before any object is missing.
	if err := d.updateManifest(ctx); err != nil {
		return err
	}
	survey, err := d.reader.surveyClusters(ctx)
	if err != nil {
		return err
	}
	clusterID, catalog := d.voter.GetClusterID(), d.getRecord().Catalog
	if survey.FindCluster(clusterID).ExpiredIndex != expired.Index {
		return fmt.Errorf("the manifest does not state the expiry of batch %d yet", expired.Index)
	}
	var writerIDs []event.ClusterID
	for _, object := range catalog.references {
		if object.Number > 0 {
			writerIDs = append(writerIDs, object.ClusterID)
		}
	}
	var blockage error
	deletions, deletedIndex := survey.SelectDeletions(clusterID, writerIDs), expired.Index
	if slices.ContainsFunc(deletions, d.isUnfinished) {
		if err := d.checkOtherHistories(ctx); err != nil {
			return err
		}
	}
	for _, deletion := range deletions {
		if err := d.deleteLogObjects(ctx, deletion); err != nil {
			return err
		}
		if deletedIndex = min(deletedIndex, deletion.Limit); deletion.Limit < expired.Index && (deletion.OwnerID == clusterID || !IsRehearsal(d.voter.ListState)) {
			blockage = fmt.Errorf("cluster %s may need them; if it is gone for good, run `quorlog archive release %[1]s`", deletion.BlockerID)
		}
	}
	if len(deletions) == 0 {
		return fmt.Errorf("cluster %s is superseded", clusterID)
	}
	// The key of a run does not show which clusters use it.
	if blockage == nil && survey.CountLiveClusters() == 1 {
		err = d.deleteKeys(ctx, keyindex.DirectoryName, func(key string) bool { return keyindex.IsObjectTrimmed(key, expired.EndOffset) })
	}
	return cmp.Or(err, d.recordDeletion(ctx, catalog, deletedIndex), blockage)
}

func (d deleter) isUnfinished(deletion trimplan.Deletion) bool {
	return deletion.Limit > d.finishedLimits[deletion.OwnerID]
}

func (d deleter) deleteLogObjects(ctx context.Context, deletion trimplan.Deletion) error {
	if !d.isUnfinished(deletion) {
		return nil
	}
	err := d.deleteKeys(ctx, path.Join(deletion.OwnerID.String(), "objects"), func(key string) bool {
		object, isObject := parseObjectKey(key)
		return isObject && deletion.Covers(object.End.Index)
	})
	if err == nil {
		d.finishedLimits[deletion.OwnerID] = deletion.Limit
	}
	return err
}

func (d deleter) deleteKeys(ctx context.Context, directory string, isSelected func(key string) bool) error {
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(maxConcurrentDeletions)
	listError := d.config.Store.ListKeys(ctx, directory, func(key string) {
		if ctx.Err() == nil && isSelected(key) {
			deletions.Go(func() error { return d.config.Store.DeleteObject(ctx, key) })
		}
	})
	return cmp.Or(deletions.Wait(), listError)
}

// recordDeletion lowers the size in the status by the objects that end at or before deletedIndex.
func (d deleter) recordDeletion(ctx context.Context, catalog Catalog, deletedIndex event.Index) error {
	if deletedIndex <= catalog.GetStart().Index {
		return nil
	}
	index, err := d.reader.findIndex(ctx, catalog, feedplan.AtIndex(deletedIndex+1))
	if err != nil || index.earlier.GetLast().Number <= d.getDeletedObjects().ObjectCount {
		return err
	}
	value, _ := json.Marshal(deletedObjects{ObjectCount: index.earlier.GetLast().Number, ByteCount: index.earlier.TotalBytes}) // Integers cannot fail.
	_, err = d.voter.WriteState(ctx, service.StateWrite{Key: DeletedKey, Value: value})
	return err
}
