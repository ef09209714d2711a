package sim

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// idleLogInterval is how long the log stays unchanged before a voter records its end.
const idleLogInterval = 500 * time.Millisecond

func (v *voter) recordIdleLog() {
	d := &v.disk
	if logPosition := d.store.Log().LogPosition(); logPosition != d.idleLogPosition {
		d.idleLogPosition, d.idleStepCount = logPosition, 0
	}
	if d.idleStepCount++; d.idleStepCount%int(idleLogInterval/backgroundInterval) == 0 && !d.isStalled {
		if err := d.store.RecordSyncedIndex(); !errors.Is(err, syscall.ENOSPC) {
			v.cluster.checker.requireSuccess(err)
		}
	}
}

// isAttestable reports whether an operator can state that the disk was not restored, and that no other machine runs under its name.
func (v *voter) isAttestable() bool {
	d := &v.disk
	return !v.isContested() && (!d.isLost || d.isOnlyReplaced) && (d.pendingScrubCount == 0 || d.hasDamagedTail)
}

// replaceRecoveringVoter cuts a voter's power during its recovery, replaces it, and later puts it back and attests.
// Independent faults rarely coincide in this way.
func (f *faultInjector) replaceRecoveringVoter() {
	target := f.drawVoter()
	target.cutPower()
	target.start()
	f.scheduleUnlessStopped(f.drawDuration(0, 2*f.maxDiskDelay+10*time.Millisecond), func() {
		if target.isReplaced() {
			return
		}
		target.cutPower()
		f.duplicateTarget(target)
		f.assignSlots()
		f.scheduleUnlessStopped(f.drawDuration(0, 3*time.Second), func() {
			if replacement := f.voters[target.id]; replacement.rival == target {
				replacement.undoReplacement()
			}
			f.killVoter()
			f.killVoter()
			target.start()
			f.scheduleUndo(f.attestIntactDisks)
		})
	})
}

// damageTailAfterPowerCut lets a bare majority commit, cuts all power, and damages the last committed batch
// on the only voter of that majority that returns at once. The operator then attests.
func (f *faultInjector) damageTailAfterPowerCut() {
	order, minority := f.random.Perm(f.voterCount), f.getMajority()-1
	for _, id := range order[:minority] {
		f.voters[id].kill()
	}
	f.scheduleUndo(func() {
		for _, target := range f.voters {
			target.cutPower()
		}
		if target := f.voters[order[minority]]; f.mayLoseDisk(target) && !target.hasLostDisk() && len(f.checker.log) > 0 {
			target.damageBatch(f.checker.log[len(f.checker.log)-1])
		}
		for _, id := range order[:minority+1] {
			f.voters[id].start()
		}
		f.scheduleUnlessStopped(f.drawDuration(0, 300*time.Millisecond), func() {
			f.attestIntactDisks()
			f.scheduleUndo(func() {
				for _, target := range f.voters {
					target.start()
				}
			})
		})
	})
}

// damageBatch flips a bit in the body of batch, if the stopped voter stores it.
func (v *voter) damageBatch(batch event.Batch) {
	c, directory := v.cluster, path.Join(dataDirectory, voterstore.LogDirectoryName)
	names, err := v.disk.data.List(directory)
	if err != nil || len(batch) == event.BatchHeaderBytes {
		return
	}
	for _, name := range slices.Backward(names) {
		if path.Ext(name) != ".seg" {
			continue
		}
		contents, err := vfs.ReadFile(v.disk.data, path.Join(directory, name))
		c.checker.requireSuccess(err)
		if position := bytes.Index(contents, batch); position >= 0 {
			v.flipBit(path.Join(directory, name), int64(8*(position+event.BatchHeaderBytes)+c.random.IntN(8*(len(batch)-event.BatchHeaderBytes))))
			v.disk.hasDamagedTail = true
			return
		}
	}
}
