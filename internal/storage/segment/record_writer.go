package segment

import (
	"bytes"
	"errors"
	"io"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// recordWriter appends records to the last segment of a Log or Cache.
//
// A Log uses direct I/O, so each of its writes covers whole blocks:
//
//	| partial block: earlier records | new records | zeros |
//
// The earlier records may be acknowledged. They are rewritten with the same bytes, as the page
// cache would do, so they survive whichever sectors of a torn write reach the disk.
type recordWriter struct {
	clusterID   event.ClusterID
	strideBytes int64
	// file is nil while no segment is open.
	file     vfs.File
	isDirect bool
	// partialBlock holds the file's bytes from the last block boundary to the end of the
	// records. It is empty unless isDirect.
	partialBlock []byte
	// replacedPartialBlock is the partialBlock of the file with which a repair has just replaced the
	// last segment, or nil. It saves openDirect a read. closeFile discards it.
	replacedPartialBlock []byte
	salt                 uint64
	buffer               []byte
}

// openDirect opens a segment whose records end at endPosition, which is 0 for a new file.
func (w *recordWriter) openDirect(fileSystem vfs.FS, path string, endPosition int64) error {
	replaced := w.replacedPartialBlock
	w.closeFile()
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return err
	}
	block, partialBytes := w.getBuffer(vfs.BlockBytes), int(endPosition%vfs.BlockBytes)
	if err = file.EnableDirectIO(); len(replaced) == partialBytes {
		copy(block, replaced)
	} else if err == nil && partialBytes > 0 {
		var length int
		if length, err = file.ReadAt(block, vfs.RoundDownToBlock(endPosition)); errors.Is(err, syscall.EIO) {
			length, err = file.ReadAt(block, vfs.RoundDownToBlock(endPosition))
		}
		if errors.Is(err, io.EOF) && length >= partialBytes {
			err = nil
		}
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	w.file, w.isDirect, w.partialBlock = file, true, append(w.partialBlock[:0], block[:partialBytes]...)
	return nil
}

// getBuffer returns aligned memory with arbitrary contents.
func (w *recordWriter) getBuffer(length int64) []byte {
	if length > maxRetainedBufferBytes {
		return vfs.NewAlignedBuffer(int(length))
	}
	if length > int64(len(w.buffer)) {
		w.buffer = vfs.NewAlignedBuffer(int(min(2*length, maxRetainedBufferBytes)))
	}
	return w.buffer[:length]
}

// writeRecords writes batches at the end of index with one system call, after a header if the
// segment is empty, and returns the extended index. A Log's write with a sector of zeros takes a sync and a second call.
func (w *recordWriter) writeRecords(index sparseIndex, batches []event.Batch, syncedIndex event.Index) (sparseIndex, error) {
	start, end := index.end.position-int64(len(w.partialBlock)), index.end.position
	if index.isEmpty() {
		start = 0
	}
	for _, batch := range batches {
		end += getRecordBytes(batch)
	}
	if w.isDirect {
		end = vfs.RoundUpToBlock(end)
	}
	buffer := w.getBuffer(end - start)
	encoded := append(buffer[:0], w.partialBlock...)
	if index.isEmpty() {
		encoded = appendHeader(buffer[:0], w.clusterID, w.salt)
	}
	var current record
	for _, batch := range batches {
		current = record{batch: batch, previous: index.end.logPosition, position: index.end.position, syncedIndex: syncedIndex, salt: w.salt}
		encoded = current.appendTo(encoded)
		index.addRecord(&current, w.strideBytes)
	}
	clear(buffer[len(encoded):])
	if syncedIndex < index.end.logPosition.Index && resemblesTornWrite(encoded) {
		if err := w.syncWithoutLastRecord(buffer, start, current); err != nil {
			return index, err
		}
		blockStart := vfs.RoundDownToBlock(current.position)
		buffer, start = buffer[blockStart-start:][:vfs.BlockBytes], blockStart
	}
	if w.isDirect {
		w.partialBlock = append(w.partialBlock[:0], encoded[vfs.RoundDownToBlock(int64(len(encoded))):]...)
	}
	_, err := w.file.WriteAt(buffer, start)
	return index, err
}

// syncWithoutLastRecord makes buffer, which starts at position start, durable except for the bytes of last in its first sector.
// No scanner finds last until the caller writes that sector, so last is changed to state that its own index is durable.
func (w *recordWriter) syncWithoutLastRecord(buffer []byte, start int64, last record) error {
	last.syncedIndex = last.batch.Index()
	withheld := last.appendTo(buffer[last.position-start:][:0])[:vfs.SectorBytes-last.position%vfs.SectorBytes]
	contents := bytes.Clone(withheld)
	clear(withheld)
	defer copy(withheld, contents)
	if _, err := w.file.WriteAt(buffer, start); err != nil {
		return err
	}
	return w.file.Sync()
}

func (w *recordWriter) closeFile() {
	w.replacedPartialBlock = nil
	if w.file != nil {
		w.file.Close()
		w.file = nil
	}
}
