package segment

import (
	"errors"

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
// fails to ListDamage. It is a reader, but its calls must not overlap.
func (l *Log) ScrubNext(maxBytes int) (progress ScrubProgress, err error) {
	if l.scrubbedIndex == 0 {
		l.scrubEndIndex = l.Tip().Index
	}
	l.scrubbedIndex = max(l.scrubbedIndex, l.Base().Index)
	from := l.scrubbedIndex + 1
	batches, err := l.readForScrub(from, maxBytes)
	switch {
	case errors.Is(err, ErrDamaged):
		l.scrubbedIndex = l.findDamageEnd(from)
	case err != nil && !errors.Is(err, ErrNotStored):
		return ScrubProgress{}, err
	}
	for _, batch := range batches {
		progress.VerifiedBytes += len(batch)
		l.scrubbedIndex++
	}
	if l.scrubbedIndex >= min(l.scrubEndIndex, l.Tip().Index) {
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
