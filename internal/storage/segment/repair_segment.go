package segment

import (
	"errors"
	"io"
	"math"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// repairSegment rewrites one segment with the batches of source through lastIndex that belong
// in it. Records keep their positions, so sparse indexes stay valid.
func (l *Log) repairSegment(source *spoolReader, lastIndex event.Index) error {
	firstIndex := source.batch.Index()
	owner, reader, err := l.openView(newIndexTarget(firstIndex))
	if err != nil {
		return err
	}
	reader.close()
	next, err := l.findRepairStart(&owner, source.batch)
	if err != nil {
		return err
	}
	// Damage through the end of a sealed segment may span missing files, which are created again.
	segment, isThroughEnd := owner.descriptor, owner.isSealed && lastIndex >= owner.end.Index
	copyBytes, maxBytes := int64(math.MaxInt64), int64(math.MaxInt64)
	if isThroughEnd {
		if next == owner.index.end && !hasRoomFor(source.batch, next.position, l.segmentBytes) {
			segment, next.position = descriptor{previous: next.logPosition, sequence: owner.sequence + 1}, headerBytes
		}
		copyBytes, maxBytes = next.position, max(l.segmentBytes, next.position+getRecordBytes(source.batch))
	} else if !owner.isSealed && !l.needsTrim {
		copyBytes = owner.index.end.position // Only preallocated space follows.
	}
	var partialBlock []byte
	err = l.rewriteSegment(segment, owner.readMode, copyBytes, func(original *fileReader, output vfs.File) error {
		salt, err := l.restoreHeader(original, output)
		for err == nil && source.batch != nil && next.logPosition.Index < owner.end.Index && hasRoomFor(source.batch, next.position, maxBytes) {
			repaired := record{batch: source.batch, previous: next.logPosition, position: next.position, syncedIndex: maxIndex, salt: salt}
			if err := writeTemporary(output, repaired.appendTo(nil), repaired.position); err != nil {
				return err
			}
			next = boundary{logPosition: repaired.batch.LogPosition(), position: repaired.getEndPosition()}
			err = source.readNextBatch()
		}
		if err == nil && !owner.isSealed {
			// The next Append cannot retry a read error, but a repair can.
			partialBlock, err = readPartialBlock(output, owner.index.end.position)
		}
		if err != nil || original.unreadableEnd == 0 {
			return err
		}
		copied := owner
		if copied.descriptor = segment; isThroughEnd {
			copied.end = next.logPosition
		}
		return l.verifyCopy(&copied, original, output, Range{First: firstIndex, Last: next.logPosition.Index})
	})
	if err != nil {
		return err
	}
	if isThroughEnd {
		err = l.rebuildIndex(segment)
	} else if !owner.isSealed {
		l.writer.closeFile()
		l.writer.replacedPartialBlock = partialBlock
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if segment != owner.descriptor {
		l.segments = slices.Insert(l.segments, slices.Index(l.segments, owner.descriptor)+1, segment)
	}
	l.damage = removeRange(l.damage, Range{First: firstIndex, Last: next.logPosition.Index})
	l.repairSpans = removeRange(l.repairSpans, Range{First: firstIndex, Last: next.logPosition.Index})
	l.invalidateReads()
	return err
}

// readPartialBlock returns the bytes of output from the last block boundary to endPosition. Those that a short file lacks are zero.
func readPartialBlock(output vfs.File, endPosition int64) ([]byte, error) {
	block := make([]byte, endPosition%vfs.BlockBytes)
	if _, err := output.ReadAt(block, vfs.RoundDownToBlock(endPosition)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return block, nil
}

// verifyCopy fails unless output, a copy of original that lacks its unreadable blocks, has every batch of segment.
// It then lists the missing batches as damaged, and joins them with repaired in repairSpans, so that the next
// repair replaces all unreadable blocks together. Separate repairs would each fail on the blocks of the others.
func (l *Log) verifyCopy(segment *view, original *fileReader, output vfs.File, repaired Range) error {
	size, err := output.Size()
	if err != nil {
		return err
	}
	copied, err := summarizeSegment(&fileReader{file: output, size: size}, segment.descriptor, segment.end.Index+1, getStrideBytes(l.segmentBytes))
	if err != nil {
		return err
	}
	if copied.checkEnd(segment.descriptor, segment.end); len(copied.gaps) > 0 {
		for _, gap := range copied.gaps {
			l.recordDamage(segment.generation, gap)
		}
		l.mutex.Lock()
		l.repairSpans = addRange(l.repairSpans, Range{First: min(repaired.First, copied.gaps[0].First), Last: max(repaired.Last, copied.gaps[len(copied.gaps)-1].Last)})
		l.mutex.Unlock()
	}
	// Until they are trimmed, the bytes after the log position decide whether the next OpenLog reports a loss.
	if len(copied.gaps) > 0 || !segment.isSealed && l.needsTrim && original.unreadableEnd > segment.index.end.position {
		return newUnreadableError(l.getSegmentPath(segment.descriptor), original)
	}
	return nil
}

// rebuildIndex saves the index of a sealed segment whose end was just verified. Without it,
// loadIndex distrusts that end for as long as the next segment is missing.
func (l *Log) rebuildIndex(segment descriptor) error {
	rebuilt, err := l.summarizeDurable(segment, readMode{isSealed: true}, maxIndex)
	if err == nil {
		l.saveIndex(segment, rebuilt.index)
	}
	return err
}

// findRepairStart returns the boundary in owner before a batch that is known to be on the checksum chain.
func (l *Log) findRepairStart(owner *view, batch event.Batch) (boundary, error) {
	if batch.Index() == owner.getFirstIndex() {
		return boundary{logPosition: owner.previous, position: headerBytes}, CheckContinuity(owner.previous, []event.Batch{batch})
	}
	predecessor, err := l.readRecordAt(batch.Index() - 1)
	if err != nil {
		return boundary{}, err
	}
	if !batch.Follows(predecessor.batch.LogPosition()) {
		// The file is an old version whose last batches were later truncated.
		l.recordDamage(owner.generation, Range{First: owner.getFirstIndex(), Last: batch.Index()})
		return boundary{}, ErrDamaged
	}
	return boundary{logPosition: predecessor.batch.LogPosition(), position: predecessor.getEndPosition()}, nil
}

// restoreHeader writes a header with the salt of the original's surviving records.
func (l *Log) restoreHeader(original *fileReader, output vfs.File) (salt uint64, err error) {
	if salt, err = l.selectSalt(original); err != nil {
		return 0, err
	}
	return salt, writeTemporary(output, appendHeader(nil, l.writer.clusterID, salt), 0)
}

// selectSalt returns the salt for records that are added to a segment, which may be damaged.
func (l *Log) selectSalt(reader *fileReader) (uint64, error) {
	if surviving, err := newFileScanner(reader).readRecord(); !errors.Is(err, io.EOF) {
		return surviving.salt, err
	}
	fileHeader, err := reader.readHeader()
	if !fileHeader.isIntact {
		return l.writer.salt, err
	}
	return fileHeader.salt, nil
}
