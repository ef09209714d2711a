package dedup

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/event"
)

// GetNextIndex returns the index of the committed batch that Insert expects. After Open it is
// the manifest's own last batch, whose checksum Insert compares. A rebuild sets it back to 1.
func (x *Index) GetNextIndex() event.Index {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if !x.isVerified.Load() {
		return max(x.logPosition.Load().Index, 1)
	}
	return x.logPosition.Load().Index + 1
}

// Insert adds the request IDs of a committed batch, without I/O. It ignores a batch whose index
// is not GetNextIndex. Its only error is ErrMaintenanceRequired.
//
// An uncommitted batch must never be inserted: if it were flushed and then replaced in the log,
// a restart would skip the replacement, and retries of its appends would be stored twice.
func (x *Index) Insert(batch event.Batch) error {
	x.insertMutex.Lock()
	defer x.insertMutex.Unlock()
	if x.getDamage() != nil {
		return ErrMaintenanceRequired
	}
	logPosition := batch.LogPosition()
	switch {
	case logPosition.Index != x.GetNextIndex():
		return nil
	case logPosition == *x.logPosition.Load():
		x.isVerified.Store(true)
		return nil
	case !batch.Follows(*x.logPosition.Load()):
		x.markDamaged(x.generation, fmt.Errorf("%w: its checksum chain differs from the log's at batch %d", ErrDamaged, logPosition.Index))
		return ErrMaintenanceRequired
	}
	x.batchEntries, x.batchBounds = x.batchEntries[:0], x.batchBounds[:0]
	for stored := range batch.Directory() {
		x.batchEntries = append(x.batchEntries, entry{hash: x.hash(x.key, stored.RequestID), offset: stored.Offset})
		x.batchBounds = appendBound(x.batchBounds, newBound(stored.RequestID))
		x.sequenceEnds.recordEntry(stored, logPosition.Timestamp)
	}
	if len(x.batchEntries) > 0 {
		active := x.reserveTable(len(x.batchEntries))
		if active == nil {
			return ErrMaintenanceRequired
		}
		if active.entryCount == 0 {
			active.startOffset = batch.FirstOffset()
		}
		active.insertEntries(x.batchEntries)
		for _, current := range x.batchBounds {
			active.bounds.addBound(current)
		}
		active.logPosition = logPosition
		active.logBytes += len(batch)
	}
	x.logPosition.Store(&logPosition)
	return nil
}

// CheckLeaderLogPosition takes the first committed batch of a term that this voter began to lead after
// Open. Everything committed earlier precedes it, so a manifest beyond it describes another
// history. Without this check, the index would wait for a batch that the leader cannot write
// until the index is verified.
func (x *Index) CheckLeaderLogPosition(leaderLogPosition event.LogPosition) {
	x.insertMutex.Lock()
	defer x.insertMutex.Unlock()
	if logPosition := x.logPosition.Load(); !x.isVerified.Load() && logPosition.Index > leaderLogPosition.Index {
		x.markDamaged(x.generation, fmt.Errorf("%w: it covers batch %d and the log ends at %d", ErrDamaged, logPosition.Index, leaderLogPosition.Index))
	}
}

// reserveTable returns an unsealed table with capacity for entryCount entries, or nil if the
// tables' budget is exhausted.
func (x *Index) reserveTable(entryCount int) *table {
	active, usedBytes := x.getActiveTable()
	if active != nil {
		if active.entryCount+entryCount <= active.capacity && active.logBytes < maxTableLogBytes {
			return active
		}
		x.nextTableCapacity = tableGrowthFactor * active.entryCount
		x.mutex.Lock()
		active.isSealed = true
		x.mutex.Unlock()
	}
	capacity := max(entryCount, min(max(x.nextTableCapacity, minTableEntries), x.maxTableEntries))
	if usedBytes > 0 && usedBytes+getTableBytes(capacity) > x.tableBudgetBytes {
		return nil
	}
	active = newTable(capacity)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.tables = append(x.tables, active)
	return active
}

// getActiveTable returns the unsealed table, if any, and the size of all tables with their bounds
// beyond one page. The caller holds insertMutex.
func (x *Index) getActiveTable() (active *table, usedBytes int64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, current := range x.tables {
		usedBytes += getTableBytes(current.capacity) + int64(max(len(current.bounds)-maxPageEntries, 0))*boundSetEntryBytes
		if !current.isSealed {
			active = current
		}
	}
	return active, usedBytes
}
