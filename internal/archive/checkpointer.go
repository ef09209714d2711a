package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// LocalIndex is a voter's request ID index. The methods are those of dedup.Index.
type LocalIndex interface {
	SetArchivedIndex(index dedup.ArchivedIndex, logBase event.LogPosition)
	DownloadSummary(ctx context.Context, store dedup.ObjectReader) (isDownloaded bool, _ error)
	TakeArchivedDamage() *dedup.ArchivedDamageError
}

// CheckpointerConfig holds the arguments of NewCheckpointer.
type CheckpointerConfig struct {
	Index LocalIndex
	// EncodeState is logstate.Replica.EncodeSnapshot.
	EncodeState func() ([]byte, event.LogPosition)
	// VersionSource is logstate.Replica.GetVersionDirectory.
	VersionSource keyversion.Source
	// GetGracePeriod returns how long the objects of a replaced checkpoint stay.
	GetGracePeriod func() time.Duration
}

// Checkpointer is one voter's part in the archive's checkpoints. Every voter passes them to its request ID index.
// The one that uploaded the last object writes them, and the leader deletes the replaced ones.
type Checkpointer struct {
	CheckpointerConfig
	archiver *Archiver
	reader   *Reader
	store    indexStore
	// loaded is the last checkpoint that was read.
	loaded                                         atomic.Pointer[Checkpoint]
	writeFailure, downloadFailure, deletionFailure failureTracker

	// These belong to runWrites. suspect, unless nil, is damage of the recorded index that has yet to be confirmed.
	// replacement, unless nil, is this voter's state, which stands in for a checkpoint's once the archive has reached it.
	suspect     *dedup.ArchivedDamageError
	replacement *logstate.Machine
	scrubTime   time.Time
	// suspectVersions, unless zero, is a run whose damage would make the recorded state lost. scrubCount selects the next to read.
	suspectVersions keyversion.Run
	scrubCount      int
}

// NewCheckpointer returns a Checkpointer.
func (a *Archiver) NewCheckpointer(config CheckpointerConfig) *Checkpointer {
	reader := NewReader(a.config.Store, stallTimeout)
	return &Checkpointer{
		CheckpointerConfig: config, archiver: a, reader: reader, store: indexStore{reader: reader.rangeReader, scheduler: a.config.Scheduler},
	}
}

// Run works until ctx ends. Its failures are retried, and GetWarning has them.
func (c *Checkpointer) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { c.runWrites(ctx) })
	group.Go(func() { c.runDeletions(ctx) })
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, checkpointPollInterval) {
		if err := c.updateLocalIndex(ctx); ctx.Err() == nil {
			c.downloadFailure.recordResult(c.archiver.config.Logger, err)
		}
	}
}

// GetWarning returns a persistent failure, or nil. It never blocks.
func (c *Checkpointer) GetWarning() error {
	if err := cmp.Or(c.downloadFailure.getError(), c.writeFailure.getError()); err != nil {
		return fmt.Errorf("cannot update the archive's checkpoint, or copy its summaries of request IDs: %w. Meanwhile this voter's request ID index grows", err)
	}
	if err := c.deletionFailure.getError(); errors.As(err, new(*historyConflict)) {
		return fmt.Errorf("the archive keeps its replaced checkpoints: %w", err)
	} else if err != nil {
		return fmt.Errorf("cannot delete the archive's replaced checkpoints: %w. Allow s3:DeleteObject below CLUSTER_ID/index/, or the archive keeps them", err)
	}
	return nil
}

// updateLocalIndex downloads summaries until the index has all. It looks for a newer checkpoint after each.
func (c *Checkpointer) updateLocalIndex(ctx context.Context) error {
	for isDownloaded := true; isDownloaded; {
		checkpoint, loadError := c.loadCheckpoint(ctx, c.archiver.getCheckpointRecord())
		if loadError == nil && checkpoint.key != "" {
			c.Index.SetArchivedIndex(checkpoint.Index, c.archiver.voter.GetBase())
		}
		var err error
		if isDownloaded, err = c.Index.DownloadSummary(ctx, c.store); err != nil || !isDownloaded {
			return cmp.Or(loadError, err)
		}
	}
	return nil
}

// loadCheckpoint returns the zero Checkpoint if record names none.
func (c *Checkpointer) loadCheckpoint(ctx context.Context, record checkpointRecord) (checkpoint Checkpoint, err error) {
	if loaded := c.loaded.Load(); loaded != nil && loaded.key == record.Key {
		return *loaded, nil
	}
	if record.Key != "" {
		if checkpoint, err = c.reader.ReadCheckpoint(ctx, record.Key); err == nil {
			c.loaded.Store(&checkpoint)
		}
	}
	return checkpoint, err
}

// runWrites needs no lock or lease. Voters that write at the same time use different keys, and
// the condition on the record's version admits one of them.
func (c *Checkpointer) runWrites(ctx context.Context) {
	for delay := checkpointPollInterval; notify.Sleep(ctx, delay); {
		err := c.writeDueCheckpoints(ctx)
		if delay = checkpointBackoff.GetDelay(delay); err == nil {
			delay = checkpointPollInterval
		}
		if ctx.Err() == nil {
			c.writeFailure.recordResult(c.archiver.config.Logger, err)
		}
	}
}

func (c *Checkpointer) writeDueCheckpoints(ctx context.Context) error {
	for ctx.Err() == nil {
		record := c.archiver.getCheckpointRecord()
		current, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			for c.archiver.getCheckpointRecord().version == record.version && notify.Sleep(current, pollInterval) {
				continue
			}
		}()
		next, isDue, err := c.buildCheckpoint(current, record)
		if err == nil && isDue {
			err = c.recordCheckpoint(current, record, next)
		}
		isReplaced := current.Err() != nil
		if cancel(); !isReplaced {
			if damage, isDamage := errors.AsType[*dedup.ArchivedDamageError](err); isDamage {
				c.suspect = damage
			}
			if run, isDamaged := FindVersionDamage(err); isDamaged {
				c.suspectVersions, c.scrubTime = run, time.Time{}
			}
			return err
		}
	}
	return nil
}

// recordCheckpoint returns once ctx has ended, which it does when some voter has replaced record.
func (c *Checkpointer) recordCheckpoint(ctx context.Context, record checkpointRecord, next CheckpointReference) error {
	// A directory that was unmounted meanwhile has taken the objects on the local disk.
	if err := c.archiver.newWriter(c.archiver.voter.GetClusterID()).checkPredecessor(ctx, c.archiver.getRecord().Catalog); err != nil {
		return err
	}
	write := service.StateWrite{Key: CheckpointKey, Value: next.BuildWrite().Value, Condition: event.StateCondition{Key: CheckpointKey, Version: record.version}}
	for {
		_, err := c.archiver.voter.WriteState(ctx, write)
		if err == nil || errors.Is(err, problem.VersionConflict) {
			<-ctx.Done()
			return nil
		}
		if !notify.Sleep(ctx, uploadRetryDelay) {
			return err
		}
	}
}

// confirmDamage reports whether read, which has found damage, keeps finding it for minDamageDuration in a store that
// has the cluster's newest object. A replacement can read the whole log, so a brief fault must not start one.
func (c *Checkpointer) confirmDamage(ctx context.Context, read func() (isDamaged bool)) bool {
	writer := c.archiver.newWriter(c.archiver.voter.GetClusterID())
	for deadline := time.Now().Add(minDamageDuration); read() && writer.checkStoreIdentity(ctx, c.archiver.getRecord().Catalog) == nil; {
		if time.Now().After(deadline) {
			return true
		}
		notify.Sleep(ctx, uploadRetryDelay)
	}
	return false
}
