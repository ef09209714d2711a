package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/archive/trimplan"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// runDeletions stores no progress, so any leader can continue after a crash at any step.
func (c *Checkpointer) runDeletions(ctx context.Context) {
	for passTime := (time.Time{}); notify.Sleep(ctx, deletionPollInterval); {
		record, gracePeriod := c.archiver.getCheckpointRecord(), c.GetGracePeriod()
		if !c.archiver.isLeader() || record.Key == "" || gracePeriod == 0 {
			c.deletionFailure.recordResult(c.archiver.config.Logger, nil)
			continue
		}
		if time.Since(passTime) < gracePeriod/deletionPassCount {
			continue
		}
		err := c.deleteReplacedObjects(ctx, record, gracePeriod)
		if ctx.Err() == nil {
			c.deletionFailure.recordResult(c.archiver.config.Logger, omitUndecidedLeader(err))
		}
		if err == nil {
			passTime = time.Now()
		} else {
			notify.Sleep(ctx, min(gracePeriod/deletionPassCount, checkpointBackoff.Max))
		}
	}
}

// deleteReplacedObjects deletes the directories that no checkpoint has had for gracePeriod, which is for voters that lag, restores in
// progress, and copies of disks. The clocks decide only that delay: a directory that record, a later checkpoint or another
// live cluster has is never deleted. A deposed leader's record is older, so it deletes less.
func (c *Checkpointer) deleteReplacedObjects(ctx context.Context, record checkpointRecord, gracePeriod time.Duration) error {
	a, clusterID := c.archiver, c.archiver.voter.GetClusterID()
	oldestKey, oldest := "", indexKey{}
	if err := a.config.Store.ListKeys(ctx, getIndexDirectory(clusterID), func(key string) {
		parsed, isValid := parseIndexKey(key)
		isOld := isValid && parsed.isCheckpoint && parsed.version < record.version && time.Since(parsed.writeTime) >= gracePeriod
		if isOld && (oldestKey == "" || parsed.version > oldest.version || key == record.Key) {
			oldestKey, oldest = key, parsed
		}
	}); err != nil || oldestKey == "" {
		return err
	}
	survey, err := c.reader.surveyClusters(ctx)
	if err != nil || survey.FindCluster(clusterID).IsRetired {
		return err
	}
	if err := a.checkOtherHistories(ctx); err != nil {
		return err
	}
	// oldestKey is the checkpoint that was current one grace period ago. If it is damaged, its successors still count.
	keptDirectories, err := c.listCheckpointDirectories(ctx, oldestKey)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	lineage, _ := survey.ListLineage(clusterID)
	for _, ownerID := range lineage {
		if ownerID != clusterID && !survey.FindCluster(ownerID).IsRetired {
			continue
		}
		usedDirectories, err := c.listUsedDirectories(ctx, survey, ownerID, record)
		if err == nil {
			err = deleter{Archiver: a}.deleteKeys(ctx, getIndexDirectory(ownerID), func(key string) bool {
				parsed, isValid := parseIndexKey(key)
				isOld := isValid && (ownerID != clusterID || parsed.version <= oldest.version)
				return isOld && !slices.Contains(keptDirectories, parsed.directory) && !slices.Contains(usedDirectories, parsed.directory)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listUsedDirectories returns those of record, and of the newest checkpoint of each other live cluster that may use ownerID's objects.
func (c *Checkpointer) listUsedDirectories(ctx context.Context, survey trimplan.Survey, ownerID event.ClusterID, record checkpointRecord) ([]string, error) {
	clusterID := c.archiver.voter.GetClusterID()
	directories, err := c.listCheckpointDirectories(ctx, record.Key)
	if err != nil {
		return nil, err
	}
	for _, user := range survey.ListUsers(ownerID, clusterID) {
		manifest, err := c.reader.ReadManifest(ctx, user.ID)
		var used []string
		if err == nil && manifest.Checkpoint.Key != "" {
			used, err = c.listCheckpointDirectories(ctx, manifest.Checkpoint.Key)
		}
		// A cluster of an earlier release has neither object, and one whose checkpoint is lost builds another.
		if err != nil && !errors.Is(err, objectstore.ErrMissing) {
			return nil, fmt.Errorf("cluster %s may need them: %w", user.ID, err)
		}
		directories = append(directories, used...)
	}
	return directories, nil
}

func (c *Checkpointer) listCheckpointDirectories(ctx context.Context, key string) ([]string, error) {
	checkpoint, err := c.reader.ReadCheckpoint(ctx, key)
	if err != nil {
		return nil, err
	}
	return checkpoint.listDirectories(), nil
}
