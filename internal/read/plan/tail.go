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
	base      event.Tip
	batches   []event.Batch
	byteCount int64
	maxBytes  int64
}

// Tip returns the end of the committed log as this member has it. It never moves backward.
func (t *tail) Tip() event.Tip {
	if len(t.batches) == 0 {
		return t.base
	}
	return GetLastTip(t.batches)
}

// Base returns the tip before the first batch in memory.
func (t *tail) Base() event.Tip { return t.base }

// ReadMemory returns the batches that query selects, or nil if the first one is not in memory.
func (t *tail) ReadMemory(query Query) []event.Batch {
	if query.Start.IsReachedBy(t.base) || !query.Start.IsReachedBy(t.Tip()) {
		return nil
	}
	first := sort.Search(len(t.batches), func(i int) bool { return query.Start.IsReachedBy(t.batches[i].Tip()) })
	return slices.Clone(query.TrimBatches(t.batches[first:]))
}

// FindTip returns the tip at index, if that is in memory.
func (t *tail) FindTip(index event.Index) (tip event.Tip, isKnown bool) {
	if batch := t.findBatch(index); batch != nil {
		return batch.Tip(), true
	}
	return t.base, t.base.Index == index
}

// CheckTip returns ErrHistoryMismatch if what is in memory contradicts tip.
func (t *tail) CheckTip(tip event.Tip) error {
	known, _ := t.FindTip(tip.Index)
	return CheckTips(known, tip)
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
	tip := t.Tip()
	if batch.Index() <= tip.Index {
		return t.CheckTip(batch.Tip())
	}
	if err := CheckContinuity(tip, batch); err != nil {
		return err
	}
	t.batches = append(t.batches, batch)
	t.byteCount += int64(len(batch))
	for len(t.batches) > 1 && (t.byteCount > t.maxBytes || len(t.batches) > maxTailBatches) {
		t.base = t.batches[0].Tip()
		t.byteCount -= int64(len(t.batches[0]))
		t.batches[0], t.batches = nil, t.batches[1:]
	}
	return nil
}

func (t *tail) resetTo(tip event.Tip) { *t = tail{base: tip, maxBytes: t.maxBytes} }
