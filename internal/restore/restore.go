// Package restore builds voters' data directories from an archive alone.
//
// It replays every archived batch, which verifies the archive and derives the request ID index
// and the replicated state. The events stay in the archive. The directories belong to no cluster:
// voters that start on them form a new one, with a new cluster ID.
package restore

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/logstate"
	"github.com/quorlog/quorlog/internal/objectstore"
)

const readTimeout = 30 * time.Second

// Config holds the arguments of Run.
type Config struct {
	Store objectstore.Store
	// ClusterID selects one of several clusters in Store, and may otherwise be zero.
	ClusterID event.ClusterID
	// DataDirectories are empty or missing.
	DataDirectories []string
	// ReportProgress is called after each object.
	ReportProgress func(offset, endOffset event.Offset)
}

// Result describes what was restored.
type Result struct {
	SourceClusterID string `json:"source_cluster_id"`
	// EndOffset is the exclusive end of the archive, and EndTime the timestamp of its last batch.
	EndOffset   event.Offset `json:"end_offset"`
	EndTime     time.Time    `json:"end_time"`
	ObjectCount uint64       `json:"object_count"`
	TotalBytes  int64        `json:"total_bytes"`
}

// Run restores a cluster. It writes nothing to the archive.
func Run(ctx context.Context, config Config) (Result, error) {
	reader := archive.NewReader(config.Store, readTimeout)
	catalog, err := selectCatalog(ctx, reader, config)
	if err != nil {
		return Result{}, err
	}
	var targets []*target
	for _, directory := range config.DataDirectories {
		opened, err := openTarget(directory)
		if err != nil {
			return Result{}, err
		}
		defer opened.close()
		targets = append(targets, opened)
	}
	last, state := catalog.GetLast(), logstate.NewMachine(event.Tip{})
	applyBatches := func(batches []event.Batch) error {
		for _, batch := range batches {
			if err := state.Apply(batch); err != nil {
				return err
			}
			for _, current := range targets {
				if err := current.indexBatch(batch); err != nil {
					return err
				}
			}
		}
		config.ReportProgress(state.Tip().EndOffset, last.End.EndOffset)
		return nil
	}
	if err := reader.ScanBatches(ctx, catalog, applyBatches); err != nil {
		return Result{}, err
	}
	first := buildFirstBatch(catalog)
	if err := applyBatches([]event.Batch{first}); err != nil {
		return Result{}, err
	}
	for _, current := range targets {
		if err := current.finish(last, state, first); err != nil {
			return Result{}, err
		}
	}
	return describeCatalog(catalog), nil
}

func describeCatalog(catalog archive.Catalog) Result {
	last := catalog.GetLast()
	return Result{
		SourceClusterID: last.ClusterID.String(), EndOffset: last.End.EndOffset, EndTime: last.End.Timestamp.Time(),
		ObjectCount: last.Number, TotalBytes: catalog.TotalBytes,
	}
}

// selectCatalog never guesses among clusters: the newest may be a rehearsal of a restore.
func selectCatalog(ctx context.Context, reader *archive.Reader, config Config) (archive.Catalog, error) {
	newest, err := reader.ListNewestObjects(ctx)
	if err != nil {
		return archive.Catalog{}, err
	}
	if len(newest) == 0 {
		return archive.Catalog{}, fmt.Errorf("%s holds no archive; use the --archive of the voters", config.Store)
	}
	for _, object := range newest {
		if object.ClusterID == config.ClusterID || config.ClusterID.IsZero() && len(newest) == 1 {
			return reader.LoadCatalog(ctx, object)
		}
	}
	var choices []string
	for _, object := range newest {
		catalog, err := reader.LoadCatalog(ctx, object)
		if err != nil {
			return archive.Catalog{}, err
		}
		result := describeCatalog(catalog)
		choices = append(choices, fmt.Sprintf("\n  %s, ends at offset %d: --cluster-id %s", result.EndTime.Format(time.RFC3339), result.EndOffset, object.ClusterID))
	}
	slices.Sort(choices)
	return archive.Catalog{}, fmt.Errorf("choose one of the clusters in %s:%s", config.Store, strings.Join(choices, ""))
}

// buildFirstBatch records the archive in the restored state, which lacks at least its last
// object. It depends only on the archive, so voters that restore separately get the same log.
func buildFirstBatch(catalog archive.Catalog) event.Batch {
	last := catalog.GetLast()
	return event.BuildControlBatch(last.End, last.End.Term, last.End.Index, last.End.Timestamp, []event.ControlRecord{{
		Ticket:     event.WriteTicket{Nonce: last.IndexHash, BaseIndex: last.End.Index},
		StateWrite: event.StateWrite{Key: archive.StateKey, Value: archive.Record{Catalog: catalog}.Encode()},
	}})
}
