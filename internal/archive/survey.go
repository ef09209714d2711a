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

// objectReleaseFormat names the release of a cluster without a manifest: the number and the end index of its last object.
const objectReleaseFormat = "object-%d-%d"

// isObjectReleaseValid reports whether name is a release in objectReleaseFormat, and cluster clusterID has uploaded nothing since.
func (r *Reader) isObjectReleaseValid(ctx context.Context, clusterID event.ClusterID, name string) (bool, error) {
	var last Reference
	if count, _ := fmt.Sscanf(name, objectReleaseFormat, &last.Number, &last.End.Index); count < 2 {
		return false, nil
	}
	objects, err := r.listObjectsFrom(ctx, clusterID, last.Number, Manifest{})
	return err == nil && !slices.ContainsFunc(objects, func(object Reference) bool { return object.Number > last.Number || object.End.Index > last.End.Index }), err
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
	cluster, hasManifest := trimplan.Cluster{ID: id, ExpiredIndex: manifest.Expired.EndIndex}, err == nil
	var names []string
	cluster.ParentID, _ = event.ParseClusterID(manifest.ParentID) // It is zero if there is none.
	for _, directory := range []string{getSuccessorDirectory(id), getReleaseDirectory(id)} {
		if err := r.store.ListKeys(ctx, directory, func(key string) {
			_, idError := event.ParseClusterID(path.Base(key))
			isSuperseded := idError == nil && !slices.Contains(manifest.OverriddenSuccessors, path.Base(key))
			cluster.IsRetired = cluster.IsRetired || isSuperseded || hasManifest && key == getReleaseKey(id, manifest)
			names = append(names, path.Base(key))
		}); err != nil {
			return trimplan.Cluster{}, newOutageError(r.store, err)
		}
	}
	for i := 0; i < len(names) && !hasManifest && !cluster.IsRetired; i++ {
		if cluster.IsRetired, err = r.isObjectReleaseValid(ctx, id, names[i]); err != nil {
			return trimplan.Cluster{}, err
		}
	}
	return cluster, nil
}

// ReleaseCluster states that the stopped cluster clusterID keeps no object alive. Without isForced, it must be a rehearsal.
// Without attestsStopped, it must have a manifest, which shows whether it runs.
func (r *Reader) ReleaseCluster(ctx context.Context, clusterID event.ClusterID, isForced, attestsStopped bool) error {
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
	case err != nil && !attestsStopped:
		return fmt.Errorf("cluster %s has no manifest, as with v0.3.0 or earlier, so nothing shows whether it runs; stop its voters, and pass --attest-stopped", clusterID)
	}
	text := fmt.Sprintf("cluster %s was released at %s\n", clusterID, time.Now().UTC().Format(time.RFC3339))
	if err != nil {
		return r.releaseObjects(ctx, clusterID, text)
	}
	if isRunning, err := r.watchManifest(ctx, clusterID); err != nil {
		return err
	} else if isRunning {
		return fmt.Errorf("cluster %s is running, because it has just updated its manifest; stop its voters first", clusterID)
	}
	return Writer{Reader: r}.putText(ctx, getReleaseKey(clusterID, manifest), text)
}

// releaseObjects writes a release that ends with the next upload of cluster clusterID, which has no manifest.
func (r *Reader) releaseObjects(ctx context.Context, clusterID event.ClusterID, text string) error {
	objects, err := r.listObjectsFrom(ctx, clusterID, 0, Manifest{})
	if err != nil {
		return err
	}
	var last Reference
	for _, object := range objects {
		last.Number, last.End.Index = max(last.Number, object.Number), max(last.End.Index, object.End.Index)
	}
	return Writer{Reader: r}.putText(ctx, path.Join(getReleaseDirectory(clusterID), fmt.Sprintf(objectReleaseFormat, last.Number, last.End.Index)), text)
}
