package segment

import (
	"bytes"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const unreadableTestSegmentBytes = 64 * vfs.BlockBytes

// buildZeroFilledLog returns 8 batches, each of which commits its predecessor and has sectors of zeros like a torn write.
func buildZeroFilledLog() (batches []event.Batch) {
	for commitIndex := range event.Index(8) {
		batches = append(batches, BuildBatch(GetTip(batches), 1, commitIndex, make([]byte, 3*vfs.BlockBytes)))
	}
	return batches
}

// findBlockInBatch returns the position of a block that holds only bytes of the batch at index.
func findBlockInBatch(batches []event.Batch, index event.Index) int64 {
	position := int64(headerBytes)
	for _, batch := range batches[:index-1] {
		position += getRecordBytes(batch)
	}
	return vfs.RoundUpToBlock(position + vfs.BlockBytes)
}

// badSegmentFS has the bad sector only in segments.
type badSegmentFS struct{ badSectorFS }

func (b *badSegmentFS) Open(path string) (vfs.File, error) {
	if strings.HasSuffix(path, logSuffix) {
		return b.badSectorFS.Open(path)
	}
	return b.FS.Open(path)
}

func TestUnreadableCommittedBlockOfTheLastSegmentIsRepaired(t *testing.T) {
	batches := buildZeroFilledLog()
	for _, position := range []int64{0, findBlockInBatch(batches, 3)} {
		memory, _ := writeTestLog(t, unreadableTestSegmentBytes, batches)
		disk := &badSegmentFS{badSectorFS{FS: memory, position: position}}
		log, recovery := openTestLog(t, disk, unreadableTestSegmentBytes)
		if recovery.HasLostBatches || log.Tip() != GetTip(batches) || len(log.ListDamage()) != 1 {
			t.Fatalf("block %d: HasLostBatches is %t, the tip is %+v and damage is %v", position, recovery.HasLostBatches, log.Tip(), log.ListDamage())
		}
		RequireNoError(t, log.Repair(batches))
		disk.position = -1 // The repaired file has other sectors.
		RequireStored(t, log, batches)
	}
}

func TestScrubberFindsAnUnreadableBlockOfTheLastSegment(t *testing.T) {
	batches := buildZeroFilledLog()
	memory, _ := writeTestLog(t, unreadableTestSegmentBytes, batches)
	disk := &badSectorFS{FS: memory, position: -1}
	log, _ := openTestLog(t, disk, unreadableTestSegmentBytes)
	disk.position = findBlockInBatch(batches, 3)
	if scrubLog(t, log); !slices.Equal(log.ListDamage(), []Range{{3, 3}}) {
		t.Fatalf("damage is %v, expected batch 3", log.ListDamage())
	}
}

func TestUnreadableLastBatchIsNoTornWrite(t *testing.T) {
	batches := buildZeroFilledLog()
	memory, _ := writeTestLog(t, unreadableTestSegmentBytes, batches)
	disk := badSectorFS{FS: memory, position: findBlockInBatch(batches, 8)}
	log, recovery := openTestLog(t, disk, unreadableTestSegmentBytes)
	if !recovery.HasLostBatches || log.Tip() != batches[6].Tip() {
		t.Fatalf("HasLostBatches is %t and the tip is %+v, expected the loss of batch 8", recovery.HasLostBatches, log.Tip())
	}
	RequireNoError(t, log.Append(batches[7:]))
	log, _ = openTestLog(t, memory, unreadableTestSegmentBytes)
	RequireStored(t, log, batches)
}

func TestRepairKeepsTheEvidenceOfAnUnreadableLastBatch(t *testing.T) {
	batches := buildZeroFilledLog()
	batches[7] = BuildBatch(batches[6].Tip(), 1, 7, bytes.Repeat([]byte{'x'}, 3*vfs.BlockBytes))
	memory, _ := writeTestLog(t, unreadableTestSegmentBytes, batches)
	DamageBatch(t, memory, testDirectory, batches[1])
	log, _ := openTestLog(t, badSectorFS{FS: memory, position: findBlockInBatch(batches, 8)}, unreadableTestSegmentBytes)
	RequireNoError(t, log.Repair(batches))
	if log, recovery := openTestLog(t, memory, unreadableTestSegmentBytes); !recovery.HasLostBatches || len(log.ListDamage()) > 0 {
		t.Fatalf("HasLostBatches is %t and damage is %v after the repair of batch 2", recovery.HasLostBatches, log.ListDamage())
	}
}

// corruptInodeFS can neither open nor remove the file at path.
type corruptInodeFS struct {
	vfs.FS
	path string
}

func (c *corruptInodeFS) Open(path string) (vfs.File, error) {
	if path == c.path {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.EIO}
	}
	return c.FS.Open(path)
}

func (c *corruptInodeFS) Remove(path string) error {
	if path == c.path {
		return &fs.PathError{Op: "remove", Path: path, Err: syscall.EIO}
	}
	return c.FS.Remove(path)
}

func TestScrubberReportsAndPassesACorruptInode(t *testing.T) {
	batches := ExtendLog(nil, 1, 60, 0)
	for segmentIndex := range 2 {
		memory, original := writeTestLog(t, 2000, batches)
		nextBase := original.ListSegmentBases()[segmentIndex+1]
		DamageBatch(t, memory, testDirectory, batches[nextBase.Index])
		disk := &corruptInodeFS{FS: memory, path: ListPaths(t, memory, testDirectory, ".seg")[segmentIndex]}
		log, _ := openTestLog(t, disk, 2000)
		if scrubLog(t, log); len(log.ListOpenFailures()) != 1 || len(log.ListDamage()) != 1 {
			t.Fatalf("open failures are %v and damage is %v, expected one of each", log.ListOpenFailures(), log.ListDamage())
		}
		if RequireNoError(t, log.Repair(batches)); len(log.ListDamage()) > 0 {
			t.Fatalf("damage is %v after the repair", log.ListDamage())
		}
		if RequireNoError(t, log.DetachPrefix(nextBase)()); len(log.ListOpenFailures()) > 0 {
			t.Fatalf("open failures are %v after the removal of their segment", log.ListOpenFailures())
		}
		_, _, err := OpenLog(LogConfig{FS: disk, Directory: testDirectory, SegmentBytes: 2000, Base: nextBase})
		RequireNoError(t, err)
	}
}

func TestOpenFailureEndsWhenTheSegmentOpensAgain(t *testing.T) {
	memory, _ := writeTestLog(t, 2000, ExtendLog(nil, 1, 60, 0))
	disk := &corruptInodeFS{FS: memory, path: ListPaths(t, memory, testDirectory, ".seg")[1]}
	log, _ := openTestLog(t, disk, 2000)
	scrubLog(t, log)
	disk.path = ""
	if scrubLog(t, log); len(log.ListOpenFailures()) > 0 {
		t.Fatalf("open failures are %v", log.ListOpenFailures())
	}
}
