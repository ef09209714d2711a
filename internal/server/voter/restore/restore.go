// Package restore builds voters' data directories from the copies of a log that survive: an archive, and the
// directories of voters and followers. It also makes backups of directories, and says whether a copy is complete.
//
// It takes the request ID index and the replicated state from the archive's checkpoint, if there is one, and replays
// every later batch, which also verifies the copies. The intact start of the archive stays there, and the directories get the rest.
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
	// SourceDirectories were the data directories of voters or followers, or are backups.
	SourceDirectories []string
	// Run only plans unless it has ClusterID, EndOffset and DataDirectories, Purpose with a Store, and AcceptsLoss with any Result.Losses.
	ClusterID event.ClusterID
	// Preferred names the copies to follow at a fork, as the error about that fork does.
	Preferred []string
	// EndOffset, unless nil, is where the restored log ends. No input proves that nothing later exists, so the operator states it.
	EndOffset *event.Offset
	// MinEndOffset is outside evidence of the log's end. Run fails below it.
	MinEndOffset event.Offset
	AcceptsLoss  bool
	Purpose      archive.Purpose
	// AttestsStopped is the operator's statement that the cluster is stopped. archive.PurposeSupersede needs it if no source allows a check.
	AttestsStopped bool
	// ProbeVoter returns the cluster ID of the member at address, or "" if none answers. Only archive.PurposeSupersede needs it.
	ProbeVoter func(ctx context.Context, address string) (clusterID string, _ error)
	// DataDirectories are empty or missing.
	DataDirectories []string
	// ReportProgress is called after each batch.
	ReportProgress func(offset, endOffset event.Offset)
}

func (c Config) isStated() bool {
	return !c.ClusterID.IsZero() && c.EndOffset != nil && len(c.DataDirectories) > 0 && (c.Purpose != "" || c.Store == nil)
}

// Run reads and verifies every directory, and the archive from its checkpoint on. It restores the cluster if config allows it.
// It writes nothing to the archive or to a source directory.
func Run(ctx context.Context, config Config) (Result, error) {
	for limits := new(originLimits); ; {
		if result, err := runAttempt(ctx, config, limits); !errors.Is(err, errOriginChanged) {
			return result, err
		}
	}
}

func runAttempt(ctx context.Context, config Config, limits *originLimits) (Result, error) {
	copies := selection{limits: limits, revocations: tokenstore.RevocationSet{}, manifests: map[event.ClusterID]archive.Manifest{}}
	defer copies.close()
	reader := archive.NewRestoreReader(config.Store, readTimeout)
	clusters, err := copies.selectSources(ctx, reader, config)
	result := Result{Clusters: clusters, Losses: []string{}}
	if err != nil || copies.clusterID.IsZero() {
		return result, err
	}
	result.SourceClusterID, result.Losses = copies.clusterID.String(), append(copies.listUnprovenLosses(), copies.origin.losses...)
	if copies.origin.base.Number > 0 {
		result.UnreadEndOffset = copies.origin.base.End.EndOffset
	}
	var built *output
	if config.isStated() && (config.AcceptsLoss || len(result.Losses) == 0) {
		if config.Purpose == archive.PurposeSupersede {
			if err := copies.checkSupersededStopped(ctx, reader, config); err != nil {
				return Result{}, err
			}
		}
		built = newOutput(copies.origin, copies.revocations)
		defer built.close()
		if err := built.openTargets(config); err != nil {
			return Result{}, err
		}
		if err := copies.copyIndex(ctx, reader, built); err != nil {
			return Result{}, err
		}
	} else if err := copies.verifyTrimmedVersions(ctx); err != nil {
		return Result{}, err
	}
	if err = copies.mergeSources(ctx, config, built, &result); err == nil {
		err = copies.readRemainingBatches(ctx)
	}
	// A partial listing looks like a gap.
	if err = cmp.Or(reader.CheckListings(ctx, copies.listings), err); err == nil {
		err = cmp.Or(copies.checkTrimmedEnd(ctx, reader, config, result.AvailableEndOffset), result.checkEnd(config))
	}
	if err != nil {
		return Result{}, err
	}
	result.Sources, result.SkippedSources = copies.summarizeSources(), copies.skipped
	if built == nil || len(result.Losses) > 0 && !config.AcceptsLoss {
		return result, nil
	}
	err = copies.finishOutput(ctx, reader, config, built, &result)
	return result, err
}

// finishOutput adds the revocations that the restored log lacks, and the batch that starts the new cluster.
func (s *selection) finishOutput(ctx context.Context, reader *archive.Reader, config Config, built *output, result *Result) (err error) {
	if built.state.LogPosition().Index == 0 {
		return fmt.Errorf("no copy has the start of the log of cluster %s; add the voters' --archive, or another --source", s.clusterID)
	}
	if err := s.readOtherObjects(ctx, reader, built.state); err != nil {
		return err
	}
	if result.LaterRevocationCount, err = built.addRevocations(); err != nil {
		return err
	}
	var catalog archive.Catalog
	if trimmedIndex := built.state.GetTrim().Last.Index; built.lastObject.Number > 0 {
		catalog, err = reader.LoadCatalog(ctx, built.lastObject)
		if err == nil {
			result.ArchivedEndOffset = catalog.GetLast().End.EndOffset
			result.ObjectCount, result.TotalBytes, err = reader.MeasureObjectsAfter(ctx, catalog, trimmedIndex)
		} else if errors.Is(err, archive.ErrDamaged) && built.lastObject.End.Index <= trimmedIndex {
			err = nil // The directories have all that the trim has kept, and the new cluster's archive begins there.
		}
		if err != nil {
			return err
		}
	}
	if err := reader.CheckListings(ctx, s.listings); err != nil {
		return err
	}
	result.DeniedObjects = slices.Sorted(slices.Values(s.deniedKeys))
	err = built.finish(ctx, s.buildLineage(config.Purpose, result), catalog)
	result.IsRestored = err == nil
	return err
}

// mergeSources sets the ends and losses of result, and passes the batches up to Config.EndOffset to built, unless that is nil.
// It reads beyond that offset too, so that the plan does not depend on it.
//
// It keeps the batches that no copy proves committed. A commit is recorded only in a later batch, so the last acknowledged one has no
// proof; and an append that a leader has put in a batch is answered as acknowledged or unknown, which both allow it to be stored.
func (s *selection) mergeSources(ctx context.Context, config Config, built *output, result *Result) error {
	base, longestEndOffset := s.origin.base.End, event.Offset(0)
	merged := &merger{sources: slices.Clone(s.sources), logPosition: base, provenIndex: base.Index, holders: branch{{name: "the checkpoint", last: base}}}
	for _, current := range s.sources {
		longestEndOffset = max(longestEndOffset, current.last.EndOffset)
	}
	var unproven []event.LogPosition
	manifest := s.manifests[s.clusterID]
	for ctx.Err() == nil {
		batch, holders, err := merged.peekBatch()
		if err == nil && batch == nil && s.fillGap(ctx, merged) {
			continue
		}
		if originError := s.checkOrigin(config, merged.logPosition, err == nil && batch == nil); originError != nil {
			return originError
		}
		isAtLimit := config.EndOffset != nil && merged.logPosition.EndOffset >= *config.EndOffset
		switch {
		case isAtLimit && errors.Is(err, errFork):
			result.Losses = append(result.Losses, fmt.Sprintf("The copies fork after offset %d, and each fork may hold acknowledged events.", merged.logPosition.EndOffset))
		case err != nil:
			return err
		case batch == nil:
			result.Losses = append(result.Losses, merged.listGapLosses()...)
			// The offsets of unproven batches may have been given to other events.
			if manifest.CommitEndOffset > max(result.ProvenEndOffset, base.EndOffset) {
				result.Losses = append(result.Losses, fmt.Sprintf("The manifest states that the committed log had reached offset %d at %s.",
					manifest.CommitEndOffset, manifest.UpdateTime.Format(time.RFC3339)))
			}
		case config.EndOffset == nil || batch.EndOffset() <= *config.EndOffset:
			result.EndOffset, result.EndTime = batch.EndOffset(), getEndTime(batch.LogPosition())
			if built != nil {
				if err := built.addBatch(batch, holders.findIntactObject()); err != nil {
					return err
				}
			}
		case !isAtLimit:
			return fmt.Errorf("--end-offset is %d, inside a batch; use %d or %d", *config.EndOffset, batch.FirstOffset(), batch.EndOffset())
		}
		if batch == nil {
			result.AvailableEndOffset, result.DiscardedBranches = merged.logPosition.EndOffset, merged.listDiscarded(result.EndOffset)
			return nil
		}
		merged.acceptBatch(batch, holders)
		// A replicated state has applied only committed batches.
		if batch.LogPosition() == s.origin.end || manifest.Commit == (archive.ManifestCommit{Index: batch.Index(), Checksum: batch.Checksum()}) {
			merged.provenIndex = max(merged.provenIndex, batch.Index())
		} else if manifest.ContradictsPosition(batch.LogPosition()) {
			result.isTailContradicted = true
		}
		for unproven = append(unproven, batch.LogPosition()); len(unproven) > 0 && unproven[0].Index <= merged.provenIndex; unproven = unproven[1:] {
			result.ProvenEndOffset, s.provenEndIndex = unproven[0].EndOffset, unproven[0].Index
		}
		config.ReportProgress(batch.EndOffset(), longestEndOffset)
	}
	return ctx.Err()
}
