package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// location is a host that a voter's volume has left. It keeps its address and its freshness marker.
type location struct {
	address   string
	runtime   *vfs.Memory
	bootCount int
}

// moveVolume attaches this voter's intact disk to a new host, or to the previous one if isReturning.
func (v *voter) moveVolume(isReturning bool) {
	c, d := v.cluster, &v.disk
	v.kill()
	next := location{address: fmt.Sprint("moved-", c.random.Uint32()), runtime: vfs.NewMemory(), bootCount: c.random.IntN(1 << 30)}
	if isReturning && d.previousLocation != nil {
		next = *d.previousLocation
	}
	c.tracef("the volume of %s moves from %s to %s", v.name, v.address, next.address)
	d.previousLocation = &location{address: v.address, runtime: d.runtime, bootCount: d.bootCount}
	v.address, d.runtime, d.bootCount, d.hasMarker = next.address, next.runtime, next.bootCount, false
}

// All clones have one of these epochs, which match, so that their directories are witnesses of each other.
const (
	attestedCloneEpoch raft.Epoch = 2
	cloneEpoch         raft.Epoch = 3
)

// rewriteDirectory returns a block-level clone of data after the write that modify returns.
func (v *voter) rewriteDirectory(data *vfs.Memory, modify func(raft.DiskImage) raft.DiskWrite) *vfs.Memory {
	c, config, clone := v.cluster, v.getStoreConfig(), data.Clone()
	config.FS, config.RuntimeFS = clone, vfs.NewMemory()
	clone.SetCapacity(-1)
	store, image, err := voterstore.Open(config)
	c.checker.requireSuccess(err)
	write := modify(image)
	write.Sequence = 1
	c.checker.requireSuccess(errors.Join(store.Apply([]raft.DiskWrite{write}), store.Close()))
	return clone
}

// buildFileCopy returns a file-level copy of data, as it is after the check of the directory ID.
func (v *voter) buildFileCopy(data *vfs.Memory) *vfs.Memory {
	copied := v.rewriteDirectory(data, func(image raft.DiskImage) raft.DiskWrite {
		image.State.DisownSlot(v.id)
		return raft.DiskWrite{State: &image.State}
	})
	v.cluster.drawDirectoryID(copied)
	return copied
}

// buildForkedDirectory returns a clone of data after it ran in a clone of the cluster, where every voter but absentVoters took a new
// incarnation and a leader wrote batchCount batches. With one batch, the directory knows of no further commit. With none, it has only
// reported to the others' fences, and has no epoch of its own. An empty data gives the directory of another cluster.
func (v *voter) buildForkedDirectory(data *vfs.Memory, batchCount int, absentVoters ...*voter) *vfs.Memory {
	c := v.cluster
	return v.rewriteDirectory(data, func(image raft.DiskImage) raft.DiskWrite {
		state, last := image.State, image.Committed
		if len(image.Tail) > 0 {
			last = image.Tail[len(image.Tail)-1].LogPosition()
		}
		if !state.IsEstablished {
			state.ClusterID = event.NewClusterID([16]byte(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.random.Uint64()), 0)), event.LogPosition{})
		}
		increment := uint64(1)
		if state.IsEstablished = true; batchCount > 0 {
			state.HasLostData, state.IsSuperseded, increment = false, false, max(1, c.cloneNumberIncrement)
			state.Term += drawElement[event.Term](c.random, 1, 5)
			switch {
			case image.State.IsEstablished && state.Epochs.Current == 0:
				// A clone below feature level 4 starts no epoch. Each generation that it took would be another lost disk.
				increment, c.hasCloneWithoutEpoch = 1, true
			case len(absentVoters) > 0:
				state.Epochs.Current = attestedCloneEpoch
			default:
				state.Epochs.Current = cloneEpoch
			}
		}
		for id, cloned := range c.voters {
			if slices.Contains(absentVoters, cloned) {
				continue
			}
			stored := &state.Vector[id]
			*stored = raft.Incarnation{Number: stored.Number + increment, Nonce: raft.Nonce(c.random.Uint64() | 1), Address: cmp.Or(stored.Address, cloned.address)}
		}
		write := raft.DiskWrite{State: &state}
		for commitIndex := image.Committed.Index; len(write.Batches) < batchCount; commitIndex = last.Index {
			batch := event.BuildBatch(last, state.Term, commitIndex, last.Timestamp+1, nil)
			write.Batches, last = append(write.Batches, batch), batch.LogPosition()
		}
		return write
	})
}

// misplaceDirectory sets this voter's directory aside, and gives it another.
func (v *voter) misplaceDirectory(other *vfs.Memory) {
	v.kill()
	v.cluster.tracef("%s gets a forked or foreign directory", v.name)
	original := v.disk.data
	v.replaceDisk(other)
	v.disk.setAside = original
}

// restoreOwnDirectory undoes misplaceDirectory, unless the voter has recovered on the other directory.
func (v *voter) restoreOwnDirectory() {
	if original := v.disk.setAside; original != nil {
		v.cluster.tracef("%s gets its own directory back", v.name)
		v.replaceDisk(original)
	}
}

// areDiverged is the check that two voters' drivers make when they connect.
func areDiverged(a, b *voter) bool {
	return (a.disk.isDiverged || b.disk.isDiverged) &&
		(raft.HasDiverged(a.summary.Commit, b.summary.Commit, a.findLogPosition) || raft.HasDiverged(b.summary.Commit, a.summary.Commit, b.findLogPosition))
}

func (v *voter) findLogPosition(index event.Index) (event.LogPosition, bool) {
	if !v.disk.isDiverged {
		return v.cluster.checker.log[index-1].LogPosition(), true
	}
	if index <= v.disk.store.Log().Base().Index {
		return v.cluster.checker.log[index-1].LogPosition(), true // The archive has it.
	}
	logPosition, err := v.disk.store.Log().FindLogPosition(index)
	return logPosition, err == nil
}

func (f *faultInjector) moveVolumes() {
	isReturning := f.drawChance(0.7)
	for range 1 + f.random.IntN(f.getMajority()) {
		if target := f.drawVoter(); !target.hasLostDisk() && !target.isContested() && len(f.checker.log) > 0 {
			target.moveVolume(isReturning)
			f.scheduleUndo(target.start)
			f.scheduleUndo(f.assignSlots)
		}
	}
}

// copyFiles gives a voter a file-level copy of its directory or of an image.
func (f *faultInjector) copyFiles() {
	target := f.drawVoter()
	if f.mayLoseDisk(target) && !target.hasLostDisk() && len(f.checker.log) > 0 {
		target.kill()
		f.tracef("%s gets a file-level copy", target.name)
		target.replaceDisk(target.buildFileCopy(drawElement(f.random, append(target.disk.images, target.disk.data)...)))
		f.scheduleUndo(target.start)
	}
}

func (f *faultInjector) misplaceDirectory() {
	target := f.drawVoter()
	if !f.mayLoseDisk(target) || target.hasLostDisk() || target.isContested() || len(f.checker.log) == 0 {
		return
	}
	target.kill()
	source := drawElement(f.random, vfs.NewMemory(), target.disk.data, drawElement(f.random, append(target.disk.images, target.disk.data)...))
	f.cloneNumberIncrement = drawElement[uint64](f.random, 1, 1<<32)
	batchCount := drawElement(f.random, 1, 1, 3, 50)
	if source == target.disk.data && target.disk.state.Epochs.Current != 0 && f.drawChance(0.2) {
		batchCount = 0
	}
	var absentVoters []*voter
	for range drawElement(f.random, 0, f.getMajority()-1) {
		if absent := drawElement(f.random, f.voters...); absent != target {
			absentVoters = append(absentVoters, absent)
		}
	}
	target.misplaceDirectory(target.buildForkedDirectory(source, batchCount, absentVoters...))
	f.scheduleUnlessStopped(0, target.start)
	f.scheduleUndo(func() {
		target.restoreOwnDirectory()
		target.start()
	})
}

// misplaceDirectoryAfterPowerCut gives a voter a forked directory while no voter is trusted, and the others' recoveries are
// at different steps. Independent faults rarely coincide in this way.
func (f *faultInjector) misplaceDirectoryAfterPowerCut() {
	f.rebootAllVoters()
	for _, inject := range []func(){f.stallDisk, f.killVoter, f.killVoter, f.misplaceDirectory} {
		f.scheduleUnlessStopped(f.drawDuration(0, drawElement(f.random, 150*time.Millisecond, time.Second)), inject)
	}
}

// duplicateVoter starts a second machine for a voter's slot, with an empty disk, a clone or a copy, and sometimes with
// the same DNS name. The first stays as it is: running, cut off, or about to restart. One of them is removed later.
func (f *faultInjector) duplicateVoter() {
	f.duplicateTarget(f.drawVoter())
}

func (f *faultInjector) duplicateTarget(target *voter) {
	if !f.mayLoseDisk(target) || len(f.checker.log) == 0 || target.isContested() || target.disk.setAside != nil || len(f.hosts) == maxHostCount {
		return
	}
	duplicate := target.replaceMachine()
	if f.drawChance(0.3) {
		duplicate.address = target.address
	}
	if len(target.disk.images) > 0 && f.drawChance(0.3) {
		duplicate.disk.data = drawElement(f.random, target.disk.images...).Clone()
		duplicate.disk.data.Crash(f.random)
		if f.drawChance(0.5) {
			duplicate.disk.data = duplicate.buildFileCopy(duplicate.disk.data)
		}
	}
	f.scheduleUndo(duplicate.start)
	f.scheduleUndo(f.assignSlots)
	if f.drawChance(0.5) {
		removeOne := drawElement(f.random, duplicate.removeRival, duplicate.undoReplacement)
		f.scheduleUnlessStopped(f.drawDuration(0, faultDuration/2), func() {
			if duplicate.isContested() {
				removeOne()
			}
		})
	}
}
