package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// storage owns every goroutine of the voter that waits for the disk.
type storage struct {
	store     *voterstore.Store
	consensus *consensus
	// fail stops the voter.
	fail func(error)
	// isFull is true while the disk lacks its reserve of free space.
	isFull atomic.Bool
	// isBlocked is true while a write of the log waits for free space.
	isBlocked    atomic.Bool
	syncDuration prometheus.Observer
}

func (s *storage) run(ctx context.Context) {
	defer s.store.Close()
	defer s.recordSyncedIndex()
	var group sync.WaitGroup
	defer group.Wait()
	for _, run := range []func(context.Context) error{
		s.applyWrites, s.reportHealth, s.repairDamage, s.scrubLog, s.scrubSummaries, s.maintainMarker, s.recordIdleLog, s.copyCheckpoints, s.freeFullDisk,
		s.removeTrimmedSegments, s.flushRebuiltIndex, s.runCheckpointer, s.consensus.pipeline.Run, s.consensus.state.Run, s.consensus.trimQueues,
	} {
		group.Go(func() {
			if err := run(ctx); err != nil {
				s.fail(fmt.Errorf("cannot use the data directory: %w; correct the cause and restart the voter, which then recovers from its peers", err))
			}
		})
	}
}

// applyWrites is the group commit: each Apply takes what was queued during the previous one.
func (s *storage) applyWrites(ctx context.Context) error {
	c := s.consensus
	var group []raft.DiskWrite
	for limitBytes := minGroupLimitBytes; notify.Wait(ctx, c.writesQueued); {
		var hasBacklog bool
		if group, hasBacklog = c.takeWrites(group[:0], limitBytes); len(group) == 0 {
			continue
		}
		if limitBytes = min(2*limitBytes, maxGroupLimitBytes); !hasBacklog {
			limitBytes = minGroupLimitBytes
		}
		startTime := time.Now()
		err := s.store.Apply(group)
		s.syncDuration.Observe(time.Since(startTime).Seconds())
		for ; errors.Is(err, syscall.ENOSPC); err = s.store.Apply(group) {
			if s.isBlocked.Store(true); !notify.Sleep(ctx, fullDiskRetryDelay) {
				return nil
			}
		}
		s.isBlocked.Store(false)
		if err != nil {
			return err
		}
		c.applyInput(func(now clock.Instant) { c.replica.ReportSynced(now, group[len(group)-1].Sequence) })
		clear(group)
	}
	return nil
}

// takeWrites moves the oldest queued writes to group, until they reach limitBytes.
func (c *consensus) takeWrites(group []raft.DiskWrite, limitBytes int) (taken []raft.DiskWrite, hasBacklog bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for byteCount := 0; len(group) < len(c.writes) && byteCount < limitBytes; {
		next := c.writes[len(group)]
		group, byteCount = append(group, next), byteCount+feedplan.CountBytes(next.Batches)
	}
	if c.writes = slices.Delete(c.writes, 0, len(group)); len(c.writes) > 0 {
		c.writesQueued.Notify()
	}
	return group, len(c.writes) > 0
}

func (s *storage) reportHealth(ctx context.Context) error {
	c := s.consensus
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, healthInterval) {
		hasFreeSpace, err := s.store.HasFreeSpace()
		if err != nil {
			return err
		}
		s.isFull.Store(!hasFreeSpace)
		health := c.features.getHealth()
		health.IsStorageFull, health.IsReserveLow = !hasFreeSpace, !hasFreeSpace && s.store.IsReserveLow()
		health.IsIneligible = health.IsIneligible || len(s.store.ListDamage()) > 0 || !c.pipeline.IsIndexCurrent()
		isImpaired := s.isImpaired() || c.mesh.host.Drain.IsAnnounced()
		c.applyInput(func(clock.Instant) {
			// An impaired leader transfers, and no impaired voter succeeds it. Without a leader such a voter
			// still campaigns, because it may have the longest log, and part of the service is better than none.
			health.IsIneligible = health.IsIneligible || isImpaired && c.node.Summary.Leader != raft.NoVoter
			health.HasDivergedPeer = c.mesh.hasDivergedPeerLocked()
			c.replica.SetHealth(health)
			if c.isRecoveringLocked() {
				c.pipeline.ReportCatchUp()
			}
		})
	}
	return nil
}

// isImpaired reports whether this voter, as the leader, would delay or fail requests that an intact voter serves,
// because its replicated state is behind or damaged, its index needs the archive, or a segment cannot be opened.
func (s *storage) isImpaired() bool {
	c, log := s.consensus, s.store.Log()
	return c.state.IsBehind() || c.state.IsDamaged() || log.Base().Index >= c.pipeline.GetFirstUnindexedBatch() || c.pipeline.LacksSummaries() || len(log.ListOpenFailures()) > 0
}
