package archive

import (
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/segment"
)

// Window describes a voter's disk, to decide which segments stay on it.
type Window struct {
	// SegmentBases has the tip before each segment, oldest first.
	SegmentBases                      []event.Tip
	Damage                            []segment.Range
	SegmentBytes, MaxBytes, FreeBytes int64
	// HeldIndex is the last batch that no catching-up voter needs.
	HeldIndex event.Index
}

// SelectPrefix returns the end of the last segment to remove, which is at most limit, or 0.
// The window takes at most half of the space that the log could use, and holds three quarters.
func (w Window) SelectPrefix(limit event.Index) (through event.Index) {
	usableBytes := int64(len(w.SegmentBases))*w.SegmentBytes + w.FreeBytes
	if w.FreeBytes >= usableBytes/4 {
		limit = min(limit, w.HeldIndex)
	}
	sealedCount := int(min(w.MaxBytes, usableBytes/2) / w.SegmentBytes)
	// A voter that lost its state files takes the whole removed prefix for damage. It is removed
	// again, because a repair would copy the archive to the disk.
	var damagedIndex event.Index
	if len(w.Damage) > 0 && len(w.SegmentBases) > 0 && w.Damage[0].First == w.SegmentBases[0].Index+1 {
		damagedIndex = w.Damage[0].Last
	}
	for i, base := range w.SegmentBases {
		if i > 0 && base.Index <= limit && (i < len(w.SegmentBases)-sealedCount || base.Index <= damagedIndex) {
			through = base.Index
		}
	}
	return through
}
