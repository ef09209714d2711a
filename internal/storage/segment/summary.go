package segment

import (
	"errors"
	"io"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// summary is the result of scanning a whole segment.
type summary struct {
	header header
	index  sparseIndex
	// gaps are the batches that failed verification. A damaged header counts as the first batch.
	gaps []Range
	// salt is that of the intact records.
	salt uint64
	// commitIndex and syncedIndex are the highest that an intact record reports.
	commitIndex, syncedIndex event.Index
	// unreadableEnd is fileReader.unreadableEnd after the scan.
	unreadableEnd int64
}

// summarizeSegment scans the records with an index below endIndex.
func summarizeSegment(reader *fileReader, segment descriptor, endIndex event.Index, strideBytes int64) (result summary, err error) {
	if result.header, err = reader.readHeader(); err != nil {
		return summary{}, err
	}
	if !result.header.isIntact {
		result.addGap(Range{First: segment.getFirstIndex(), Last: segment.getFirstIndex()})
	}
	result.index = newSparseIndex(segment)
	for records := newFileScanner(reader); ; {
		current, err := records.readRecord()
		if err != nil && !errors.Is(err, io.EOF) {
			return summary{}, err
		}
		if err != nil || current.batch.Index() >= endIndex {
			result.unreadableEnd = reader.unreadableEnd
			return result, nil
		}
		if current.batch.Index() <= result.index.end.logPosition.Index {
			continue
		}
		result.addGap(findGap(result.index.end.logPosition, current.previous))
		result.index.addRecord(&current, strideBytes)
		result.salt = current.salt
		result.commitIndex = max(result.commitIndex, current.batch.CommitIndex())
		result.syncedIndex = max(result.syncedIndex, current.syncedIndex)
	}
}

func (s *summary) addGap(gap Range) {
	if !gap.isEmpty() {
		s.gaps = addRange(s.gaps, gap)
	}
}

// findTornGap returns the index in gaps of the first gap that is above both durableIndex and
// syncedIndex, and so may never have been synced; or -1.
func (s *summary) findTornGap(durableIndex event.Index) int {
	return slices.IndexFunc(s.gaps, func(gap Range) bool { return gap.First > max(durableIndex, s.syncedIndex) })
}

// checkEnd compares the end of a sealed segment with the log position that its successor follows.
func (s *summary) checkEnd(segment descriptor, expected event.LogPosition) {
	gap := findGap(s.index.end.logPosition, expected)
	if !gap.isEmpty() && s.index.end.logPosition.Index >= expected.Index {
		// The file belongs to another history, which may diverge at any of its batches.
		gap.First, s.index = segment.getFirstIndex(), newSparseIndex(segment)
	}
	s.addGap(gap)
}
