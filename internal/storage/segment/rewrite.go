package segment

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// rewriteSegment atomically replaces a segment's file, which may be missing, with a copy of its
// first copyBytes. Unless applyPatch is nil, it modifies the copy first.
//
// A block that fails to read may be intact, and the copy lacks its bytes. Without applyPatch that is an
// error. applyPatch must fail unless the copy is complete although source.unreadableEnd is above 0.
func (d directory) rewriteSegment(segment descriptor, mode readMode, copyBytes int64, applyPatch func(source *fileReader, output vfs.File) error) (err error) {
	source, err := d.openReader(segment, mode)
	if err != nil {
		return err
	}
	defer source.close()
	path := d.getSegmentPath(segment)
	temporaryPath := path + vfs.TemporarySuffix
	output, err := d.fileSystem.Create(temporaryPath)
	if err != nil {
		return err
	}
	defer func() {
		output.Close()
		if err != nil {
			// The next open removes the file if this fails.
			_ = d.fileSystem.Remove(temporaryPath)
		}
	}()
	copyBytes = min(copyBytes, source.size)
	for position := int64(0); position < copyBytes; position += scanChunkBytes {
		chunk, err := source.readRange(position, min(scanChunkBytes, copyBytes-position))
		if err != nil {
			return err
		}
		if err := writeTemporary(output, chunk, position); err != nil {
			return err
		}
	}
	if applyPatch != nil {
		if err := applyPatch(source, output); err != nil {
			return err
		}
	} else if source.unreadableEnd > 0 {
		return newUnreadableError(path, source)
	}
	if err := output.Sync(); err != nil {
		return vfs.WrapWriteFailure(err)
	}
	return vfs.WrapWriteFailure(vfs.RenameDurably(d.fileSystem, temporaryPath, path))
}

func newUnreadableError(path string, reader *fileReader) error {
	return fmt.Errorf("read the block at byte %d of %s: %w", reader.unreadableEnd-vfs.BlockBytes, path, syscall.EIO)
}

// writeTemporary writes to a file that is not yet part of the log, so a full disk is retriable.
func writeTemporary(file vfs.File, data []byte, position int64) error {
	_, err := file.WriteAt(data, position)
	if errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return vfs.WrapWriteFailure(err)
}
