package segment

import (
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/event"
)

// ScrubProgress is the result of one ScrubNext.
type ScrubProgress struct {
	// VerifiedBytes is the total size of the intact batches that were read.
	VerifiedBytes int
	// IsPassComplete is true if all that was stored when the pass began is covered.
	// The next call starts at the first stored batch.
	IsPassComplete bool
}

// ScrubNext verifies about maxBytes of the log from where the last call stopped, and adds what
// fails to ListDamage or ListOpenFailures. It is a reader, but its calls must not overlap.
func (l *Log) ScrubNext(maxBytes int) (progress ScrubProgress, err error) {
	if l.scrubbedIndex == 0 {
		l.scrubEndIndex = l.LogPosition().Index
	}
	l.scrubbedIndex = max(l.scrubbedIndex, l.Base().Index)
	from := l.scrubbedIndex + 1
	batches, err := l.readForScrub(from, maxBytes)
	switch {
	case errors.Is(err, ErrDamaged):
		l.scrubbedIndex = l.findDamageEnd(from)
	case errors.Is(err, syscall.EIO) && l.skipSealedSegment(from, err):
	case err != nil && !errors.Is(err, ErrNotStored):
		return ScrubProgress{}, err
	}
	for _, batch := range batches {
		progress.VerifiedBytes += len(batch)
		l.scrubbedIndex++
	}
	if l.scrubbedIndex >= min(l.scrubEndIndex, l.LogPosition().Index) {
		l.scrubbedIndex, progress.IsPassComplete = 0, true
	}
	return progress, nil
}

// readForScrub is Read, but at the start of a segment it also verifies the header, and evicts
// a sealed file from the page cache so that the disk itself is checked.
func (l *Log) readForScrub(from event.Index, maxBytes int) ([]event.Batch, error) {
	segment, reader, err := l.openView(newIndexTarget(from))
	if err != nil {
		return nil, err
	}
	defer reader.close()
	l.mutex.Lock()
	delete(l.openFailures, segment.end.Index)
	l.mutex.Unlock()
	if from == segment.getFirstIndex() {
		if segment.isSealed {
			if err := reader.dropCache(); err != nil {
				return nil, err
			}
		}
		fileHeader, err := reader.readHeader()
		if err != nil {
			return nil, err
		}
		if !fileHeader.isIntact {
			l.recordDamage(segment.generation, Range{First: from, Last: from})
		}
	}
	return l.Read(from, maxIndex, maxBytes)
}

// skipSealedSegment records that the segment of index failed to open with cause, and moves the
// scrubber past it. It returns false unless that segment is sealed.
func (l *Log) skipSealedSegment(index event.Index, cause error) bool {
	segment, err := l.findView(newIndexTarget(index))
	if err != nil || !segment.isSealed {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.scrubbedIndex, l.openFailures[segment.end.Index] = segment.end.Index, cause
	return true
}

// ListOpenFailures returns, without I/O, the error of each stored segment that ScrubNext could not open.
// Repair cannot replace such a file, because a file system also refuses to unlink a corrupt inode.
func (l *Log) ListOpenFailures() (failures []error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, lastIndex := range slices.Sorted(maps.Keys(l.openFailures)) {
		if lastIndex > l.getBase().Index {
			failures = append(failures, l.openFailures[lastIndex])
		}
	}
	return failures
}

// findDamageEnd returns the last index of the damaged range that holds index, or index-1 if
// that range was repaired meanwhile.
func (l *Log) findDamageEnd(index event.Index) event.Index {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, damaged := range l.damage {
		if damaged.First <= index && index <= damaged.Last {
			return damaged.Last
		}
	}
	return index - 1
}
