package voter

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/notify"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// repairDamage replaces the damage that start-up, reads and the scrubber find with the copies of peers or of the archive,
// or else with the stored batches if they have become readable again.
func (s *storage) repairDamage(ctx context.Context) error {
	logger := s.consensus.logger
	wasDamaged := false
	for ctx.Err() == nil {
		damage := s.store.ListDamage()
		if isDamaged := len(damage) > 0; isDamaged && !wasDamaged {
			logger.Warn("stored batches are damaged; repairing them from other members", "ranges", damage)
		} else if wasDamaged && !isDamaged {
			logger.Info("all damaged batches are repaired")
		}
		wasDamaged = len(damage) > 0
		hasProgress := false
		for _, damaged := range damage {
			if s.consensus.tieredLog.isRemovalPending(damaged.First) {
				continue
			}
			err := s.repairRange(ctx, damaged)
			if errors.Is(err, vfs.ErrWriteFailed) {
				return err
			}
			hasProgress = hasProgress || err == nil
		}
		if !hasProgress {
			notify.Sleep(ctx, repairInterval)
		}
	}
	return nil
}

func (s *storage) repairRange(ctx context.Context, damaged segment.Range) error {
	batches, err := s.consensus.log.FetchBatches(ctx, damaged.First, damaged.Last)
	if err != nil {
		batches, err = s.consensus.tieredLog.ReadArchive(ctx, feedplan.NewQuery(feedplan.AtIndex(damaged.First), feedplan.ChunkBytes))
	}
	if err != nil {
		batches, err = s.store.Log().RereadDamage(damaged, feedplan.ChunkBytes)
	}
	if err != nil {
		return err
	}
	return s.store.Repair(batches)
}

func (s *storage) scrubLog(ctx context.Context) error {
	step := background.Step{Class: background.ClassScrub, ByteCount: scrubStepBytes}
	for ctx.Err() == nil && s.consensus.scheduler.WaitForBudget(ctx, step) == nil {
		progress, err := s.store.ScrubNext(scrubStepBytes)
		if errors.Is(err, vfs.ErrWriteFailed) {
			return err
		}
		if err != nil {
			s.consensus.logger.Warn("cannot scrub the log; retrying later", "error", err)
		}
		if err != nil || progress.IsPassComplete {
			notify.Sleep(ctx, scrubPassDelay)
		}
	}
	return nil
}

func (s *storage) scrubSummaries(ctx context.Context) error {
	step := background.Step{Class: background.ClassScrub, ByteCount: dedup.StepBytes}
	for notify.Sleep(ctx, scrubPassDelay) {
		err := s.consensus.pipeline.ScrubSummaries(func() error { return s.consensus.scheduler.WaitForBudget(ctx, step) })
		if err != nil && ctx.Err() == nil {
			s.consensus.logger.Warn("a summary of the archived request ID index has failed its check", "error", err)
		}
	}
	return nil
}
