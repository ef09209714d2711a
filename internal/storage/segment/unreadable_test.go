package segment

import (
	"bytes"
	"errors"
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
		batches = append(batches, BuildBatch(GetLogPosition(batches), 1, commitIndex, make([]byte, 3*vfs.BlockBytes)))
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
		if recovery.HasLostBatches || log.LogPosition() != GetLogPosition(batches) || len(log.ListDamage()) != 1 {
			t.Fatalf("block %d: HasLostBatches is %t, the tip is %+v and damage is %v", position, recovery.HasLostBatches, log.LogPosition(), log.ListDamage())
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
	if !recovery.HasLostBatches || log.LogPosition() != batches[6].LogPosition() {
		t.Fatalf("HasLostBatches is %t and the tip is %+v, expected the loss of batch 8", recovery.HasLostBatches, log.LogPosition())
	}
	RequireNoError(t, log.Append(batches[7:]))
	log, _ = openTestLog(t, memory, unreadableTestSegmentBytes)
	RequireStored(t, log, batches)
}

func TestRepairKeepsTheEvidenceOfAnUnreadableLastBatch(t *testing.T) {
	batches := buildZeroFilledLog()
	batches[7] = BuildBatch(batches[6].LogPosition(), 1, 7, bytes.Repeat([]byte{'x'}, 3*vfs.BlockBytes))
	memory, _ := writeTestLog(t, unreadableTestSegmentBytes, batches)
	DamageBatch(t, memory, testDirectory, batches[1])
	log, _ := openTestLog(t, badSectorFS{FS: memory, position: findBlockInBatch(batches, 8)}, unreadableTestSegmentBytes)
	if err := log.Repair(batches); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Repair returned %v, expected EIO", err)
	}
	if reopened, _ := openTestLog(t, memory.Clone(), unreadableTestSegmentBytes); reopened.LogPosition() != GetLogPosition(batches) {
		t.Fatalf("the tip is %+v after the read errors ended, expected batch 8", reopened.LogPosition())
	}
	RequireNoError(t, log.DiscardLostBatches())
	RequireNoError(t, log.Repair(batches))
	RequireStored(t, log, batches[:7])
}

// runOnLastAndSealedSegment calls check with a log whose first segment has the first 8 of batches, and no bad sector yet.
func runOnLastAndSealedSegment(t *testing.T, check func(t *testing.T, log *Log, disk *badSegmentFS, batches []event.Batch)) {
	for name, batchCount := range map[string]event.Index{"last": 8, "sealed": 30} {
		t.Run(name, func(t *testing.T) {
			var batches []event.Batch
			for commitIndex := range batchCount {
				batches = append(batches, BuildBatch(GetLogPosition(batches), 1, commitIndex, bytes.Repeat([]byte{'x'}, 3*vfs.BlockBytes)))
			}
			memory, _ := writeTestLog(t, unreadableTestSegmentBytes, batches)
			disk := &badSegmentFS{badSectorFS{FS: memory, position: -1}}
			log, _ := openTestLog(t, disk, unreadableTestSegmentBytes)
			check(t, log, disk, batches)
		})
	}
}

// readWithBadSector makes the batch at index unreadable, and lists it as damaged.
func readWithBadSector(t *testing.T, log *Log, disk *badSegmentFS, batches []event.Batch, index event.Index) {
	t.Helper()
	disk.position = findBlockInBatch(batches, index)
	if _, err := log.Read(index, index, 0); !errors.Is(err, ErrDamaged) {
		t.Fatalf("Read returned %v, expected ErrDamaged", err)
	}
}

func TestRepairKeepsABlockThatItCanNeitherReadNorReplace(t *testing.T) {
	runOnLastAndSealedSegment(t, func(t *testing.T, log *Log, disk *badSegmentFS, batches []event.Batch) {
		readWithBadSector(t, log, disk, batches, 2)
		disk.position = findBlockInBatch(batches, 5)
		err := log.Repair(batches[1:2])
		reopened, _ := openTestLog(t, disk.FS, unreadableTestSegmentBytes)
		RequireStored(t, reopened, batches)
		if !errors.Is(err, syscall.EIO) || !slices.Equal(log.ListDamage(), []Range{{2, 5}}) {
			t.Fatalf("Repair returned %v and damage is %v, expected EIO and batches 2 to 5", err, log.ListDamage())
		}
		RequireNoError(t, log.Repair(batches))
		disk.position = -1 // The repaired file has other sectors.
		RequireStored(t, log, batches)
	})
}

func TestIntactBatchesBetweenUnreadableBlocksStayReadable(t *testing.T) {
	runOnLastAndSealedSegment(t, func(t *testing.T, log *Log, disk *badSegmentFS, batches []event.Batch) {
		readWithBadSector(t, log, disk, batches, 2)
		disk.position = findBlockInBatch(batches, 5)
		if err := log.Repair(batches[1:2]); !errors.Is(err, syscall.EIO) {
			t.Fatalf("Repair returned %v, expected EIO", err)
		}
		for index := event.Index(2); index <= 5; index++ {
			if _, err := log.Read(index, index, 0); (err == nil) != (index == 3 || index == 4) {
				t.Fatalf("Read of batch %d returned %v, expected an error only for batches 2 and 5", index, err)
			}
			RequireNoError(t, log.Repair(batches[index-1:index]))
		}
		disk.position = -1 // The repaired file has other sectors.
		RequireStored(t, log, batches)
	})
}

// failingReadFS fails the next failureCount reads of the files that it opens for writing.
type failingReadFS struct {
	vfs.FS
	failureCount int
}

type failingReadFile struct {
	vfs.File
	disk *failingReadFS
}

func (f *failingReadFS) OpenReadWrite(path string) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path)
	return failingReadFile{File: file, disk: f}, err
}

func (f failingReadFile) ReadAt(buffer []byte, position int64) (int, error) {
	if f.disk.failureCount > 0 {
		f.disk.failureCount--
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, position)
}

func TestAppendAfterARepairNeedsNoRead(t *testing.T) {
	batches := ExtendLog(nil, 1, 8, 0)
	memory, _ := writeTestLog(t, unreadableTestSegmentBytes, batches[:5])
	disk := &failingReadFS{FS: memory}
	log, _ := openTestLog(t, disk, unreadableTestSegmentBytes)
	// The writer reads the damaged bytes with its partial block, and must not write them again after the repair.
	DamageBatch(t, memory, testDirectory, batches[3])
	RequireNoError(t, log.Append(batches[5:6]))
	if _, err := log.Read(4, 4, 0); !errors.Is(err, ErrDamaged) {
		t.Fatalf("Read returned %v, expected ErrDamaged", err)
	}
	disk.failureCount = 100
	RequireNoError(t, log.Repair(batches[:6]))
	RequireNoError(t, log.Append(batches[6:]))
	log, _ = openTestLog(t, memory, unreadableTestSegmentBytes)
	RequireStored(t, log, batches)
}

func TestAppendRetriesTheReadOfThePartialBlock(t *testing.T) {
	batches := ExtendLog(nil, 1, 8, 0)
	memory, _ := writeTestLog(t, unreadableTestSegmentBytes, batches[:5])
	disk := &failingReadFS{FS: memory}
	log, _ := openTestLog(t, disk, unreadableTestSegmentBytes)
	disk.failureCount = 1
	RequireNoError(t, log.Append(batches[5:]))
	RequireStored(t, log, batches)
}

func TestRepairIgnoresUnreadablePreallocatedSpace(t *testing.T) {
	batches := buildZeroFilledLog()
	memory, _ := writeTestLog(t, unreadableTestSegmentBytes, batches[:7])
	disk := &badSegmentFS{badSectorFS{FS: memory, position: -1}}
	log, _ := openTestLog(t, disk, unreadableTestSegmentBytes)
	RequireNoError(t, log.Append(batches[7:]))
	readWithBadSector(t, log, disk, batches, 2)
	disk.position = unreadableTestSegmentBytes - vfs.BlockBytes
	RequireNoError(t, log.Repair(batches))
	RequireStored(t, log, batches)
}

func TestDamageOfATransientReadErrorIsRepairedWithoutPeers(t *testing.T) {
	runOnLastAndSealedSegment(t, func(t *testing.T, log *Log, disk *badSegmentFS, batches []event.Batch) {
		readWithBadSector(t, log, disk, batches, 3)
		if _, err := log.RereadDamage(log.ListDamage()[0], maxReadBytes); !errors.Is(err, ErrDamaged) {
			t.Fatalf("RereadDamage returned %v during the read errors, expected ErrDamaged", err)
		}
		disk.position = -1
		reread, err := log.RereadDamage(log.ListDamage()[0], maxReadBytes)
		RequireNoError(t, err)
		RequireNoError(t, log.Repair(reread))
		RequireStored(t, log, batches)
	})
}

func TestTruncationKeepsAnUnreadableBlockOfASealedSegment(t *testing.T) {
	runOnLastAndSealedSegment(t, func(t *testing.T, log *Log, disk *badSegmentFS, batches []event.Batch) {
		disk.position = findBlockInBatch(batches, 3)
		if err := log.Truncate(8); err != nil && !errors.Is(err, syscall.EIO) {
			t.Fatalf("Truncate returned %v, expected nil or EIO", err)
		}
		reopened, _ := openTestLog(t, disk.FS, unreadableTestSegmentBytes)
		_, err := reopened.Read(3, 3, 0)
		RequireNoError(t, err)
	})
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
