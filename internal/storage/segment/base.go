package segment

import (
	"errors"
	"slices"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Base describes the log before the first stored batch. It is zero until a prefix is removed.
func (l *Log) Base() event.LogPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getBase()
}

// getBase is for the writer, or for a holder of the mutex.
func (l *Log) getBase() event.LogPosition {
	if len(l.segments) == 0 {
		return l.lastIndex.end.logPosition
	}
	return l.segments[0].previous
}

// ListSegmentBases returns the log position before each segment, oldest first.
func (l *Log) ListSegmentBases() []event.LogPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bases := make([]event.LogPosition, len(l.segments))
	for i, segment := range l.segments {
		bases[i] = segment.previous
	}
	return bases
}

// GetLastSegmentBase returns the log position before the last segment, or zero if there is none.
func (l *Log) GetLastSegmentBase() event.LogPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.segments) == 0 {
		return event.LogPosition{}
	}
	return l.getLastSegment().previous
}

// DetachPrefix hides the sealed segments that end at or before base, which is committed. It must
// not overlap Append or Repair. removeFiles, which is slower, may overlap any call.
//
// Missing files look like damage, so the caller must first record base durably, and pass it as
// LogConfig.Base from then on.
func (l *Log) DetachPrefix(base event.LogPosition) (removeFiles func() error) {
	defer func() { l.discardStaleSpools(l.ListUnreadableRanges()) }()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	detached := slices.Clone(l.segments[:countSegmentsThrough(l.segments, base)])
	l.segments = l.segments[len(detached):]
	l.damage = removeRange(l.damage, Range{First: 1, Last: l.getBase().Index})
	l.invalidateReads()
	return func() error {
		paths := make([]string, len(detached))
		for i, segment := range detached {
			paths[i] = l.getSegmentPath(segment)
		}
		return vfs.DeallocateGradually(l.fileSystem, paths, func() error { return l.removeSegments(detached) })
	}
}

// countSegmentsThrough returns how many sealed segments end at or before base.
func countSegmentsThrough(segments []descriptor, base event.LogPosition) int {
	return max(countSegmentsBefore(segments, base.Index+2), 1) - 1
}

func (d directory) removeSegments(segments []descriptor) (err error) {
	for _, segment := range segments {
		// A corrupt inode cannot be unlinked. The base hides its file, and each OpenLog tries again.
		if removalErr := d.removeSegment(segment); !errors.Is(removalErr, syscall.EIO) {
			err = errors.Join(err, removalErr)
		}
	}
	return errors.Join(err, d.fileSystem.SyncDirectory(d.path))
}

// raiseLogPositionToBase discards a recovered log that ends before base, so that the next batch follows base.
func (l *Log) raiseLogPositionToBase(base event.LogPosition) {
	if l.lastIndex.end.logPosition.Index < base.Index {
		l.discardSegments(1)
		l.lastIndex, l.damage = sparseIndex{end: boundary{logPosition: base}}, nil
	}
}

// EstimateBytesBefore returns the size of the stored events before offset, if those of each segment are equally large.
func (l *Log) EstimateBytesBefore(offset event.Offset) (byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i, segment := range l.segments {
		from, end, size := segment.previous.EndOffset, l.lastIndex.end.logPosition.EndOffset, l.lastIndex.end.position
		if i+1 < len(l.segments) {
			end, size = l.segments[i+1].previous.EndOffset, l.segmentBytes
		}
		if from < min(offset, end) {
			byteCount += int64(float64(size) * float64(min(offset, end)-from) / float64(end-from))
		}
	}
	return byteCount
}
