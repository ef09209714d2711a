package archive

import (
	"math"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/segment"
)

// Window describes a voter's disk, to decide which segments stay on it.
type Window struct {
	// SegmentBases has the log position before each segment, oldest first.
	SegmentBases                      []event.LogPosition
	Damage                            []segment.Range
	SegmentBytes, MaxBytes, FreeBytes int64
	// MinFreeBytes is what the sealed segments leave of the usable space, so that they never make the disk count as full.
	MinFreeBytes int64
	// TrimmedIndex is the last batch that a trim has removed. The window keeps no segment that ends at or before it.
	TrimmedIndex event.Index
}

// SelectPrefix returns the end of the last segment to remove, which is at most limit, or 0.
// The window takes at most half of the space that the log could use.
func (w Window) SelectPrefix(limit event.Index) (through event.Index) {
	usableBytes := int64(len(w.SegmentBases))*w.SegmentBytes + w.FreeBytes
	sealedCount := int(max(min(w.MaxBytes, usableBytes/2, usableBytes-w.MinFreeBytes), 0) / w.SegmentBytes)
	// A voter that lost its state files takes the whole removed prefix for damage. It is removed
	// again, because a repair would copy the archive to the disk.
	damagedIndex := w.findDamagedPrefix()
	for i, base := range w.SegmentBases {
		if i > 0 && base.Index <= limit && (i < len(w.SegmentBases)-sealedCount || base.Index <= max(damagedIndex, w.TrimmedIndex)) {
			through = base.Index
		}
	}
	return through
}

func (w Window) findDamagedPrefix() event.Index {
	if len(w.Damage) > 0 && len(w.SegmentBases) > 0 && w.Damage[0].First == w.SegmentBases[0].Index+1 {
		return w.Damage[0].Last
	}
	return 0
}

// FindMissingPrefix returns the end of the first segments of which no batch is intact, or 0. A damaged
// header counts as damage to the first batch, which is then intact, so that batch alone does not suffice.
func (w Window) FindMissingPrefix() (through event.Index) {
	damagedIndex := w.findDamagedPrefix()
	for _, base := range w.SegmentBases {
		if base.Index > w.SegmentBases[0].Index+1 && base.Index <= damagedIndex {
			through = base.Index
		}
	}
	return through
}

// IsRemovalOverdue reports whether the segments that SelectPrefix selects take at least half of
// the space that would be free without them.
func (w Window) IsRemovalOverdue(limit event.Index) bool {
	through := w.SelectPrefix(limit)
	segmentCount := slices.IndexFunc(w.SegmentBases, func(base event.LogPosition) bool { return base.Index == through })
	return segmentCount > 0 && int64(segmentCount)*w.SegmentBytes >= w.FreeBytes
}

// EstimateRemovedBytes returns the size of the events from offset from to the first segment, if
// they are as large as those on the disk, which end at endOffset.
func (w Window) EstimateRemovedBytes(from, endOffset event.Offset) int64 {
	start := endOffset
	if len(w.SegmentBases) > 0 {
		start = min(start, w.SegmentBases[0].EndOffset)
	}
	eventBytes := float64(max(len(w.SegmentBases), 1)) * float64(w.SegmentBytes) / float64(max(endOffset-start, 1))
	return int64(min(eventBytes*float64(start-min(from, start)), math.MaxInt64/2))
}
