package voterstore

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// fullFS reports no free space, which prevents merges, and counts the open files.
type fullFS struct {
	vfs.FS
	openCount, maxOpenCount int
}

func (*fullFS) GetFreeBytes(string) (int64, error) { return 0, nil }

func (f *fullFS) Open(path string) (vfs.File, error) {
	file, err := f.FS.Open(path)
	if err != nil {
		return nil, err
	}
	f.openCount++
	f.maxOpenCount = max(f.maxOpenCount, f.openCount)
	return countedFile{File: file, fs: f}, nil
}

type countedFile struct {
	vfs.File
	fs *fullFS
}

func (f countedFile) Close() error {
	f.fs.openCount--
	return f.File.Close()
}

func TestCheckpointOfManyRunsOpensABoundedNumberOfFiles(t *testing.T) {
	const runCount = maxOpenCheckpointFiles + 10
	var batches []event.Batch
	for range runCount {
		batches = append(batches, BuildBatch(GetLogPosition(batches), 3, 0, []byte("data")))
	}
	_, store := startIndexedVoter(t, batches[:1], 1)
	disk := &fullFS{FS: store.config.FS}
	store.config.FS = disk
	index := openIndex(t, store)
	for _, batch := range batches {
		RequireNoError(t, index.Insert(batch))
		index.SealTable()
		finishMaintenance(t, index)
	}
	index.Close()

	for _, stride := range []int{1, runCount - 2} {
		source, err := store.OpenCheckpoint(event.ClusterID{})
		RequireNoError(t, err)
		if len(source.Files) != runCount+2 {
			t.Fatalf("the checkpoint has %d files, expected %d runs and 2 others", len(source.Files), runCount)
		}
		for fileIndex := 0; fileIndex < len(source.Files); fileIndex += stride {
			source.CloseFilesBefore(fileIndex)
			_, err := source.ReadChunk(CheckpointPosition{FileIndex: fileIndex}, source.Files[fileIndex].Size)
			RequireNoError(t, err)
		}
		if source.Close(); disk.maxOpenCount > maxOpenCheckpointFiles || disk.openCount != 0 {
			t.Fatalf("%d files were open at once and %d remain open, expected at most %d and 0", disk.maxOpenCount, disk.openCount, maxOpenCheckpointFiles)
		}
	}
}
