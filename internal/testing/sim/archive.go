package sim

import (
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// archiveModel is a prefix of the committed log. Package archive tests how objects get there.
type archiveModel struct {
	isEnabled, isDown bool
	endIndex          event.Index
	// checkpointCount counts the copies that voters have finished.
	checkpointCount int
}

// readArchive returns nil unless the archive can supply batch from.
func (c *cluster) readArchive(from event.Index) []event.Batch {
	if c.archive.isDown || from > c.archive.endIndex {
		return nil
	}
	return feedplan.NewQuery(feedplan.AtIndex(from), fetchChunkBytes).TrimBatches(c.checker.log[from-1 : c.archive.endIndex])
}

// removeArchivedPrefix keeps one sealed segment.
func (v *voter) removeArchivedPrefix() {
	model, store := &v.cluster.archive, v.disk.store
	if model.isDown || v.disk.isStalled || v.disk.isDiverged {
		return
	}
	model.endIndex = max(model.endIndex, v.summary.Commit.Index)
	limit := archive.Window{
		SegmentBases: store.Log().ListSegmentBases(), Damage: store.Log().ListUnreadableRanges(), SegmentBytes: store.GetSegmentBytes(),
		MaxBytes: store.GetSegmentBytes(), FreeBytes: 1 << 40,
	}.SelectPrefix(v.summary.StoredIndex)
	if limit > store.FindIndexedPrefix() {
		v.intake.index.SealTable()
	}
	_ = store.RemovePrefix(limit) // It fails only when it is interrupted, and the process then ends.
}

// fetchCheckpoint asks a random other voter for a checkpoint beyond this voter's commit index.
func (v *voter) fetchCheckpoint() {
	c, commitIndex := v.cluster, v.summary.Commit.Index
	source := drawElement(c.random, c.voters...)
	c.network.sendRequest(v.host, source.host, func() (int, func()) {
		if source.disk.isDiverged || source.disk.store.Log().Base().Index <= commitIndex {
			return 0, func() {}
		}
		copied, err := source.readCheckpoint()
		return fetchChunkBytes, func() {
			if err == nil && !v.disk.isStalled {
				v.installCheckpoint(copied, drawElement(c.random, c.random.IntN(100), neverInterrupted), drawElement(c.random, c.random.IntN(100), 0))
			}
		}
	})
}

// copiedCheckpoint is a checkpoint with the contents of its files.
type copiedCheckpoint struct {
	voterstore.Checkpoint
	contents [][]byte
}

func (v *voter) readCheckpoint() (copiedCheckpoint, error) {
	source, err := v.disk.store.OpenCheckpoint(v.replica.GetClusterID())
	if err != nil {
		return copiedCheckpoint{}, err
	}
	defer source.Close()
	copied := copiedCheckpoint{Checkpoint: source.Checkpoint}
	for i, file := range source.Files {
		contents, err := source.ReadChunk(voterstore.CheckpointPosition{FileIndex: i}, file.Size)
		if err != nil {
			return copiedCheckpoint{}, err
		}
		copied.contents = append(copied.contents, contents)
	}
	return copied, nil
}

const neverInterrupted = 1 << 30

// installCheckpoint stages a checkpoint and restarts. The process ends after copyOperationCount
// file operations of the copy, and a first attempt to open the store after openOperationCount.
func (v *voter) installCheckpoint(copied copiedCheckpoint, copyOperationCount, openOperationCount int) {
	c, d := v.cluster, &v.disk
	c.tracef("%s copies a checkpoint at index %d", v.name, copied.Base.Index)
	d.interruptAfter(copyOperationCount, func() {
		// The index's files are removed concurrently with the start of the copy.
		if v.intake.index.Discard(); c.drawChance(0.8) {
			_, _ = v.intake.index.Maintain() // It reports the discard.
			v.maintainIndex()
		}
		staged, err := d.store.BeginCheckpointCopy(copied.Checkpoint, v.summary.StoredIndex)
		for err == nil {
			position, remainingBytes := staged.GetNextPosition()
			if remainingBytes == 0 {
				break
			}
			err = staged.WriteChunk(copied.contents[position.FileIndex][position.Offset:])
		}
		if err == nil && staged.Finish() == nil {
			c.archive.checkpointCount++
		}
	})
	v.kill()
	d.interruptAfter(openOperationCount, func() { _, _, _ = voterstore.Open(v.getStoreConfig()) }) // The process dies before it uses the result.
	d.data.Kill()
	d.runtime.Kill()
	isAttested, processID := v.replica.IsAttested(), v.processID
	c.schedule(time.Millisecond, func() {
		if v.processID == processID && !v.isRemoved && v.isAttestable() {
			v.isAttested = isAttested
		}
		v.start()
	})
}

// runArchiveWork does one step of retention, or of the search for a checkpoint.
func (v *voter) runArchiveWork(isCatchingUp bool) {
	c := v.cluster
	if !c.archive.isEnabled || !c.drawChance(0.2) {
		return
	}
	if isCatchingUp {
		v.fetchCheckpoint()
	}
	if !v.disk.isStalled && logstate.WriteCheckpoint(v.disk.data, dataDirectory, v.replica.GetClusterID(), v.state.machine) == nil {
		v.removeArchivedPrefix()
	}
}

// startArchiveFaults adds outages, and kills in the middle of a removal.
func (f *faultInjector) startArchiveFaults() {
	f.injectFaults(time.Second, func() {
		f.tracef("the archive is down")
		f.archive.isDown = true
		f.scheduleUndo(func() { f.archive.isDown = false })
	}, func() {
		if target := f.drawVoter(); target.isRunning {
			target.disk.interruptAfter(f.random.IntN(20), target.removeArchivedPrefix)
			drawElement(f.random, target.kill, target.cutPower)()
			f.scheduleUndo(target.start)
		}
	})
}
