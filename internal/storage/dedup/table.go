package dedup

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/event"
)

// table is a hash table with linear probing, at most two thirds full, for one writer and
// concurrent readers. A slot is two words: the hash, and the offset plus one or 0 if empty.
type table struct {
	memory    wordArray
	slotCount int
	capacity  int

	// Insert writes these fields until it sets isSealed, and Maintain reads them afterwards.
	entryCount  int
	logBytes    int
	startOffset event.Offset
	bounds      boundSet
	logPosition event.LogPosition
	isSealed    bool
}

func getSlotCount(capacity int) int         { return capacity + capacity/2 + 1 }
func getTableBytes(capacity int) int64      { return int64(getSlotCount(capacity)) * entryBytes }
func getTableCapacity(tableBytes int64) int { return int(tableBytes/entryBytes-1) * 2 / 3 }

func newTable(capacity int) *table {
	slotCount := getSlotCount(capacity)
	return &table{memory: allocateWords(2 * slotCount).prefaultPages(), slotCount: slotCount, capacity: capacity, bounds: boundSet{}}
}

func (t *table) readSlot(slot int) (stored entry, isOccupied bool) {
	value := atomic.LoadUint64(&t.memory.words[2*slot+1])
	if value == 0 {
		return entry{}, false
	}
	return entry{hash: t.memory.words[2*slot], offset: event.Offset(value - 1)}, true
}

func (t *table) getNextSlot(slot int) int {
	if slot+1 == t.slotCount {
		return 0
	}
	return slot + 1
}

// prefetchCluster loads the two cache lines in which most searches end. The compiler would remove plain loads.
func (t *table) prefetchCluster(hash uint64) {
	const slotsPerLine = 4
	slot := scaleHash(hash, t.slotCount)
	atomic.LoadUint64(&t.memory.words[2*slot+1])
	atomic.LoadUint64(&t.memory.words[2*min(slot+slotsPerLine, t.slotCount-1)+1])
}

// insertEntries prefetches, because the atomic store in insert waits for each miss in turn.
func (t *table) insertEntries(entries []entry) {
	for _, added := range entries {
		t.prefetchCluster(added.hash)
	}
	for _, added := range entries {
		t.insert(added)
	}
}

func (t *table) insert(added entry) {
	slot := scaleHash(added.hash, t.slotCount)
	for t.memory.words[2*slot+1] != 0 {
		slot = t.getNextSlot(slot)
	}
	t.memory.words[2*slot] = added.hash
	atomic.StoreUint64(&t.memory.words[2*slot+1], uint64(added.offset)+1)
	t.entryCount++
}

// appendOffsets appends the offset of every entry with hash.
func (t *table) appendOffsets(offsets []event.Offset, hash uint64) []event.Offset {
	for slot := scaleHash(hash, t.slotCount); ; slot = t.getNextSlot(slot) {
		stored, isOccupied := t.readSlot(slot)
		if !isOccupied {
			return offsets
		}
		if stored.hash == hash {
			offsets = append(offsets, stored.offset)
		}
	}
}

// tableSource reads a sealed table. Probing never crosses an empty slot, so sorting each
// cluster of occupied slots sorts the table. Entries that wrapped around to the first slots
// are read last, at positions of slotCount and above.
type tableSource struct {
	table    *table
	position int
}

func (s *tableSource) appendNext(buffer []entry) ([]entry, error) {
	slotCount := s.table.slotCount
	for clusterStart := len(buffer); ; s.position++ {
		slot, isSecondPass := s.position, s.position >= slotCount
		if isSecondPass {
			slot -= slotCount
		}
		if stored, isOccupied := s.table.readSlot(slot); isOccupied {
			if hasWrapped := scaleHash(stored.hash, slotCount) > slot; hasWrapped == isSecondPass {
				buffer = append(buffer, stored)
			}
			continue
		}
		if len(buffer)-clusterStart > 1 {
			slices.SortFunc(buffer[clusterStart:], func(a, b entry) int { return cmp.Compare(a.hash, b.hash) })
		}
		if clusterStart = len(buffer); isSecondPass || len(buffer) >= maxPageEntries {
			return buffer, nil
		}
	}
}
