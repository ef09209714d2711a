package sim

import (
	"errors"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

const (
	backgroundInterval = 20 * time.Millisecond
	fetchChunkBytes    = 4 << 10
)

// runBackgroundWork does one step of what a voter's goroutines do beside the protocol loop.
func (v *voter) runBackgroundWork() {
	c, d := v.cluster, &v.disk
	hasDivergedPeer := c.countVoters(func(peer *voter) bool { return peer.isRunning && areDiverged(v, peer) }) > 0
	if d.isDiverged {
		v.replica.SetHealth(raft.Health{HasDivergedPeer: hasDivergedPeer})
		return
	}
	v.recordIdleLog()
	v.checkExitDetection()
	v.updateIndex()
	v.updateState()
	v.runAssignmentWork()
	v.intake.runStep()
	isCatchingUp := v.summary.CatchUp != raft.CatchUpNone && !d.isCatchUpStalled
	if isCatchingUp {
		v.fetchBatches(v.summary.Commit.Index+1, func(batches []event.Batch) {
			v.applyReplicaInput(func(now clock.Instant) { v.replica.InstallCommitted(now, batches) })
		})
	}
	v.runArchiveWork(isCatchingUp)
	if d.pendingScrubCount > 0 {
		progress, err := d.store.ScrubNext(16 * fetchChunkBytes)
		if err == nil && progress.IsPassComplete && d.hasMarker && v.isVerified() && len(d.store.ListDamage()) == 0 {
			d.pendingScrubCount--
		}
	}
	damage := d.store.ListDamage()
	for _, damaged := range damage {
		if d.isRepairStalled {
			break
		}
		v.fetchBatches(damaged.First, func(batches []event.Batch) {
			if err := d.store.Repair(batches); !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, event.ErrCorruptBatch) {
				c.checker.requireSuccess(err)
			}
		})
	}
	hasFreeSpace, err := d.store.HasFreeSpace()
	c.checker.requireSuccess(err)
	v.replica.SetHealth(raft.Health{IsIneligible: len(damage) > 0, IsStorageFull: !hasFreeSpace, HasDivergedPeer: hasDivergedPeer, FeatureLevel: v.getFeatureLevel()})
}

// fetchBatches asks a random other voter for committed batches.
func (v *voter) fetchBatches(from event.Index, receive func([]event.Batch)) {
	source := drawElement(v.cluster.random, v.cluster.voters...)
	if source == v {
		return
	}
	v.cluster.network.sendRequest(v.host, source.host, func() (int, func()) {
		batches := source.readCommitted(from)
		return feedplan.CountBytes(batches), func() {
			if len(batches) > 0 {
				receive(batches)
			}
		}
	})
}

// readCommitted returns batches from memory or the disk, or nil if the voter cannot supply them.
func (v *voter) readCommitted(from event.Index) []event.Batch {
	if v.disk.isDiverged {
		return nil // Package feed tests that the receiver rejects them.
	}
	batches := v.view.ReadMemory(feedplan.NewQuery(feedplan.AtIndex(from), fetchChunkBytes))
	if batches == nil && from <= v.disk.store.Log().Base().Index {
		batches = v.cluster.readArchive(from)
	} else if batches == nil && from <= v.summary.StoredIndex {
		batches, _ = v.disk.store.Log().Read(from, v.summary.StoredIndex, fetchChunkBytes) // The store lists the damage.
	}
	v.cluster.checker.observeServedBatches(v.name, batches)
	return batches
}
