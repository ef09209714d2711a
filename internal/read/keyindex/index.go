// Package keyindex finds the offsets of a key's events without a scan of the log.
//
// Each follower keeps an Index: sorted runs of key hashes and offsets, for fixed ranges of the log. A
// run is a function of the log alone, so followers copy runs from each other and share them through
// the archive, which ArchiveServer provides on voters. Other members ask a follower through a Client.
// See docs/key-lookup.md.
package keyindex

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/feed"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// DirectoryName is the subdirectory of a follower's data directory that holds its Index.
const DirectoryName = "key-index"

// Config holds the arguments of New.
type Config struct {
	Log       *feed.Log
	FS        vfs.FS
	Directory string
	// MaxBytes bounds the files in Directory. Zero selects DefaultMaxBytes.
	MaxBytes  int64
	Scheduler *background.Scheduler
	Logger    *slog.Logger
}

// Index is a follower's key index. It implements service.KeyIndex and is safe for concurrent use.
type Index struct {
	layout
	log       *feed.Log
	store     *store
	peers     *Client
	scheduler *background.Scheduler
	logger    *slog.Logger

	localSearchSlots, archiveSearchSlots *semaphore.Weighted
	// requiredMergeRate, in bytes a second, lets all levels keep up with the log.
	requiredMergeRate atomic.Int64
	// scannedEventCount counts the old events that were read because no member had their run.
	scannedEventCount atomic.Uint64
	// damagedArchiveRuns has a runID as its key until this follower has uploaded that run again.
	damagedArchiveRuns sync.Map

	// mutex guards the fields below.
	mutex  sync.Mutex
	tables []*table
	// warnings has the current failure of each maintenance task.
	warnings map[string]string
}

// New returns an Index that covers nothing until Run has started.
func New(config Config) *Index { return newIndex(config, getDefaultLayout()) }

func newIndex(config Config, runLayout layout) *Index {
	return &Index{
		layout: runLayout, log: config.Log, peers: newClient(config.Log, runLayout), scheduler: config.Scheduler, logger: config.Logger,
		store: &store{
			layout: runLayout, fileSystem: config.FS, directory: config.Directory, maxBytes: cmp.Or(config.MaxBytes, DefaultMaxBytes), logger: config.Logger,
		},
		localSearchSlots: semaphore.NewWeighted(maxLocalSearches), archiveSearchSlots: semaphore.NewWeighted(maxArchiveSearches),
		warnings: map[string]string{},
	}
}

// Run builds the index until ctx ends. A failure becomes a warning of GetStatus, and is retried.
func (x *Index) Run(ctx context.Context) {
	// The first log position comes from the leader, so a run beyond it is from another history.
	if x.log.WaitForIndex(ctx, 1) != nil {
		return
	}
	for x.recordResult(ctx, "open its directory", x.store.loadRuns()) != nil {
		if !notify.Sleep(ctx, pollInterval) {
			return
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	live := newTable(x.findRange(0, x.log.LogPosition().EndOffset))
	x.addTable(live)
	tasks.Go(func() { x.followLog(ctx, live) })
	tasks.Go(func() {
		provenNames := x.readVerifiedRuns(ctx)
		tasks.Go(func() { x.maintainVerifiedRuns(ctx, provenNames) })
		x.repeatTask(ctx, "cover older events", (&backfill{Index: x, provenNames: provenNames, retryTimes: map[offsetRange]time.Time{}}).fillGaps)
	})
	tasks.Go(func() {
		x.repeatTask(ctx, "write to the archive", (&uploader{Index: x, missingTimes: map[runID]time.Time{}}).uploadRuns)
	})
	for level := 1; level < len(x.levelBits); level++ {
		tasks.Go(func() {
			x.repeatTask(ctx, fmt.Sprint("merge level ", level), func(ctx context.Context) error { return x.mergeLevel(ctx, level) })
		})
	}
}

// repeatTask calls runPass after each change of the runs, and at least every pollInterval.
func (x *Index) repeatTask(ctx context.Context, task string, runPass func(context.Context) error) {
	for ctx.Err() == nil {
		changed := x.store.changed.Subscribe()
		if x.recordResult(ctx, task, runPass(ctx)) != nil {
			changed = nil
		}
		notify.WaitWithTimeout(ctx, changed, pollInterval)
	}
}

// recordResult sets or clears the warning of task, and returns err.
func (x *Index) recordResult(ctx context.Context, task string, err error) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if err == nil || ctx.Err() != nil {
		delete(x.warnings, task)
		return err
	}
	if x.warnings[task] == "" {
		x.logger.Warn("a task of the key index has failed, and is retried", "task", task, "error", err)
	}
	x.warnings[task] = fmt.Sprintf("the key index cannot %s, so lookups by key may be slow: %.500v", task, err)
	return err
}

// FindCandidates implements service.KeyIndex. It asks other followers for a range that this one lacks.
func (x *Index) FindCandidates(ctx context.Context, key []byte, from event.Offset, limit int) (service.Candidates, error) {
	return findCandidates(x.log.LogPosition(), key, from, limit, func(request lookupRequest) result {
		found := x.searchParts(ctx, request.query)
		// The other followers are no further with the newest events.
		if tables := x.listTables(); found.end > from || len(tables) > 0 && from >= tables[len(tables)-1].first {
			return found
		}
		return x.peers.askFollowers(ctx, request)
	}), nil
}

// GetStatus describes the index, and lists the conditions that need an operator. It does no I/O.
func (x *Index) GetStatus() (*service.KeyIndexStatus, []string) {
	status := &service.KeyIndexStatus{DiskBytes: x.store.countLocalBytes(), ScannedEventCount: x.scannedEventCount.Load()}
	startOffset := x.log.GetStart().EndOffset
	for _, listed := range x.listVerifiedParts() {
		status.MissingEventCount += uint64(max(listed.first, startOffset) - max(status.EndOffset, startOffset))
		if listed.table != nil {
			status.EndOffset = listed.table.getIndexedEnd()
			continue
		}
		status.EndOffset = listed.getEnd()
		if status.RunCount++; listed.run.isArchived {
			status.ArchivedRunCount++
		}
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return status, slices.Sorted(maps.Values(x.warnings))
}
