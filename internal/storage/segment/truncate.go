package segment

import (
	"bytes"
	"errors"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// FindLogPosition describes the log through index. If a stored batch reports index+1 as committed, it
// needs batch index or the next to be intact.
func (l *Log) FindLogPosition(index event.Index) (event.LogPosition, error) {
	end, err := l.findBoundary(index)
	return end.logPosition, err
}

// findBoundary returns the boundary after batch index. Its position is in the segment of that
// batch, or is the start of the next segment.
func (l *Log) findBoundary(index event.Index) (boundary, error) {
	if index == l.lastIndex.end.logPosition.Index {
		return l.lastIndex.end, nil
	}
	if base := l.getBase(); index == base.Index {
		return boundary{logPosition: base}, nil
	}
	found, err := l.readRecordAt(index)
	if err == nil {
		return boundary{logPosition: found.batch.LogPosition(), position: found.getEndPosition()}, nil
	}
	if !errors.Is(err, ErrDamaged) {
		return boundary{}, err
	}
	if next, err := l.readRecordAt(index + 1); err == nil {
		return boundary{logPosition: next.previous, position: next.position}, nil
	}
	if i, exists := l.uncommitted.searchIndex(index); exists {
		return l.uncommitted[i], nil
	}
	return boundary{}, err
}

// Truncate durably removes the batches from index from, which is at least 1.
//
// It is not atomic, and a partial truncation looks like damage. The caller must therefore
// record from durably before the call, and pass it as LogConfig.TruncateFrom until a call succeeds.
func (l *Log) Truncate(from event.Index) error {
	if from = max(from, l.getBase().Index+1); from <= l.lastIndex.end.logPosition.Index {
		if err := l.hideBatches(from); err != nil {
			return err
		}
	}
	return l.trimFiles()
}

// hideBatches truncates the catalog. That precedes any change to the files, so that no reader
// mistakes the change for damage.
func (l *Log) hideBatches(from event.Index) error {
	end, err := l.findBoundary(from - 1)
	if err != nil {
		return err
	}
	// The segment that is responsible for anchorIndex becomes the last.
	anchorIndex := from - 1
	if end.position == headerBytes {
		anchorIndex = from
	}
	index := sparseIndex{end: end}
	if anchorIndex > l.getBase().Index {
		segment, reader, err := l.openView(newIndexTarget(anchorIndex))
		if err != nil {
			return err
		}
		salt, err := l.selectSalt(reader)
		reader.close()
		if err != nil {
			return err
		}
		// After a read error, salt may not be that of the segment's records.
		if segment.isSealed && reader.unreadableEnd > 0 {
			return newUnreadableError(l.getSegmentPath(segment.descriptor), reader)
		}
		index, l.writer.salt = segment.index.cloneThrough(end), salt
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.discardSegments(anchorIndex + 1)
	l.lastIndex, l.needsTrim = index, true
	l.damage = removeRange(l.damage, Range{First: from, Last: maxIndex})
	l.invalidateReads()
	return nil
}

// discardSegments schedules the removal of the segments that start at or after from.
func (l *Log) discardSegments(from event.Index) {
	keptCount := countSegmentsBefore(l.segments, from)
	if keptCount < len(l.segments) {
		l.discardedSegments = append(l.discardedSegments, l.segments[keptCount:]...)
		l.segments, l.wasLastSealed = l.segments[:keptCount], keptCount > 0
	}
}

// trimFiles durably removes all bytes beyond the log position. Otherwise an intact record of a torn or
// truncated write could reappear after newer records that end exactly where it starts.
func (l *Log) trimFiles() error {
	if !l.needsTrim {
		return nil
	}
	l.writer.closeFile()
	if len(l.segments) > 0 {
		if err := l.trimLastSegment(); err != nil {
			return err
		}
	}
	for _, segment := range l.discardedSegments {
		if err := l.removeSegment(segment); err != nil {
			return vfs.WrapWriteFailure(err)
		}
	}
	if len(l.discardedSegments) > 0 {
		if err := l.fileSystem.SyncDirectory(l.path); err != nil {
			return vfs.WrapWriteFailure(err)
		}
	}
	l.discardedSegments, l.needsTrim, l.wasLastSealed = nil, false, false
	return nil
}

func (l *Log) trimLastSegment() error {
	segment, size := l.getLastSegment(), l.lastIndex.end.position
	file, err := l.fileSystem.OpenReadWrite(l.getSegmentPath(segment))
	if err != nil {
		return err
	}
	defer file.Close()
	linkCount, err := file.CountLinks()
	if err != nil {
		return err
	}
	// A second link means that the file is a sealed segment of another replica.
	if l.wasLastSealed || linkCount > 1 {
		if err := vfs.RemoveIfExists(l.fileSystem, l.getIndexPath(segment)); err != nil {
			return err
		}
		return l.rewriteSegment(segment, readMode{}, size, nil)
	}
	isZeroed, err := l.zeroLastSegment(file, size)
	if err == nil && !isZeroed {
		err = vfs.WrapWriteFailure(file.Truncate(size))
	}
	if err != nil {
		return err
	}
	return vfs.WrapWriteFailure(file.Sync())
}

// zeroLastSegment overwrites the nonzero bytes of file from position on. Unlike a truncation, that keeps the preallocated
// space, which a full disk would not return. A crash leaves what a torn write of the same records could have left.
// isZeroed is false if a block is unreadable, or if the file system needs free space to overwrite one.
func (l *Log) zeroLastSegment(file vfs.File, position int64) (isZeroed bool, err error) {
	reader, err := l.openReader(l.getLastSegment(), readMode{})
	if err != nil {
		return false, err
	}
	defer reader.close()
	buffer := vfs.NewAlignedBuffer(int(vfs.RoundUpToBlock(min(scanChunkBytes, reader.size))) + vfs.BlockBytes)
	for ; position < reader.size; position += scanChunkBytes {
		reader.spareBuffer = buffer
		chunk, err := reader.readRange(position, scanChunkBytes)
		if err != nil || reader.unreadableEnd > 0 {
			return false, err
		}
		if countNonZeroBytes(chunk) == 0 {
			continue
		}
		chunk = bytes.TrimRight(chunk, "\x00")
		clear(chunk)
		if _, err := file.WriteAt(chunk, position); errors.Is(err, syscall.ENOSPC) {
			return false, nil
		} else if err != nil {
			return false, vfs.WrapWriteFailure(err)
		}
	}
	return true, nil
}

// DiscardLostBatches removes whatever lies beyond the log position, so that the next OpenLog does not
// report Recovery.HasLostBatches again. It must not overlap Append.
func (l *Log) DiscardLostBatches() error { return l.trimFiles() }
