package keyindex

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/event"
)

// packedEntry is a hash, and below it the distance of the offset from the start of a table.
type packedEntry uint64

// table indexes a prefix of a range of the lowest level in memory. One goroutine adds to it, and any may search it.
type table struct {
	offsetRange
	decoder event.RecordDecoder
	// isPartial means that a trim removed the first events before they were added. Another cluster may still have those,
	// and shares runs with this one, so such a table never becomes a run.
	isPartial atomic.Bool

	// mutex guards the fields below. The adding goroutine reads them without it.
	mutex sync.RWMutex
	// entries has pieces of sortedPieceEntries in log order. Each complete piece is sorted.
	entries    []packedEntry
	indexedEnd event.Offset
	// checksum is that of the last added batch.
	checksum event.Checksum
}

func newTable(covered offsetRange) *table {
	return &table{offsetRange: covered, indexedEnd: covered.first, entries: make([]packedEntry, 0, 1<<covered.bits)}
}

func (t *table) isComplete() bool { return t.indexedEnd == t.getEnd() }

func (t *table) getIndexedEnd() event.Offset {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.indexedEnd
}

func (t *table) unpackEntry(packed packedEntry) entry {
	return entry{hash: keyHash(packed >> tableOffsetBits), offset: t.first + event.Offset(packed&(1<<tableOffsetBits-1))}
}

// addBatch indexes the events of batch that continue the table.
func (t *table) addBatch(batch event.Batch) error {
	// No search reads beyond len(t.entries), so decoding needs no lock.
	entries := t.entries
	if err := t.decoder.VisitKeyHashes(batch, t.indexedEnd, t.getEnd(), func(offset event.Offset, hash uint64) {
		entries = append(entries, packedEntry(hash)<<tableOffsetBits|packedEntry(offset-t.first))
	}); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for start := len(t.entries) / sortedPieceEntries * sortedPieceEntries; start+sortedPieceEntries <= len(entries); start += sortedPieceEntries {
		slices.Sort(entries[start : start+sortedPieceEntries])
	}
	t.entries, t.indexedEnd, t.checksum = entries, min(batch.EndOffset(), t.getEnd()), batch.Checksum()
	return nil
}

// findOffsets is run.findOffsets that also returns the end of the offsets that it searched.
func (t *table) findOffsets(start entry, limit int) (offsets []event.Offset, end event.Offset) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for piece := range slices.Chunk(t.entries, sortedPieceEntries) {
		isSorted := len(piece) == sortedPieceEntries
		if isSorted {
			index, _ := slices.BinarySearch(piece, packedEntry(start.hash)<<tableOffsetBits)
			piece = piece[index:]
		}
		for _, packed := range piece {
			next := t.unpackEntry(packed)
			if len(offsets) == limit || isSorted && next.hash != start.hash {
				break
			}
			if next.hash == start.hash && next.offset >= start.offset {
				offsets = append(offsets, next.offset)
			}
		}
	}
	return offsets, t.indexedEnd
}

// listSources returns the pieces of a complete table.
func (t *table) listSources() (sources []entrySource) {
	for piece := range slices.Chunk(t.entries, sortedPieceEntries) {
		if len(piece) < sortedPieceEntries {
			piece = slices.Sorted(slices.Values(piece))
		}
		sources = append(sources, &pieceCursor{table: t, remaining: piece})
	}
	return sources
}

// pieceCursor is the entrySource of a sorted piece of a table.
type pieceCursor struct {
	table     *table
	remaining []packedEntry
}

func (c *pieceCursor) readEntry() (next entry, exists bool, err error) {
	if len(c.remaining) == 0 {
		return entry{}, false, nil
	}
	next, c.remaining = c.table.unpackEntry(c.remaining[0]), c.remaining[1:]
	return next, true, nil
}
