package dedup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// pageRecorder lists the pages of its files that were started and read.
type pageRecorder struct {
	vfs.FS
	startedPages, readPages []string
}

type recordedFile struct {
	vfs.File
	path     string
	recorder *pageRecorder
}

func (r *pageRecorder) Open(path string) (vfs.File, error) {
	file, err := r.FS.Open(path)
	return recordedFile{File: file, path: path, recorder: r}, err
}

func (f recordedFile) StartRead(offset, length int64) error {
	f.recorder.startedPages = append(f.recorder.startedPages, fmt.Sprint(f.path, " ", offset, length))
	return nil
}

func (f recordedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.recorder.readPages = append(f.recorder.readPages, fmt.Sprint(f.path, " ", offset, len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

func TestStartedReadsIncludeTheFirstOneOfTheLookup(t *testing.T) {
	f := newMigratedFixture(t)
	recorder := &pageRecorder{FS: f.disk}
	f.index.CloseIdleFiles()
	for _, current := range slices.Concat(f.index.runs, f.index.archived.summaries) {
		current.fs = recorder
	}
	readingCount := 0
	for requestID := range f.log.originals {
		*recorder = pageRecorder{FS: f.disk}
		f.index.StartReads(requestID)
		if _, err := f.checkID(requestID); err != nil || len(recorder.readPages) == 0 {
			requireNoError(t, err)
			continue
		}
		if readingCount++; !slices.Contains(recorder.startedPages, recorder.readPages[0]) {
			t.Fatalf("the lookup of %s read %v, and %v were started", requestID, recorder.readPages, recorder.startedPages)
		}
	}
	if readingCount == 0 {
		t.Fatal("no lookup read the disk")
	}
}
