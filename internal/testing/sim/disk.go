package sim

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const dataDirectory = "/data"

// disk is a voter's file systems, with the simulator's own record of what they hold.
type disk struct {
	data, runtime *vfs.Memory
	bootCount     int
	// images are earlier copies of data, for rollbacks.
	images []*vfs.Memory
	// setAside is the voter's own directory while data is a forked or foreign one that has not recovered.
	setAside *vfs.Memory
	// isDiverged is true if data has committed batches that the cluster did not.
	isDiverged       bool
	previousLocation *location
	// hasHadRival is true once another machine has had this voter's name.
	hasHadRival bool
	// hasBeenReplaced is true once data has been wiped, rolled back or exchanged.
	hasBeenReplaced bool
	isStalled       bool
	// isRepairStalled keeps damage unrepaired, and so the voter unfit to lead.
	isRepairStalled bool
	// isCatchUpStalled keeps a lagging voter from copying batches or a checkpoint.
	isCatchUpStalled bool

	store     *voterstore.Store
	queued    []raft.DiskWrite
	isWriting bool

	// state and checksums are what the running or last process knew to be durable.
	state     raft.HardState
	checksums []event.Checksum
	// hasMarker is true while a restart would be verified at once.
	hasMarker bool
	// isLost is true from a wipe, rollback or corruption until the voter is durably verified.
	isLost bool
	// idleLogPosition ended the log during the last idleStepCount steps of background work.
	idleLogPosition event.LogPosition
	idleStepCount   int
	// isOnlyReplaced is true while isLost means only that a machine with a known loss has fenced under this name.
	isOnlyReplaced bool
	// hasDamagedTail is true while the only fault of the disk is a flipped bit in its last batch.
	hasDamagedTail bool
	// pendingScrubCount is the number of clean scrub passes until corruption counts as repaired.
	pendingScrubCount int
}

func (v *voter) getStoreConfig() voterstore.Config {
	c, d := v.cluster, &v.disk
	return voterstore.Config{
		FS: d.data, RuntimeFS: d.runtime, DataDirectory: dataDirectory, RuntimeDirectory: "/run",
		BootID: fmt.Sprint(d.bootCount), Name: v.name, VoterNames: c.listVoterNames(), SegmentBytes: c.segmentBytes,
	}
}

func (v *voter) openStore() raft.DiskImage {
	c, d := v.cluster, &v.disk
	store, image, err := voterstore.Open(v.getStoreConfig())
	c.checker.requireSuccess(err)
	c.tracef("%s has term %d, commit index %d, %d more batches, freshness %d", v.name, image.State.Term, image.Committed.Index, len(image.Tail), image.Freshness)
	d.isDiverged = d.setAside != nil && !c.checker.isCommitted(image.Committed)
	c.checker.observeRestart(v, image)
	d.store, d.queued, d.isWriting, d.state, d.checksums = store, nil, false, image.State, nil
	if d.isDiverged {
		d.checksums = make([]event.Checksum, image.Committed.Index)
	} else {
		d.recordBatches(c.checker.log[:image.Committed.Index])
	}
	d.recordBatches(image.Tail)
	return image
}

func (d *disk) recordBatches(batches []event.Batch) {
	for _, batch := range batches {
		d.checksums = append(d.checksums[:batch.Index()-1], batch.Checksum())
	}
}

func (d *disk) containsBatch(batch event.Batch) bool {
	return int(batch.Index()) <= len(d.checksums) && d.checksums[batch.Index()-1] == batch.Checksum()
}

func (v *voter) queueWrites(writes []raft.DiskWrite) {
	d := &v.disk
	if d.queued = append(d.queued, writes...); len(d.queued) > 0 && !d.isWriting {
		d.isWriting = true
		count := len(d.queued)
		v.schedule(v.cluster.drawDuration(0, v.cluster.maxDiskDelay), func() { v.applyWrites(count) })
	}
}

// applyWrites performs the first count queued writes as one group commit.
func (v *voter) applyWrites(count int) {
	const retryDelay = 10 * time.Millisecond
	c, d := v.cluster, &v.disk
	writes := d.queued[:count]
	var err error
	if !d.isStalled {
		err = d.store.Apply(writes)
	}
	if d.isStalled || errors.Is(err, syscall.ENOSPC) {
		d.hasMarker = d.hasMarker && writes[count-1].IsVerified
		v.schedule(retryDelay, func() { v.applyWrites(count) })
		return
	}
	c.checker.requireSuccess(err)
	for _, write := range writes {
		if write.State != nil {
			c.checker.checkIncarnation(v, write.State)
			d.state = *write.State
		}
		d.recordBatches(write.Batches)
		d.hasMarker, d.isLost = write.IsVerified, d.isLost && (!write.IsVerified || !v.hasHighestIncarnation() || v.isUnassigned())
		if !d.isLost {
			d.setAside, d.isOnlyReplaced = nil, false
		}
	}
	c.checker.checkDurability()
	d.queued, d.isWriting = d.queued[count:], false
	v.applyReplicaInput(func(now clock.Instant) { v.replica.ReportSynced(now, writes[count-1].Sequence) })
}

// hasHighestIncarnation is false for a voter that another machine may have fenced without its knowledge.
func (v *voter) hasHighestIncarnation() bool {
	fenced, own := v.cluster.checker.fenced[v.id], v.disk.state.Vector[v.id]
	return fenced.Number < own.Number || fenced.Number == own.Number && fenced.Nonce <= own.Nonce
}

// isUnassigned is true if a committed assignment has a higher generation than this directory.
func (v *voter) isUnassigned() bool {
	return v.disk.state.Vector[v.id].GetGeneration() < v.cluster.checker.assignments.generations[v.id]
}
