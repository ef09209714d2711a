package voter

import (
	"context"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func (t *tieredLog) GetBase() event.LogPosition { return t.Base() }

func (t *tieredLog) GetFreeBytes() int64 {
	freeBytes, _ := vfs.OS.GetFreeBytes(t.host.Config.DataDirectory) // reportHealth stops the voter on this error.
	return freeBytes
}

// getMinFreeBytes leaves the log room to grow until the next removal, without the reserve.
func (t *tieredLog) getMinFreeBytes() int64 {
	return t.store.GetReservedBytes() + 2*t.store.GetSegmentBytes()
}

func (t *tieredLog) FindMissingPrefix() event.Index { return t.describeWindow().FindMissingPrefix() }

// isRemovalPending reports whether the batch at index is in missing segments that the archive covers.
// Retention removes those, and they may span the whole archive, so a repair could fill the disk.
func (t *tieredLog) isRemovalPending(index event.Index) bool {
	missingIndex := t.FindMissingPrefix()
	return index <= missingIndex && missingIndex <= t.findRemovableIndex()
}

// findRemovableIndex returns the last batch that is archived, or in a cluster without an archive the last that is trimmed.
func (t *tieredLog) findRemovableIndex() event.Index {
	return t.selectRemovableIndex(t.ListState(archive.StateKey), t.getLogStart())
}

// fetchRemovableIndex is findRemovableIndex according to the leader, or 0 without an answer. A voter with a full disk
// cannot store the record that permits a removal, which can be a whole outage later in the log.
func (t *tieredLog) fetchRemovableIndex(ctx context.Context) event.Index {
	// The start is read first, so that entries has the record of any archive that existed at that trim.
	start, startError := t.host.Uplink.ConfirmLogStart(ctx)
	entries, err := t.host.State.ListState(ctx, archive.StateKey)
	if startError != nil || err != nil {
		return 0
	}
	return t.selectRemovableIndex(entries, start)
}

// selectRemovableIndex takes the entries of archive.StateKey, and the last trimmed batch.
func (t *tieredLog) selectRemovableIndex(entries []service.StateEntry, start event.LogPosition) event.Index {
	if record, _ := archive.DecodeRecord(entries); t.archiver != nil { // An unreadable record covers nothing.
		return record.GetLast().End.Index
	} else if len(entries) > 0 {
		return 0
	}
	return start.Index
}

func (t *tieredLog) RemovePrefix(through event.Index) error { return t.store.RemovePrefix(through) }

func (t *tieredLog) describeWindow() archive.Window {
	return archive.Window{
		SegmentBases: t.ListSegmentBases(), Damage: t.ListUnreadableRanges(), SegmentBytes: t.store.GetSegmentBytes(),
		MaxBytes: t.host.Config.Archive.GetWindowBytes(), FreeBytes: t.GetFreeBytes(), TrimmedIndex: t.getLogStart().Index,
		MinFreeBytes: t.getMinFreeBytes(),
	}
}

func (t *tieredLog) isRemovalOverdue() bool {
	removableIndex := t.findRemovableIndex()
	return removableIndex > 0 && t.describeWindow().IsRemovalOverdue(removableIndex)
}

// SelectPrefix also requests the checkpoints that would let a later call select more.
func (t *tieredLog) SelectPrefix(archivedIndex event.Index) event.Index {
	c := t.consensus
	window := t.describeWindow()
	// The replicated state can be ahead of the disk, whose batches above StoredIndex may never commit.
	limit := window.SelectPrefix(min(archivedIndex, c.getSummary().StoredIndex))
	if limit == 0 {
		return 0
	}
	indexedIndex, recordedIndex := t.store.FindIndexedPrefix(), t.readDurableRemovableIndex()
	if indexedIndex < limit {
		c.pipeline.FlushIndex()
	}
	if recordedIndex < limit {
		c.state.RequestCheckpoint()
	}
	// Missing segments are removed on their own, because unlike later ones they need no read of the archive.
	if missingIndex := window.FindMissingPrefix(); missingIndex > 0 {
		limit = min(limit, missingIndex)
	}
	return window.SelectPrefix(min(t.store.FindRemovablePrefix(limit), recordedIndex))
}

// flushRebuiltIndex makes the request ID index durable once it has passed the log's base in memory.
// Until then this voter serves no checkpoint, and needs the archive at a restart.
func (s *storage) flushRebuiltIndex(ctx context.Context) error {
	c := s.consensus
	for notify.Sleep(ctx, planInterval) {
		if base := c.tieredLog.Base().Index; base > 0 && s.store.FindIndexedPrefix() < base {
			c.pipeline.FlushIndexBeyond(base)
		}
	}
	return nil
}

// readDurableRemovableIndex is findRemovableIndex according to the checkpoint of the
// replicated state. The record follows that batch, so the checkpoint covers it too.
func (t *tieredLog) readDurableRemovableIndex() event.Index {
	machine, err := t.consensus.state.ReadCheckpoint()
	if err != nil {
		return 0
	} else if t.archiver == nil {
		return machine.GetTrim().Last.Index
	}
	record, _ := archive.DecodeRecord(machine.List(archive.StateKey)) // An unreadable record covers nothing.
	return record.GetLast().End.Index
}
