package segment

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// spool describes a temporary file of concatenated batches that replace a prefix of one damaged
// range. Only the range's last batch can be checked against the local log, so nothing is
// installed before that batch arrives.
type spool struct {
	logPosition event.LogPosition
	size        int64
}

func (d directory) getSpoolPath(first event.Index) string {
	return filepath.Join(d.path, fmt.Sprintf("repair-%d%s", first, vfs.TemporarySuffix))
}

func (d directory) extendSpool(first event.Index, current spool, batches []event.Batch) (spool, error) {
	openFile := d.fileSystem.Create
	if current.size > 0 {
		if err := CheckContinuity(current.logPosition, batches[:1]); err != nil {
			return spool{}, err
		}
		openFile = d.fileSystem.OpenReadWrite
	}
	file, err := openFile(d.getSpoolPath(first))
	if err != nil {
		return spool{}, err
	}
	defer file.Close()
	data := slices.Concat(batches...)
	return spool{logPosition: batches[len(batches)-1].LogPosition(), size: current.size + int64(len(data))}, writeTemporary(file, data, current.size)
}

// spoolReader iterates over the batches of a spool, verifying each.
type spoolReader struct {
	file           vfs.File
	position, size int64
	// batch is the current batch, or nil at the end.
	batch event.Batch
}

func (r *spoolReader) readNextBatch() error {
	if r.batch = nil; r.position == r.size {
		return nil
	}
	buffer := make([]byte, event.BatchHeaderBytes)
	if _, err := r.file.ReadAt(buffer, r.position); err != nil {
		return err
	}
	length, err := event.ParseBatchLength(buffer)
	if err != nil {
		return err
	}
	buffer = make([]byte, length)
	if _, err := r.file.ReadAt(buffer, r.position); err != nil {
		return err
	}
	r.position += int64(length)
	r.batch, err = event.ParseBatch(buffer)
	return err
}
