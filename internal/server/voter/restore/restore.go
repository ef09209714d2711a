// Package restore builds voters' data directories from the copies of a log that survive: voters'
// directories, an archive, or both.
//
// It replays every batch, which verifies the copies and derives the request ID index and the
// replicated state. The intact start of the archive stays there, and the directories get the rest.
// They belong to no cluster: voters that start on them form a new one, with a new cluster ID.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// Config holds the arguments of Run.
type Config struct {
	// Store is nil without an archive.
	Store objectstore.Store
	// SourceDirectories were voters' data directories.
	SourceDirectories []string
	// ClusterID selects one of several clusters, and may otherwise be zero.
	ClusterID event.ClusterID
	// Preferred names the copies to follow at a fork, as the error about that fork does.
	Preferred []string
	// EndOffset, unless nil, discards the events from that offset on.
	EndOffset *event.Offset
	// DataDirectories are empty or missing.
	DataDirectories []string
	// ReportProgress is called after each batch.
	ReportProgress func(offset, endOffset event.Offset)
}

// Result describes what was restored.
type Result struct {
	SourceClusterID string `json:"source_cluster_id"`
	// EndOffset is the exclusive end of the restored log, and EndTime the timestamp of its last batch.
	EndOffset event.Offset `json:"end_offset"`
	EndTime   time.Time    `json:"end_time"`
	// ProvenEndOffset ends the events that a copy proves committed. Those after it may have been acknowledged.
	ProvenEndOffset event.Offset `json:"proven_end_offset"`
	// The events before ArchivedEndOffset are only in the archive, in ObjectCount objects of TotalBytes.
	ArchivedEndOffset event.Offset `json:"archived_end_offset"`
	ObjectCount       uint64       `json:"object_count"`
	TotalBytes        int64        `json:"total_bytes"`
	// DiscardedBranches has the events that differ from the restored log, or follow Config.EndOffset.
	DiscardedBranches []DiscardedBranch `json:"discarded_branches,omitempty"`
	// SkippedSources are the directories of other clusters than Config.ClusterID that filled no gap.
	SkippedSources []string `json:"skipped_sources,omitempty"`
	// LaterRevocationCount counts the tokens that stay revoked although the restored batches do not revoke them.
	LaterRevocationCount int `json:"later_revocation_count,omitempty"`
	// DeniedObjects has the keys of the objects outside the restored log whose revocations are unknown, because the store denies access.
	DeniedObjects []string `json:"denied_objects,omitempty"`
}

// Run restores a cluster. It writes nothing to the archive or to a source directory.
func Run(ctx context.Context, config Config) (Result, error) {
	copies := selection{revocations: tokenstore.RevocationSet{}}
	defer copies.close()
	reader := archive.NewRestoreReader(config.Store, readTimeout)
	err := copies.addDirectories(config)
	if err == nil && config.Store != nil {
		err = copies.addArchive(ctx, reader, config)
	}
	if err == nil {
		err = copies.markPreferred(config.Preferred)
	}
	if err != nil {
		return Result{}, err
	}
	relatedIDs, err := copies.inspectOtherClusters(ctx, reader, config)
	if err != nil {
		return Result{}, err
	}
	built := newOutput(copies.revocations)
	defer built.close()
	if err := built.openTargets(config); err != nil {
		return Result{}, err
	}
	merged := &merger{sources: slices.Clone(copies.sources)}
	provenEndOffset, err := copyBatches(ctx, config, &copies, merged, built)
	if err != nil {
		return Result{}, cmp.Or(reader.CheckListings(ctx, copies.listings), err) // A partial listing looks like a gap.
	}
	if merged.logPosition.Index == 0 || copies.clusterID.IsZero() {
		return Result{}, errors.New("the sources hold no cluster's log; name a surviving voter's directory with --source, or the voters' --archive")
	}
	if err := copies.readRemainder(ctx, reader); err != nil {
		return Result{}, err
	}
	revocationCount, err := built.addRevocations()
	if err != nil {
		return Result{}, err
	}
	var catalog archive.Catalog
	if built.lastObject.Number > 0 {
		if catalog, err = reader.LoadCatalog(ctx, built.lastObject); err != nil {
			return Result{}, err
		}
	}
	if err := reader.CheckListings(ctx, copies.listings); err != nil {
		return Result{}, err
	}
	return Result{
		SourceClusterID: copies.clusterID.String(), EndOffset: merged.logPosition.EndOffset, EndTime: merged.logPosition.Timestamp.Time(), ProvenEndOffset: provenEndOffset,
		ArchivedEndOffset: built.lastObject.End.EndOffset, ObjectCount: built.lastObject.Number, TotalBytes: catalog.TotalBytes,
		DiscardedBranches: merged.discarded, SkippedSources: copies.skipped, LaterRevocationCount: revocationCount,
		DeniedObjects: slices.Sorted(slices.Values(copies.deniedKeys)),
	}, built.finish(copies.clusterID, selectSibling(copies.clusterID, merged.logPosition, relatedIDs), catalog)
}

// copyBatches also keeps the batches that no copy proves committed. A commit is recorded only in a
// later batch, so the last acknowledged one has no proof; and an append that a leader has put in a
// batch is answered as acknowledged or unknown, which both allow it to be stored.
func copyBatches(ctx context.Context, config Config, copies *selection, merged *merger, built *output) (provenEndOffset event.Offset, _ error) {
	var endOffset event.Offset
	for _, current := range merged.sources {
		endOffset = max(endOffset, current.last.EndOffset)
	}
	var unproven []event.LogPosition
	for ctx.Err() == nil {
		batch, holders, err := merged.peekBatch()
		for _, holder := range holders {
			err = cmp.Or(err, holder.checkMove(batch))
		}
		isAtLimit := config.EndOffset != nil && merged.logPosition.EndOffset == *config.EndOffset
		switch {
		case isAtLimit && (errors.Is(err, errFork) || errors.Is(err, errMoved) || err == nil && (batch == nil || batch.EventCount() > 0)):
			merged.discardRemainder()
			return provenEndOffset, nil
		case err != nil:
			return 0, err
		case batch == nil && copies.fillGap(ctx, merged):
			continue
		case batch == nil:
			if err = merged.findGap(); err == nil && config.EndOffset != nil {
				err = fmt.Errorf("--end-offset is %d, and the log ends at offset %d", *config.EndOffset, merged.logPosition.EndOffset)
			}
			return provenEndOffset, err
		case config.EndOffset != nil && batch.EndOffset() > *config.EndOffset:
			return 0, fmt.Errorf("--end-offset is %d, inside a batch; use %d or %d", *config.EndOffset, batch.FirstOffset(), batch.EndOffset())
		}
		merged.acceptBatch(batch, holders)
		for unproven = append(unproven, batch.LogPosition()); len(unproven) > 0 && unproven[0].Index <= merged.provenIndex; unproven = unproven[1:] {
			provenEndOffset = unproven[0].EndOffset
		}
		if err := built.addBatch(batch, holders.findIntactObject()); err != nil {
			return 0, err
		}
		config.ReportProgress(batch.EndOffset(), endOffset)
	}
	return 0, ctx.Err()
}
