package follower

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/feed"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// cacheStore is a follower's feed.Store. It copies from the feed's memory on its own goroutine,
// so the tail never waits for the disk.
type cacheStore struct {
	// Cache is nil until the cluster ID is known. The feed reads it only after SetStoredIndex.
	*segment.Cache
	fileSystem vfs.FS
	directory  string
	maxBytes   int64
	budget     writeBudget
	logger     *slog.Logger
}

// maintainCache opens the cache once the log has a log position, and fills it until ctx ends.
func (s *cacheStore) maintainCache(ctx context.Context, log *feed.Log, identity *transport.Identity) (err error) {
	defer func() {
		if ctx.Err() != nil {
			err = nil
		}
	}()
	// The first log position comes from the leader, whose cluster ID the member has adopted by then.
	if err := log.WaitForIndex(ctx, 1); err != nil {
		return err
	}
	if err := s.openVerifiedCache(ctx, log, identity.ClusterID()); err != nil {
		return err
	}
	defer s.Close()
	return s.copyBatches(ctx, log)
}

// openVerifiedCache discards a cache from another cluster, or from a copy of this one.
func (s *cacheStore) openVerifiedCache(ctx context.Context, log *feed.Log, clusterID event.ClusterID) error {
	err := s.openCache(ctx, clusterID)
	if err == nil {
		err = checkCacheLogPosition(ctx, log, s.LogPosition())
	}
	isForeign := errors.Is(err, segment.ErrForeignCache) || errors.Is(err, feedplan.ErrHistoryMismatch) || errors.Is(err, problem.Trimmed)
	if ctx.Err() != nil || !isForeign {
		return err
	}
	s.logger.Warn("discarding a cache that is not part of the cluster's log", "directory", s.directory, "error", err)
	if err := segment.RemoveCache(s.fileSystem, s.directory); err != nil {
		return fmt.Errorf("discard the cache in %s: %w", s.directory, err)
	}
	return s.openCache(ctx, clusterID)
}

// openCache waits for free space if it needs any. The follower serves without a cache meanwhile.
func (s *cacheStore) openCache(ctx context.Context, clusterID event.ClusterID) (err error) {
	for attempt := 0; ; attempt++ {
		if s.Cache, err = segment.OpenCache(s.fileSystem, s.directory, clusterID, s.maxBytes); !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		if attempt == 0 {
			s.logger.Warn("the disk is full, so nothing is cached; other members serve the older events", "error", err)
		}
		if !notify.Sleep(ctx, skipDuration) {
			return ctx.Err()
		}
	}
}

// checkCacheLogPosition verifies that the cache ends with a batch of the committed log.
func checkCacheLogPosition(ctx context.Context, log *feed.Log, cacheLogPosition event.LogPosition) error {
	if cacheLogPosition.Index == 0 {
		return nil
	}
	if logPosition := log.LogPosition(); cacheLogPosition.Index > logPosition.Index {
		return fmt.Errorf("%w: the cache has batch %d, but the log ends at %d", feedplan.ErrHistoryMismatch, cacheLogPosition.Index, logPosition.Index)
	}
	batches, err := log.ReadBatches(ctx, cacheLogPosition.Index, 1)
	if err != nil {
		return err
	}
	return feedplan.CheckLogPositions(batches[0].LogPosition(), cacheLogPosition)
}

func (s *cacheStore) copyBatches(ctx context.Context, log *feed.Log) error {
	var skipEndTime, warningTime time.Time
	var removedIndex event.Index
	for next := s.LogPosition().Index + 1; ctx.Err() == nil; {
		log.SetStoredIndex(s.LogPosition().Index)
		if start := log.GetStart(); start.Index > removedIndex && s.RemovePrefix(start) == nil {
			removedIndex = start.Index
		}
		readCtx, cancel := context.WithTimeout(ctx, idleInterval)
		batches, err := log.ReadRecentBatches(readCtx, next, maxWriteBytes)
		if cancel(); errors.Is(err, context.DeadlineExceeded) {
			continue
		} else if err != nil {
			return err
		}
		next = feedplan.GetLastLogPosition(batches).Index + 1
		if !time.Now().Before(skipEndTime) {
			err = s.writeBatches(batches)
			if !s.budget.spendBytes(time.Now(), feedplan.CountBytes(batches)) {
				// A random length staggers the followers, which all receive the same bytes.
				skipEndTime = time.Now().Add(rand.N(skipDuration))
			}
		}
		if err != nil {
			skipEndTime = time.Now().Add(skipDuration)
			if time.Since(warningTime) >= warningInterval {
				warningTime = time.Now()
				s.logger.Warn("the cache skips batches; other members serve them", "error", err)
			}
		}
		if feedplan.CountBytes(batches) < maxWriteBytes/2 {
			time.Sleep(writeInterval)
		}
	}
	return ctx.Err()
}

// writeBatches also returns an error for disk pressure.
func (s *cacheStore) writeBatches(batches []event.Batch) error {
	startTime := time.Now()
	freeBytes, err := s.fileSystem.GetFreeBytes(s.directory)
	if err != nil {
		return err
	}
	if freeBytes < minFreeBytes {
		return fmt.Errorf("%s has %d free bytes, and caching needs %d", s.directory, freeBytes, minFreeBytes)
	}
	if err := s.Append(batches); err != nil {
		return err
	}
	if duration := time.Since(startTime); duration >= slowWriteDuration {
		return fmt.Errorf("a write to %s took %s", s.directory, duration)
	}
	return nil
}
