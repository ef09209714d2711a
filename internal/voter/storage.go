package voter

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/raft"
	"github.com/quorlog/quorlog/internal/voterstore"
)

const (
	healthInterval     = 50 * time.Millisecond
	fullDiskRetryDelay = 100 * time.Millisecond
)

// storage owns every goroutine of the voter that waits for the disk.
type storage struct {
	store     *voterstore.Store
	consensus *consensus
	// fail stops the voter.
	fail func(error)
	// isFull is true while the disk lacks its reserve of free space.
	isFull atomic.Bool
}

func (s *storage) run(ctx context.Context) {
	defer s.store.Close()
	var group sync.WaitGroup
	defer group.Wait()
	for _, run := range []func(context.Context) error{s.applyWrites, s.reportHealth, s.repairDamage, s.scrubLog, s.consensus.pipeline.Run} {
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
	var writes []raft.DiskWrite
	for notify.Wait(ctx, c.writesQueued) {
		c.mutex.Lock()
		writes = append(writes, c.writes...)
		clear(c.writes)
		c.writes = c.writes[:0]
		c.mutex.Unlock()
		if len(writes) == 0 {
			continue
		}
		switch err := s.store.Apply(writes); {
		case errors.Is(err, syscall.ENOSPC):
			notify.Sleep(ctx, fullDiskRetryDelay)
			c.writesQueued.Notify()
		case err != nil:
			return err
		default:
			c.step(func(now clock.Instant) { c.replica.ReportSynced(now, writes[len(writes)-1].Sequence) })
			clear(writes)
			writes = writes[:0]
		}
	}
	return nil
}

func (s *storage) reportHealth(ctx context.Context) error {
	c := s.consensus
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, healthInterval) {
		hasFreeSpace, err := s.store.HasFreeSpace()
		if err != nil {
			return err
		}
		s.isFull.Store(!hasFreeSpace)
		health := raft.Health{IsStorageFull: !hasFreeSpace, IsUnfitToLead: len(s.store.ListDamage()) > 0 || !c.pipeline.IsIndexCurrent()}
		c.step(func(clock.Instant) { c.replica.SetHealth(health) })
	}
	return nil
}
