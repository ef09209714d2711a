package segment

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

type readMode struct {
	// isSealed is false for the last segment; see fillUnreadableBlock.
	isSealed bool
	// isCold bypasses the page cache.
	isCold bool
}

// fileReader reads one segment. Each lookup opens its own, so idle segments hold no descriptor.
// A missing file reads as an empty one.
type fileReader struct {
	readMode
	file vfs.File // nil if the file is missing
	size int64
	// isCache stops scanners at the first bad bytes. A Cache has no secret salt, so a search
	// for the next record could find one forged inside an event.
	isCache bool
	// spareBuffer, if it is long enough, replaces the new buffer of one readRange.
	spareBuffer []byte
	// unreadableEnd is the end of the last block that fillUnreadableBlock replaced, or 0.
	unreadableEnd int64
	// hasReadError is that of the directory.
	hasReadError *atomic.Bool
}

func (d directory) openReader(segment descriptor, mode readMode) (*fileReader, error) {
	file, err := d.fileSystem.Open(d.getSegmentPath(segment))
	if errors.Is(err, syscall.EIO) {
		file, err = d.fileSystem.Open(d.getSegmentPath(segment))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return &fileReader{}, nil
	} else if err != nil {
		return nil, err
	}
	size, err := file.Size()
	// Cached pages of a Log's last segment would have to be invalidated by each direct write.
	if err == nil && (mode.isCold || !mode.isSealed && !d.isCache()) {
		err = file.EnableDirectIO()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &fileReader{readMode: mode, file: file, size: size, isCache: d.isCache(), hasReadError: d.hasReadError}, nil
}

func (r *fileReader) close() {
	if r.file != nil {
		r.file.Close()
	}
}

// readRange returns a new buffer with the bytes from position, fewer than length at the end of the file.
func (r *fileReader) readRange(position, length int64) ([]byte, error) {
	length = min(length, r.size-position)
	if length <= 0 {
		return nil, nil
	}
	start := vfs.RoundDownToBlock(position)
	var buffer []byte
	if bufferLength := int(vfs.RoundUpToBlock(position+length) - start); bufferLength <= len(r.spareBuffer) {
		buffer, r.spareBuffer = r.spareBuffer[:bufferLength], nil
	} else {
		buffer = vfs.NewAlignedBuffer(bufferLength)
	}
	if err := r.fillBuffer(buffer, start); err != nil {
		return nil, err
	}
	return buffer[position-start:][:length:length], nil
}

// fillBuffer reads whole blocks.
func (r *fileReader) fillBuffer(buffer []byte, position int64) error {
	byteCount, err := r.file.ReadAt(buffer, position)
	clear(buffer[byteCount:])
	if err == nil || errors.Is(err, io.EOF) {
		return nil
	}
	if r.isCache && !r.isSealed || !errors.Is(err, syscall.EIO) {
		return err
	}
	for block := range slices.Chunk(buffer, vfs.BlockBytes) {
		if _, err := r.file.ReadAt(block, position); err != nil && !errors.Is(err, io.EOF) {
			r.fillUnreadableBlock(block)
			r.unreadableEnd = max(r.unreadableEnd, position+vfs.BlockBytes)
		}
		position += vfs.BlockBytes
	}
	return nil
}

// fillUnreadableBlock turns a read error into damage that fails verification and can be repaired.
// In the last segment it avoids zeros, which would pass for a torn write.
func (r *fileReader) fillUnreadableBlock(block []byte) {
	if r.hasReadError != nil {
		r.hasReadError.Store(true)
	}
	if r.isSealed {
		clear(block)
	} else {
		copy(block, bytes.Repeat([]byte{0xff}, len(block)))
	}
}

// dropCache makes later reads come from the disk.
func (r *fileReader) dropCache() error {
	if r.file == nil {
		return nil
	}
	return r.file.DropCache(0, 0)
}

// hasNonZeroBytes reports whether anything but preallocated space follows position.
func (r *fileReader) hasNonZeroBytes(position int64) (bool, error) {
	for ; position < r.size; position += scanChunkBytes {
		chunk, err := r.readRange(position, scanChunkBytes)
		if err != nil || bytes.Count(chunk, []byte{0}) < len(chunk) {
			return err == nil, err
		}
	}
	return false, nil
}

// countUsedBytes returns the distance from position to the end of the last nonzero or unreadable byte.
func (r *fileReader) countUsedBytes(position int64) (int64, error) {
	end := position
	for start := position; start < r.size; start += scanChunkBytes {
		chunk, err := r.readRange(start, scanChunkBytes)
		if err != nil {
			return 0, err
		}
		if length := len(bytes.TrimRight(chunk, "\x00")); length > 0 {
			end = start + int64(length)
		}
	}
	return max(end, r.unreadableEnd) - position, nil
}

func (r *fileReader) readHeader() (header, error) {
	buffer, err := r.readRange(0, headerBytes)
	if err != nil {
		return header{}, err
	}
	return decodeHeader(buffer)
}

func (d directory) readSegmentHeader(segment descriptor) (header, error) {
	reader, err := d.openReader(segment, readMode{isSealed: true, isCold: true})
	if err != nil {
		return header{}, err
	}
	defer reader.close()
	return reader.readHeader()
}
