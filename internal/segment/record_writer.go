package segment

import (
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/vfs"
)

// maxRetainedBufferBytes bounds the encoding buffer that is kept between writes.
const maxRetainedBufferBytes = 8 << 20

// recordWriter appends records to the last segment of a Log or Cache.
type recordWriter struct {
	clusterID   event.ClusterID
	strideBytes int64
	// file is nil while no segment is open.
	file   vfs.File
	salt   uint64
	buffer []byte
}

// writeRecords writes batches at the end of index with one system call, after a header if the
// segment is empty, and returns the extended index.
func (w *recordWriter) writeRecords(index sparseIndex, batches []event.Batch, syncedIndex event.Index) (sparseIndex, error) {
	buffer, position := w.buffer[:0], index.end.position
	if index.isEmpty() {
		buffer, position = appendHeader(buffer, w.clusterID, w.salt), 0
	}
	for _, batch := range batches {
		current := record{batch: batch, previous: index.end.tip, position: index.end.position, syncedIndex: syncedIndex, salt: w.salt}
		buffer = current.appendTo(buffer)
		index.addRecord(&current, w.strideBytes)
	}
	if cap(buffer) <= maxRetainedBufferBytes {
		w.buffer = buffer
	}
	_, err := w.file.WriteAt(buffer, position)
	return index, err
}

func (w *recordWriter) closeFile() {
	if w.file != nil {
		w.file.Close()
		w.file = nil
	}
}
