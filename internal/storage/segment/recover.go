package segment

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Recovery is what OpenLog found.
type Recovery struct {
	// Committed is the log position at the highest commit index that a stored batch reports.
	Committed event.LogPosition
	// Tail is every batch after Committed. It is intact and durable.
	Tail []event.Batch
	// HasLostBatches is true if the log ends before a batch that was durable, or may have been, because of
	// damage that no later batch proves committed.
	HasLostBatches bool
	// HasMissingSegment is true if a file of committed batches is missing. ListDamage has them.
	HasMissingSegment bool
}

func (l *Log) recoverLog(config LogConfig) (recovery Recovery, err error) {
	if l.segments, err = l.prepareDirectory(); err != nil {
		return Recovery{}, err
	}
	// A killed process may have left a prefix to remove, or a rename or a removal unsynced.
	prefixCount := countSegmentsThrough(l.segments, config.Base)
	if err := l.removeSegments(l.segments[:prefixCount]); err != nil {
		return Recovery{}, err
	}
	if l.segments = l.segments[prefixCount:]; len(l.segments) > 0 {
		if err := l.inspectSegments(config.Base); err != nil {
			return Recovery{}, err
		}
	}
	commitIndex, durableIndex, err := l.recoverLogPosition(config)
	if err != nil {
		return Recovery{}, err
	}
	isLogPositionDamaged, err := l.isFollowedByDamage(config)
	if err != nil {
		return Recovery{}, err
	}
	l.raiseLogPositionToBase(config.Base)
	logPosition := l.LogPosition()
	recovery.HasLostBatches = logPosition.Index < durableIndex || isLogPositionDamaged
	committed, err := l.findBoundary(min(max(commitIndex, config.Base.Index), logPosition.Index))
	if err != nil {
		return Recovery{}, err
	}
	recovery.Committed = committed.logPosition
	l.uncommitted.setEnd(committed)
	for from := recovery.Committed.Index + 1; from <= logPosition.Index; {
		first, batches, err := l.runQuery(query{isReached: newIndexTarget(from), through: logPosition.Index, maxBytes: maxReadBytes})
		if err != nil {
			return Recovery{}, err
		}
		l.uncommitted.addBatches(first.position, batches)
		recovery.Tail, from = append(recovery.Tail, batches...), from+event.Index(len(batches))
	}
	recovery.HasMissingSegment, err = l.findMissingSegments()
	return recovery, err
}

// inspectSegments derives what the names of a non-empty directory leave out.
func (l *Log) inspectSegments(base event.LogPosition) error {
	for i := len(l.segments) - 1; i >= 0 && l.writer.clusterID.IsZero(); i-- {
		fileHeader, err := l.readSegmentHeader(l.segments[i])
		if err != nil {
			return err
		}
		l.writer.clusterID = fileHeader.clusterID
	}
	// The first segment's name is known even if its file is missing.
	if l.segments[0].previous.Index > base.Index {
		l.segments = slices.Insert(l.segments, 0, descriptor{previous: base})
	}
	return nil
}

// recoverLogPosition shortens the log until it ends with an intact batch and its remaining gaps are
// committed, and records those as damage. Each pass scans the tail below the previous cut.
func (l *Log) recoverLogPosition(config LogConfig) (commitIndex, durableIndex event.Index, err error) {
	endIndex := cmp.Or(config.TruncateFrom, maxIndex)
	durableIndex = max(config.DurableIndex, max(config.TruncateFrom, 1)-1)
	var unreadableEnd int64
	for l.discardSegments(endIndex); len(l.segments) > 0; l.discardSegments(endIndex) {
		tail, err := l.summarizeTail(endIndex, commitIndex)
		if err != nil {
			return 0, 0, err
		}
		firstIndex := l.getLastSegment().getFirstIndex()
		durableIndex = max(durableIndex, tail.syncedIndex, firstIndex)
		unreadableEnd = max(unreadableEnd, tail.unreadableEnd)
		// Records after a torn one were never acknowledged, so their commit indexes are
		// ignored: a power loss alone must not leave damage to repair.
		if i := tail.findTornGap(durableIndex); i >= 0 {
			endIndex = tail.gaps[i].First
			continue
		}
		commitIndex = tail.commitIndex
		if i := slices.IndexFunc(tail.gaps, func(gap Range) bool { return gap.Last > commitIndex }); i >= 0 {
			endIndex = tail.gaps[i].First
			continue
		}
		if tail.index.isEmpty() {
			endIndex = firstIndex
			continue
		}
		// An unreadable block after the log position may hold acknowledged batches. If it is in a segment
		// that an earlier pass discarded, durableIndex is above the log position already.
		if end := tail.index.end; unreadableEnd > end.position && config.TruncateFrom == 0 {
			durableIndex = max(durableIndex, end.logPosition.Index+1)
		}
		l.lastIndex, l.damage, l.writer.salt = tail.index, tail.gaps, tail.salt
		break
	}
	return commitIndex, durableIndex, nil
}

// summarizeTail summarizes the last segment, and adds the gaps and commit indexes of as many
// earlier ones as hold batches that are not known to be committed.
func (l *Log) summarizeTail(endIndex, commitIndex event.Index) (summary, error) {
	tail, err := l.summarizeDurable(l.getLastSegment(), readMode{}, endIndex)
	if err != nil {
		return summary{}, err
	}
	tail.commitIndex = max(tail.commitIndex, commitIndex)
	for i := len(l.segments) - 1; i > 0 && l.segments[i].previous.Index > tail.commitIndex; i-- {
		sealed, err := l.summarizeDurable(l.segments[i-1], readMode{isSealed: true}, maxIndex)
		if err != nil {
			return summary{}, err
		}
		sealed.checkEnd(l.segments[i-1], l.segments[i].previous)
		for _, gap := range sealed.gaps {
			tail.addGap(gap)
		}
		if !sealed.index.isEmpty() {
			tail.commitIndex = max(tail.commitIndex, sealed.commitIndex)
		}
	}
	return tail, nil
}

// summarizeDurable scans what the disk holds, which the page cache may contradict.
func (l *Log) summarizeDurable(segment descriptor, mode readMode, endIndex event.Index) (summary, error) {
	reader, err := l.openReader(segment, mode)
	if err != nil {
		return summary{}, err
	}
	defer reader.close()
	if reader.file != nil {
		if err := vfs.SyncAndDropCache(reader.file); err != nil {
			return summary{}, err
		}
	}
	result, err := summarizeSegment(reader, segment, endIndex, getStrideBytes(l.segmentBytes))
	return result, errors.Join(err, reader.dropCache())
}

// findMissingSegments loads the index of the first segment and of each one before a skipped
// sequence number, which records the batches that they lack as damage.
func (l *Log) findMissingSegments() (isMissing bool, err error) {
	for i := 1; i < len(l.segments); i++ {
		isSkipped := l.segments[i].sequence != l.segments[i-1].sequence+1
		if !isSkipped && i > 1 {
			continue
		}
		segment, reader, err := l.openView(newIndexTarget(l.segments[i].previous.Index))
		if errors.Is(err, syscall.EIO) {
			continue // The file exists, and ScrubNext reports that it cannot be opened.
		} else if err != nil {
			return false, err
		}
		isMissing = isMissing || reader.file == nil || isSkipped && segment.index.end.logPosition != segment.end
		reader.close()
	}
	return isMissing, nil
}
