package voter

import (
	"math"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/raft"
	"github.com/quorlog/quorlog/internal/vfs"
)

// holdDuration outlasts the restart with which a voter installs a checkpoint.
const holdDuration = 10 * time.Second

// holdTable has the commit index of each voter that is catching up. Without it, the segments
// after a checkpoint could be removed during its copy, and the copy would start again indefinitely.
type holdTable struct {
	mutex       sync.Mutex
	indexes     [raft.MaxVoters]event.Index
	expiryTimes [raft.MaxVoters]time.Time
}

func (h *holdTable) renewHold(id raft.VoterID, index event.Index) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.indexes[id], h.expiryTimes[id] = index, time.Now().Add(holdDuration)
}

func (h *holdTable) getLowestIndex() event.Index {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	lowest := event.Index(math.MaxUint64)
	for id, index := range h.indexes {
		if time.Now().Before(h.expiryTimes[id]) {
			lowest = min(lowest, index)
		}
	}
	return lowest
}

func (t *tieredLog) GetBase() event.Tip { return t.Base() }

func (t *tieredLog) GetFreeBytes() int64 {
	freeBytes, _ := vfs.OS.GetFreeBytes(t.host.Config.DataDirectory) // reportHealth stops the voter on this error.
	return freeBytes
}

func (t *tieredLog) RemovePrefix(through event.Index) error { return t.store.RemovePrefix(through) }

// SelectPrefix also requests the checkpoints that would let a later call select more.
func (t *tieredLog) SelectPrefix(archivedIndex event.Index) event.Index {
	c := t.consensus
	window := archive.Window{
		SegmentBases: t.ListSegmentBases(), Damage: t.ListDamage(), SegmentBytes: t.store.GetSegmentBytes(),
		MaxBytes: t.host.Config.Archive.GetWindowBytes(), FreeBytes: t.GetFreeBytes(), HeldIndex: t.holds.getLowestIndex(),
	}
	// The replicated state can be ahead of the disk, whose batches above StoredIndex may never commit.
	limit := window.SelectPrefix(min(archivedIndex, c.getSummary().StoredIndex))
	if limit == 0 {
		return 0
	}
	indexedIndex, recordedIndex := t.store.FindIndexedPrefix(), t.readDurableArchiveEnd()
	if indexedIndex < limit {
		c.pipeline.FlushIndex()
	}
	if recordedIndex < limit {
		c.state.RequestCheckpoint()
	}
	return window.SelectPrefix(min(limit, indexedIndex, recordedIndex))
}

// readDurableArchiveEnd returns the end of the archive according to the checkpoint of the
// replicated state. The record follows that batch, so the checkpoint covers it too.
func (t *tieredLog) readDurableArchiveEnd() event.Index {
	machine, err := t.consensus.state.ReadCheckpoint()
	if err != nil {
		return 0
	}
	record, _ := archive.DecodeRecord(machine.List(archive.StateKey)) // An unreadable record covers nothing.
	return record.GetLast().End.Index
}
