package raft

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// tail is the end of the log, in memory. It holds every batch that is uncommitted or not yet
// durable, so the protocol never reads the disk.
//
// Invariant: base.Index <= commitIndex <= last index, and commitIndex never falls.
// Invariant: base.Index <= durableIndex <= last index.
type tail struct {
	base         event.LogPosition
	basePosition int64
	entries      []tailEntry
	commitIndex  event.Index
	durableIndex event.Index
	load         loadMeter
}

type tailEntry struct {
	batch event.Batch
	// endPosition is the total length of the batches through this one, from an arbitrary origin.
	endPosition int64
}

func newTail(image DiskImage) tail {
	log := tail{base: image.Committed, commitIndex: image.Committed.Index}
	log.appendBatches(image.Tail)
	log.durableIndex = log.getLastIndex()
	return log
}

func (t *tail) getLastIndex() event.Index    { return t.base.Index + event.Index(len(t.entries)) }
func (t *tail) getLast() event.LogPosition   { return t.getLogPosition(t.getLastIndex()) }
func (t *tail) getCommit() event.LogPosition { return t.getLogPosition(t.commitIndex) }

func (t *tail) getEntry(index event.Index) *tailEntry { return &t.entries[index-t.base.Index-1] }

// getLogPosition requires base.Index <= index <= last index.
func (t *tail) getLogPosition(index event.Index) event.LogPosition {
	if index == t.base.Index {
		return t.base
	}
	return t.getEntry(index).batch.LogPosition()
}

// contains reports whether the log that ends at log position is known to be a prefix of this one.
func (t *tail) contains(logPosition event.LogPosition) bool {
	return t.base.Index <= logPosition.Index && logPosition.Index <= t.getLastIndex() && t.getLogPosition(logPosition.Index) == logPosition
}

func (t *tail) getPosition(index event.Index) int64 {
	if index <= t.base.Index {
		return t.basePosition
	}
	return t.getEntry(index).endPosition
}

// countBytes measures the retained batches in (after, through]. It is negative if after > through.
func (t *tail) countBytes(after, through event.Index) int64 {
	return t.getPosition(through) - t.getPosition(after)
}

// listBatches returns a prefix of the batches in (after, through]: the first, and more up to maxBytes.
func (t *tail) listBatches(after, through event.Index, maxBytes int64) []event.Batch {
	var batches []event.Batch
	for index := after + 1; index <= through && (batches == nil || t.countBytes(after, index) <= maxBytes); index++ {
		batches = append(batches, t.getEntry(index).batch)
	}
	return batches
}

func (t *tail) appendBatches(batches []event.Batch) {
	position := t.getPosition(t.getLastIndex())
	for _, batch := range batches {
		position += int64(len(batch))
		t.entries = append(t.entries, tailEntry{batch: batch, endPosition: position})
	}
}

func (t *tail) truncateAfter(index event.Index) {
	if index < t.commitIndex {
		panic("raft: truncation of a committed batch")
	}
	clear(t.entries[index-t.base.Index:])
	t.entries = t.entries[:index-t.base.Index]
	t.durableIndex = min(t.durableIndex, index)
}

// releaseOldBatches releases durable batches that are more than retainedBytes behind the commit index.
func (t *tail) releaseOldBatches(limits *Limits) {
	for t.base.Index < t.durableIndex && !t.isRecent(t.base.Index, limits) {
		t.base, t.basePosition = t.entries[0].batch.LogPosition(), t.entries[0].endPosition
		t.entries[0] = tailEntry{}
		t.entries = t.entries[1:]
	}
}

func (t *tail) commitThrough(index event.Index, limits *Limits) {
	t.commitIndex = index
	t.load.observeCommit(t.getCommit().Timestamp, t.getPosition(index), limits.ResendDuration)
	t.releaseOldBatches(limits)
}

// isRecent reports whether the committed batches after index are within Limits.ResendBytes or Limits.ResendDuration.
func (t *tail) isRecent(index event.Index, limits *Limits) bool {
	byteCount := t.countBytes(index, t.commitIndex)
	return byteCount <= limits.ResendBytes || byteCount <= slices.Min(t.load.periodBytes[:]) && t.countBytes(index, t.getLastIndex()) <= limits.BacklogBytes/2
}

// loadMeter has the bytes that were committed in each of the last periods of log time. Their minimum ignores a burst.
type loadMeter struct {
	periodBytes   [loadPeriodCount]int64
	periodStart   event.Timestamp
	startPosition int64
}

// observeCommit takes the timestamp and the tail's position of the commit index.
func (m *loadMeter) observeCommit(timestamp event.Timestamp, position int64, period time.Duration) {
	if elapsed := time.Duration(timestamp - m.periodStart); elapsed > period {
		copy(m.periodBytes[1:], m.periodBytes[:])
		m.periodBytes[0] = int64(float64(position-m.startPosition) * period.Seconds() / elapsed.Seconds())
		m.periodStart, m.startPosition = timestamp, position
	}
}
