package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// maxReportedProblems bounds Verification.Problems.
const maxReportedProblems = 1000

// Verification is the result of Reader.VerifyCluster, or its progress.
type Verification struct {
	ClusterID string `json:"cluster_id"`
	// The objects from StartOffset to VerifiedOffset have been read. EndOffset is the end of the archive.
	StartOffset    event.Offset `json:"start_offset"`
	VerifiedOffset event.Offset `json:"-"`
	EndOffset      event.Offset `json:"end_offset"`
	ObjectCount    int          `json:"object_count"`
	ByteCount      int64        `json:"byte_count"`
	// CheckpointEndOffset is that of the checkpoint from which a restore starts, or 0.
	CheckpointEndOffset event.Offset `json:"checkpoint_end_offset"`
	// CommitEndOffset is the end of the committed log that the manifest states. The events after EndOffset were waiting for their upload.
	CommitEndOffset event.Offset `json:"commit_end_offset"`
	// HasManifest is false for an archive of v0.3.0 or an earlier release, in which nothing shows the loss of the newest objects.
	HasManifest bool `json:"has_manifest"`
	// Problems names each damaged or missing object. It is never nil.
	Problems []string `json:"problems"`
}

func (v *Verification) addProblem(problem error) {
	if text := problem.Error(); len(v.Problems) < maxReportedProblems && !slices.Contains(v.Problems, text) {
		v.Problems = append(v.Problems, text)
	}
}

// VerifyCluster reads every byte that cluster clusterID needs in the archive, and writes nothing. A zero clusterID selects the only
// cluster. Damage is part of the result. It calls reportProgress after each object.
func (r *Reader) VerifyCluster(ctx context.Context, clusterID event.ClusterID, reportProgress func(Verification)) (Verification, error) {
	clusterID, listing, err := r.selectCluster(ctx, clusterID)
	if err != nil {
		return Verification{}, err
	}
	result := Verification{ClusterID: clusterID.String(), Problems: []string{}}
	manifest, err := r.ReadManifest(ctx, clusterID)
	if result.HasManifest, result.CommitEndOffset = err == nil, manifest.GetEndOffset(); err != nil && !errors.Is(err, ErrDamaged) {
		return Verification{}, err
	} else if err != nil && listing.HasManifest {
		result.addProblem(err)
	}
	histories, err := r.FindHistories(ctx, listing.AddManifestObject(manifest))
	if err != nil {
		return Verification{}, err
	}
	if histories.Damage != nil {
		result.addProblem(histories.Damage)
	}
	if len(histories.Catalogs) > 1 {
		result.addProblem(fmt.Errorf("the archive holds %d histories of this cluster, as after a copy of its disks ran with it; only the longest was read",
			len(histories.Catalogs)))
	}
	if len(histories.Catalogs) > 0 {
		// The cluster may replace the checkpoint during the scan of its log, so that comes last.
		var start ManifestPosition
		if start, err = r.verifyNewestCheckpoint(ctx, histories.Catalogs[0], listing, manifest, &result); err == nil {
			err = r.verifyObjects(ctx, clusterID, histories.Catalogs[0], start, &result, reportProgress)
		}
	}
	return result, err
}

func (r *Reader) selectCluster(ctx context.Context, clusterID event.ClusterID) (event.ClusterID, Listing, error) {
	listings, err := r.ListClusters(ctx, clusterID)
	maps.DeleteFunc(listings, func(_ event.ClusterID, listing Listing) bool { return !listing.HasObjects() && !listing.HasManifest })
	var names []string
	for id := range listings {
		clusterID, names = id, append(names, id.String())
	}
	switch slices.Sort(names); {
	case err == nil && len(names) == 0:
		err = fmt.Errorf("%s holds no such archive; mount it, or check --archive and --cluster-id", r.store)
	case len(names) > 1:
		err = fmt.Errorf("%s holds the clusters %s; choose one with --cluster-id", r.store, strings.Join(names, ", "))
	}
	return clusterID, listings[clusterID], err
}

// verifyNewestCheckpoint also requires that a restore from that checkpoint needs no deleted object. It returns the last batch that the
// archive need not have. That includes a trim whose grace period has not ended, because a restored cluster's parent may have deleted its objects.
func (r *Reader) verifyNewestCheckpoint(
	ctx context.Context, catalog Catalog, listing Listing, manifest Manifest, result *Verification,
) (start ManifestPosition, _ error) {
	checkpoint, state, err := r.FindCheckpoint(ctx, catalog, listing, manifest, catalog.GetLast().End.EndOffset, nil)
	if err != nil {
		return start, err
	}
	if start = manifest.Expired; start.EndIndex < catalog.GetStart().Index {
		start = ManifestPosition{EndIndex: catalog.GetStart().Index, EndOffset: catalog.GetStart().EndOffset}
	}
	var trimmed event.LogPosition
	if state != nil {
		trimmed, result.CheckpointEndOffset = state.GetTrim().Last, checkpoint.End.EndOffset
	}
	if trimmed.Index < start.EndIndex {
		result.addProblem(errors.New("the log is trimmed, and the archive has no intact checkpoint with the replicated state from before its start"))
	} else {
		start = ManifestPosition{EndIndex: trimmed.Index, EndOffset: trimmed.EndOffset}
	}
	for _, key := range slices.Compact([]string{manifest.Checkpoint.Key, checkpoint.key}) {
		if key == "" {
			continue
		}
		if _, err := retryRead(ctx, func() (any, error) { return nil, r.VerifyCheckpoint(ctx, key) }); errors.Is(err, ErrDamaged) {
			result.addProblem(err)
		} else if err != nil {
			return start, err
		}
	}
	return start, nil
}

func (r *Reader) verifyObjects(
	ctx context.Context, clusterID event.ClusterID, catalog Catalog, start ManifestPosition, result *Verification, reportProgress func(Verification),
) error {
	if result.EndOffset = catalog.GetLast().End.EndOffset; start.EndIndex >= catalog.GetLast().End.Index {
		return nil // verifyNewestCheckpoint has reported that.
	}
	skipped, err := r.FindPrecedingObject(ctx, catalog, start.EndIndex+1)
	if err != nil {
		return err
	}
	result.StartOffset = start.EndOffset
	return r.ScanObjectsAfter(ctx, catalog, skipped, func(object ScannedObject) error {
		// A running cluster may have deleted the object since.
		if object.Damage != nil && result.HasManifest {
			if current, err := r.ReadManifest(ctx, clusterID); err == nil && object.End.Index <= current.Expired.EndIndex {
				result.StartOffset = current.Expired.EndOffset
				return nil
			}
		}
		if object.Damage != nil {
			result.addProblem(object.Damage)
		}
		result.ObjectCount, result.ByteCount = result.ObjectCount+1, result.ByteCount+int64(feedplan.CountBytes(object.Batches))
		result.VerifiedOffset = max(result.VerifiedOffset, object.End.EndOffset, result.StartOffset)
		reportProgress(*result)
		return nil
	})
}
