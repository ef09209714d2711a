package feedplan

import (
	"slices"
	"sort"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// tail holds the newest committed batches in memory.
//
// Invariant: batches[0] follows base, and every other batch follows its predecessor.
// Invariant: byteCount <= maxBytes, unless there is only one batch.
type tail struct {
	base      event.LogPosition
	batches   []event.Batch
	byteCount int64
	maxBytes  int64
}

// LogPosition returns the end of the committed log as this member has it. It never moves backward.
func (t *tail) LogPosition() event.LogPosition {
	if len(t.batches) == 0 {
		return t.base
	}
	return GetLastLogPosition(t.batches)
}

// Base returns the log position before the first batch in memory.
func (t *tail) Base() event.LogPosition { return t.base }

// ReadMemory returns the batches that query selects, or nil if the first one is not in memory.
func (t *tail) ReadMemory(query Query) []event.Batch {
	if query.Start.IsReachedBy(t.base) || !query.Start.IsReachedBy(t.LogPosition()) {
		return nil
	}
	first := sort.Search(len(t.batches), func(i int) bool { return query.Start.IsReachedBy(t.batches[i].LogPosition()) })
	return slices.Clone(query.TrimBatches(t.batches[first:]))
}

// FindLogPosition returns the log position at index, if that is in memory.
func (t *tail) FindLogPosition(index event.Index) (logPosition event.LogPosition, isKnown bool) {
	if batch := t.findBatch(index); batch != nil {
		return batch.LogPosition(), true
	}
	return t.base, t.base.Index == index
}

// CheckLogPosition returns ErrHistoryMismatch if what is in memory contradicts log position.
func (t *tail) CheckLogPosition(logPosition event.LogPosition) error {
	known, _ := t.FindLogPosition(logPosition.Index)
	return CheckLogPositions(known, logPosition)
}

// MeasureCommitLatency returns the age that the oldest uncommitted batch had when the leader
// built batch, or 0 if that one is not in memory. Both timestamps are from the leader's clock.
func (t *tail) MeasureCommitLatency(batch event.Batch) time.Duration {
	oldest := t.findBatch(batch.CommitIndex() + 1)
	if oldest == nil || oldest.Term() != batch.Term() {
		return 0
	}
	return time.Duration(batch.Timestamp() - oldest.Timestamp())
}

func (t *tail) findBatch(index event.Index) event.Batch {
	if index <= t.base.Index || index-t.base.Index > event.Index(len(t.batches)) {
		return nil
	}
	return t.batches[index-t.base.Index-1]
}

// appendBatch adds the next batch, or verifies one that is already covered.
func (t *tail) appendBatch(batch event.Batch) error {
	logPosition := t.LogPosition()
	if batch.Index() <= logPosition.Index {
		return t.CheckLogPosition(batch.LogPosition())
	}
	if err := CheckContinuity(logPosition, batch); err != nil {
		return err
	}
	t.batches = append(t.batches, batch)
	t.byteCount += int64(len(batch))
	for len(t.batches) > 1 && (t.byteCount > t.maxBytes || len(t.batches) > maxTailBatches) {
		t.base = t.batches[0].LogPosition()
		t.byteCount -= int64(len(t.batches[0]))
		t.batches[0], t.batches = nil, t.batches[1:]
	}
	return nil
}

func (t *tail) resetTo(logPosition event.LogPosition) {
	*t = tail{base: logPosition, maxBytes: t.maxBytes}
}
