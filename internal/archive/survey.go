package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/archive/trimplan"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

func getReleaseDirectory(clusterID event.ClusterID) string {
	return path.Join(clusterID.String(), "releases")
}

// getReleaseKey names the update time of the manifest that the operator saw, so a release ends when the cluster runs again.
func getReleaseKey(clusterID event.ClusterID, manifest Manifest) string {
	return path.Join(getReleaseDirectory(clusterID), manifest.UpdateTime.UTC().Format("20060102T150405.000000000"))
}

// surveyClusters describes every cluster that has a key in the store. It fails rather than omit one.
func (r *Reader) surveyClusters(ctx context.Context) (survey trimplan.Survey, _ error) {
	names, err := r.store.ListDirectories(ctx)
	if err != nil {
		return nil, newOutageError(r.store, err)
	}
	for _, name := range names {
		id, err := event.ParseClusterID(name)
		if err != nil {
			continue
		}
		cluster, err := r.describeListedCluster(ctx, id)
		if err != nil {
			return nil, err
		}
		survey = append(survey, cluster)
	}
	return survey, nil
}

// describeListedCluster takes a cluster without a manifest, as of v0.3.0, to need all objects of its log.
func (r *Reader) describeListedCluster(ctx context.Context, id event.ClusterID) (trimplan.Cluster, error) {
	manifest, err := r.ReadManifest(ctx, id)
	if err != nil && !errors.Is(err, objectstore.ErrMissing) {
		return trimplan.Cluster{}, err
	}
	cluster, releaseKey := trimplan.Cluster{ID: id, ExpiredIndex: manifest.Expired.EndIndex}, getReleaseKey(id, manifest)
	cluster.ParentID, _ = event.ParseClusterID(manifest.ParentID) // It is zero if there is none.
	for _, directory := range []string{getSuccessorDirectory(id), getReleaseDirectory(id)} {
		if err := r.store.ListKeys(ctx, directory, func(key string) {
			_, idError := event.ParseClusterID(path.Base(key))
			isSuperseded := idError == nil && !slices.Contains(manifest.OverriddenSuccessors, path.Base(key))
			cluster.IsRetired = cluster.IsRetired || isSuperseded || key == releaseKey
		}); err != nil {
			return trimplan.Cluster{}, newOutageError(r.store, err)
		}
	}
	return cluster, nil
}

// ReleaseCluster states that the stopped cluster clusterID keeps no object alive. Without isForced, it must be a rehearsal.
func (r *Reader) ReleaseCluster(ctx context.Context, clusterID event.ClusterID, isForced bool) error {
	names, err := r.store.ListDirectories(ctx)
	if err != nil {
		return newOutageError(r.store, err)
	} else if !slices.Contains(names, clusterID.String()) {
		return fmt.Errorf("the archive %s holds no cluster %s; check --archive and the ID", r.store, clusterID)
	}
	manifest, err := r.ReadManifest(ctx, clusterID)
	switch {
	case err != nil && !errors.Is(err, objectstore.ErrMissing):
		return err
	case manifest.Purpose != PurposeRehearsal && !isForced:
		return fmt.Errorf("no manifest shows that cluster %s is a rehearsal, and the trims of other clusters would delete its only backup; "+
			"pass --force if nobody needs it any more", clusterID)
	}
	if isRunning, err := r.watchManifest(ctx, clusterID); err != nil {
		return err
	} else if isRunning {
		return fmt.Errorf("cluster %s is running, because it has just updated its manifest; stop its voters first", clusterID)
	}
	text := fmt.Sprintf("cluster %s was released at %s\n", clusterID, time.Now().UTC().Format(time.RFC3339))
	return Writer{Reader: r}.putText(ctx, getReleaseKey(clusterID, manifest), text)
}
