package sim

import (
	"errors"
	"path"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

var errProcessEnded = errors.New("the process has ended")

// kill is SIGKILL, often in the middle of a group commit.
func (v *voter) kill() { v.killAfter(v.cluster.random.IntN(12)) }

// killAfter lets the queued writes perform operationCount file operations first.
func (v *voter) killAfter(operationCount int) {
	if !v.isRunning {
		return
	}
	c, d := v.cluster, &v.disk
	c.tracef("%s is killed", v.name)
	if len(d.queued) > 0 && !d.isStalled {
		d.interruptAfter(operationCount, func() { _ = d.store.Apply(d.queued) }) // The process dies before it uses the result.
	}
	d.hasMarker = d.hasMarker && !slices.ContainsFunc(d.queued, func(write raft.DiskWrite) bool { return !write.IsVerified })
	v.intake.index.Close()
	d.data.Kill()
	d.runtime.Kill()
	v.stop()
	v.leaderProbe = nil
	v.resetProbeConns()
	for _, peer := range c.machines {
		if nonce := v.nonce; peer != v && peer.id != v.id {
			for _, lane := range []channel{channelControl, channelData} {
				c.network.sendOnce(route{v.host, peer.host, lane}, 0, func() {
					peer.applyReplicaInput(func(now clock.Instant) { peer.node.ReportDisconnect(now, v.id, nonce) })
				})
			}
		}
	}
}

// interruptAfter fails all but the first operationCount file operations of write.
func (d *disk) interruptAfter(operationCount int, write func()) {
	d.setFaultHook(func(vfs.Operation, string) error {
		if operationCount--; operationCount < 0 {
			return errProcessEnded
		}
		return nil
	})
	write()
	d.setFaultHook(nil)
}

func (d *disk) setFaultHook(hook vfs.FaultHook) {
	d.data.SetFaultHook(hook)
	d.runtime.SetFaultHook(hook)
}

// cutPower drops or tears unsynced writes, and invalidates the freshness marker.
func (v *voter) cutPower() {
	v.isPoweredOff = true
	v.kill()
	v.cluster.tracef("%s loses power", v.name)
	v.disk.data.Crash(v.cluster.random)
	v.disk.bootCount, v.disk.hasMarker = v.disk.bootCount+1, false
}

func (v *voter) replaceDisk(replacement *vfs.Memory) {
	v.kill()
	v.disk.data, v.disk.isLost, v.disk.hasMarker, v.disk.setAside = replacement, true, false, nil
	v.disk.isOnlyReplaced, v.disk.hasBeenReplaced = false, true
}

func (v *voter) wipeDisk() {
	v.replaceDisk(vfs.NewMemory())
	v.cluster.tracef("%s is wiped", v.name)
}

func (v *voter) saveDiskImage() {
	if v.disk.pendingScrubCount == 0 && v.disk.setAside == nil {
		image := v.disk.data.Clone()
		image.SetCapacity(-1)
		v.disk.images = append(v.disk.images, image)
	}
}

func (v *voter) rollBackDisk() {
	v.replaceDisk(drawElement(v.cluster.random, v.disk.images...).Clone())
	v.disk.data.Crash(v.cluster.random)
	v.cluster.tracef("%s is rolled back", v.name)
}

// corruptDisk flips one bit of the state, the log or the request ID index.
func (v *voter) corruptDisk() {
	c, d := v.cluster, &v.disk
	directory := path.Join(dataDirectory, drawElement(c.random, "", dedup.DirectoryName, voterstore.LogDirectoryName, voterstore.LogDirectoryName))
	names, err := d.data.List(directory)
	if err != nil || len(names) == 0 {
		return
	}
	// The end of the log is where damage and torn writes are hardest to tell apart.
	target := path.Join(directory, drawElement(c.random, names[max(0, len(names)-drawElement(c.random, 3, len(names))):]...))
	file, err := d.data.Open(target)
	if err != nil {
		return
	}
	defer file.Close()
	if size, err := file.Size(); err == nil && size > 0 {
		v.flipBit(target, c.random.Int64N(8*size))
	}
}

func (v *voter) flipBit(filePath string, bitIndex int64) {
	v.cluster.tracef("%s has bit %d of %s flipped", v.name, bitIndex, filePath)
	v.cluster.checker.requireSuccess(v.disk.data.FlipBit(filePath, bitIndex))
	v.disk.pendingScrubCount, v.disk.hasDamagedTail = 2, false
}

// hasLostDisk reports whether the voter counts towards the minority of disks that may be lost.
func (v *voter) hasLostDisk() bool { return v.disk.isLost || v.disk.pendingScrubCount > 0 }
