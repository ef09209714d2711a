package segment

import (
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// badSectorFS fails every read that reaches the block at position.
type badSectorFS struct {
	vfs.FS
	position int64
}

type badSectorFile struct {
	vfs.File
	position int64
}

func (b badSectorFS) Open(path string) (vfs.File, error) {
	file, err := b.FS.Open(path)
	return badSectorFile{File: file, position: b.position}, err
}

func (b badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= b.position && b.position < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return b.File.ReadAt(buffer, offset)
}

func TestSalvagerReportsAnUnreadableEnd(t *testing.T) {
	fileSystem := vfs.NewMemory()
	log, _, err := OpenLog(LogConfig{FS: fileSystem, Directory: "/log", SegmentBytes: 16 * vfs.BlockBytes})
	segmenttest.RequireNoError(t, err)
	// The second batch starts exactly at the second block, so that nothing of it is readable.
	first := segmenttest.BuildBatch(event.LogPosition{}, 1, 0, make([]byte, 1000))
	first = segmenttest.BuildBatch(event.LogPosition{}, 1, 0, make([]byte, 1000+vfs.BlockBytes-headerBytes-getRecordBytes(first)))
	segmenttest.RequireNoError(t, log.Append([]event.Batch{first}))
	segmenttest.RequireNoError(t, log.Append([]event.Batch{segmenttest.BuildBatch(first.LogPosition(), 1, 0, []byte("last"))}))

	intact, err := NewSalvager(fileSystem, "/log", event.LogPosition{}, 0)
	if err != nil || intact.Last.Index != 2 || intact.DamagedTailBytes != 0 {
		t.Fatalf("NewSalvager returned %+v and %v for the intact log", intact, err)
	}
	damaged, err := NewSalvager(badSectorFS{FS: fileSystem, position: vfs.BlockBytes}, "/log", event.LogPosition{}, 0)
	if err != nil || damaged.Last.Index != 1 || damaged.DamagedTailBytes != vfs.BlockBytes {
		t.Errorf("NewSalvager returned %+v and %v, expected batch 1 and one damaged block", damaged, err)
	}
}

func TestVerifyReportsAnUnreadableLastSegment(t *testing.T) {
	fileSystem := vfs.NewMemory()
	log, _, err := OpenLog(LogConfig{FS: fileSystem, Directory: "/log", SegmentBytes: 16 * vfs.BlockBytes})
	segmenttest.RequireNoError(t, err)
	first := segmenttest.BuildBatch(event.LogPosition{}, 1, 0, []byte("first"))
	segmenttest.RequireNoError(t, log.Append([]event.Batch{first}))
	segmenttest.RequireNoError(t, log.Append([]event.Batch{segmenttest.BuildBatch(first.LogPosition(), 1, 0, make([]byte, vfs.BlockBytes))}))
	if report, err := Verify(badSectorFS{FS: fileSystem, position: vfs.BlockBytes}, "/log", event.LogPosition{}, 0); err != nil || len(report.Damage) != 1 {
		t.Errorf("Verify returned %+v and %v, expected one finding", report, err)
	}
}
