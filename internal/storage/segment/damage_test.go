package segment

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func scrubLog(t T, log *Log) {
	t.Helper()
	for range 1000 {
		progress, err := log.ScrubNext(1000)
		RequireNoError(t, err)
		if progress.IsPassComplete {
			return
		}
	}
	t.Fatalf("the scrub did not finish")
}

// repairLog feeds Repair at most groupSize batches a call, as a voter does.
func repairLog(t T, log *Log, batches []event.Batch, groupSize event.Index) {
	t.Helper()
	for range 1000 {
		damage := log.ListDamage()
		if len(damage) == 0 {
			return
		}
		for _, damaged := range damage {
			RequireNoError(t, log.Repair(batches[damaged.First-1:min(damaged.Last, damaged.First-1+groupSize)]))
		}
	}
	t.Fatalf("damage %v remains", log.ListDamage())
}

func requireNoWrongRead(t T, log *Log, batches []event.Batch) {
	t.Helper()
	for i := range log.LogPosition().Index {
		actual, err := log.Read(i+1, maxIndex, 2000)
		if err != nil && !errors.Is(err, ErrDamaged) || !AreEqual(actual, batches[i:int(i)+len(actual)]) {
			t.Fatalf("Read(%d) returned wrong batches or error %v", i+1, err)
		}
	}
}

func requireIntactDisk(t T, memory *vfs.Memory, batches []event.Batch) {
	t.Helper()
	image := memory.Clone()
	image.Crash(NewRandom(uint64(len(batches))))
	report, err := Verify(image, testDirectory, event.LogPosition{}, 0)
	if err != nil || len(report.Damage) > 0 || report.HasTornTail || report.LogPosition != GetLogPosition(batches) {
		t.Fatalf("Verify returned %+v and %v, expected tip %d", report, err, len(batches))
	}
}

// restoreLog opens a damaged disk, checks that it serves nothing wrong, and makes it whole.
func restoreLog(t T, memory *vfs.Memory, segmentBytes int64, batches []event.Batch, groupSize event.Index) Recovery {
	t.Helper()
	log, recovery := openTestLog(t, memory, segmentBytes)
	commitIndex, logPositionIndex := recovery.Committed.Index, log.LogPosition().Index
	if recovery.Committed != GetLogPosition(batches[:commitIndex]) || !AreEqual(recovery.Tail, batches[commitIndex:logPositionIndex]) {
		t.Fatalf("committed tip %+v or the tail through %d is wrong", recovery.Committed, logPositionIndex)
	}
	repairLog(t, log, batches, groupSize)
	scrubLog(t, log)
	requireNoWrongRead(t, log, batches)
	RequireNoError(t, log.Append(batches[logPositionIndex:]))
	repairLog(t, log, batches, groupSize)
	batches = ExtendLog(batches, 9, 1, 0)
	RequireNoError(t, log.Append(batches[len(batches)-1:]))
	RequireStored(t, log, batches)
	requireIntactDisk(t, memory, batches)
	return recovery
}

func TestBitFlipInEveryByte(t *testing.T) {
	t.Parallel()
	const segmentBytes = 1100
	batches := ExtendLog(ExtendLog(nil, 1, 4, 0), 2, 3, 0)
	original, _ := writeTestLog(t, segmentBytes, batches)
	for _, path := range ListPaths(t, original, testDirectory, ".seg") {
		contents := ReadFile(t, original, path)
		lastBatchPosition := bytes.Index(contents, batches[len(batches)-1])
		for position := range len(bytes.TrimRight(contents, "\x00")) {
			memory := original.Clone()
			RequireNoError(t, memory.FlipBit(path, int64(position*8+position%8)))
			isInLastWrite := lastBatchPosition >= 0 && position >= lastBatchPosition-recordHeaderBytes
			report, err := Verify(memory, testDirectory, event.LogPosition{}, 0)
			isNamed := len(report.Damage) == 1 && report.Damage[0].File == path
			if err != nil || !isNamed && (!isInLastWrite || !report.HasTornTail) {
				t.Fatalf("byte %d of %s: Verify returned %+v and %v", position, path, report, err)
			}
			recovery := restoreLog(t, memory, segmentBytes, batches, 1)
			if !isInLastWrite && (recovery.HasLostBatches || GetLogPosition(recovery.Tail) != GetLogPosition(batches)) {
				t.Fatalf("byte %d of %s: committed damage shortened the log", position, path)
			}
		}
	}
}

func TestArbitraryDamageIsRepaired(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		segmentBytes := rapid.Int64Range(300, 5000).Draw(t, "segmentBytes")
		batches := ExtendLog(nil, 1, 40, event.Index(rapid.IntRange(0, 10).Draw(t, "commitLag")))
		memory, _ := writeTestLog(t, segmentBytes, batches)
		random := NewRandom(rapid.Uint64().Draw(t, "seed"))
		rarity := rapid.IntRange(4, 30).Draw(t, "rarity")
		for _, path := range ListPaths(t, memory, testDirectory, ".seg") {
			contents := ReadFile(t, memory, path)
			position := random.IntN(len(contents))
			switch random.IntN(rarity) {
			case 0:
				RequireNoError(t, memory.Remove(path))
				continue
			case 1:
				contents = contents[:position]
			case 2:
				clear(contents[:position])
			case 3:
				clear(contents[position:min(position+vfs.SectorBytes, len(contents))])
				contents[random.IntN(len(contents))]++
			}
			file, err := memory.Create(path)
			RequireNoError(t, err)
			RequireNoError(t, vfs.WriteAndSync(file, contents, 0))
		}
		if rapid.Bool().Draw(t, "isResized") {
			segmentBytes = rapid.Int64Range(300, 5000).Draw(t, "newSegmentBytes")
		}
		restoreLog(t, memory, segmentBytes, batches, event.Index(rapid.IntRange(1, 40).Draw(t, "groupSize")))
	})
}

func TestMissingSegmentsAreRecreatedDespiteCrashes(t *testing.T) {
	batches := ExtendLog(nil, 1, 40, 0)
	for _, firstRemoved := range []int{0, 2} {
		memory, _ := writeTestLog(t, 2000, batches)
		paths := ListPaths(t, memory, testDirectory, ".seg")
		for _, path := range paths[firstRemoved : firstRemoved+3] {
			RequireNoError(t, memory.Remove(path))
		}
		if report, err := Verify(memory, testDirectory, event.LogPosition{}, 0); err != nil || len(report.Damage) != 1 || report.Damage[0].File != paths[firstRemoved] {
			t.Fatalf("Verify returned %+v and %v", report, err)
		}
		log, recovery := openTestLog(t, memory, 2000)
		if !recovery.HasMissingSegment || recovery.HasLostBatches || len(log.ListDamage()) != 1 {
			t.Fatalf("recovery is %+v and damage is %v", recovery, log.ListDamage())
		}
		random := NewRandom(1)
		memory.SetFaultHook(func(vfs.Operation, string) error {
			image := memory.Clone()
			image.Crash(random)
			if restoreLog(t, image, 2000, batches, 5).HasLostBatches {
				t.Fatal("a crash during the repair lost batches")
			}
			return nil
		})
		repairLog(t, log, batches, 4)
		memory.SetFaultHook(nil)
		if actual := ListPaths(t, memory, testDirectory, ".seg"); !slices.Equal(actual, paths) || ListPaths(t, memory, testDirectory, ".tmp") != nil {
			t.Fatalf("files are %v, expected %v and no temporary file", actual, paths)
		}
	}
}

func TestRepairRejectsAnotherHistory(t *testing.T) {
	batches := ExtendLog(nil, 1, 20, 0)
	diverged := ExtendLog(batches[:4], 2, 16, 0)
	memory, log := writeTestLog(t, 1<<16, batches)
	for _, batch := range batches[4:7] {
		DamageBatch(t, memory, testDirectory, batch)
	}
	if _, err := log.FindOffset(batches[4].FirstOffset()); !errors.Is(err, ErrDamaged) {
		t.Fatalf("FindOffset returned %v", err)
	}
	RequireNoError(t, log.Repair(diverged[4:6]))
	requireNoWrongRead(t, log, batches)
	if err := log.Repair(diverged[6:7]); !errors.Is(err, event.ErrCorruptBatch) || !slices.Equal(log.ListDamage(), []Range{{5, 7}}) {
		t.Fatalf("Repair returned %v and damage is %v", err, log.ListDamage())
	}
	memory.SetCapacity(0)
	if err := log.Repair(batches); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Repair on a full disk returned %v", err)
	}
	memory.SetCapacity(-1)
	RequireNoError(t, log.Repair(batches))
	RequireStored(t, log, batches)
}

func TestOldVersionOfASealedSegmentIsReplaced(t *testing.T) {
	const segmentBytes = 4000
	prefix := ExtendLog(nil, 1, 3, 0)
	batches := ExtendLog(prefix, 3, 40, 0)
	for _, staleCount := range []int{2, 20} {
		memory, log := writeTestLog(t, segmentBytes, ExtendLog(prefix, 2, staleCount, 100))
		path := ListPaths(t, memory, testDirectory, ".seg")[0]
		oldContents := ReadFile(t, memory, path)
		RequireNoError(t, log.Truncate(4))
		RequireNoError(t, log.Append(batches[3:]))
		RequireNoError(t, vfs.WriteFile(memory, path, oldContents))
		log, _ = openTestLog(t, memory.Clone(), segmentBytes)
		requireNoWrongRead(t, log, batches)
		restoreLog(t, memory, segmentBytes, batches, 3)
	}
}

func TestUnreadableSealedSegmentIsRepaired(t *testing.T) {
	batches := ExtendLog(nil, 1, 30, 0)
	memory, log := writeTestLog(t, 2000, batches)
	unreadablePath := ListPaths(t, memory, testDirectory, ".seg")[1]
	memory.SetFaultHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && path == unreadablePath {
			return syscall.EIO
		}
		return nil
	})
	scrubLog(t, log)
	if len(log.ListDamage()) != 1 {
		t.Fatalf("damage is %v", log.ListDamage())
	}
	repairLog(t, log, batches, 100)
	memory.SetFaultHook(nil)
	RequireStored(t, log, batches)
}

func TestRemovalOfAMissingPrefixEndsItsRepair(t *testing.T) {
	batches := ExtendLog(nil, 1, 60, 0)
	memory, log := writeTestLog(t, 2000, batches)
	base := log.ListSegmentBases()[3]
	RequireNoError(t, log.DetachPrefix(base)())
	log, _ = openTestLog(t, memory, 2000)
	RequireNoError(t, log.Repair(batches[:2]))
	if ranges := log.ListUnreadableRanges(); !slices.Equal(ranges, []Range{{1, base.Index}}) {
		t.Fatalf("unreadable ranges are %v, expected batches 1 to %d", ranges, base.Index)
	}
	RequireNoError(t, log.DetachPrefix(base)())
	if paths := ListPaths(t, memory, testDirectory, vfs.TemporarySuffix); len(paths) > 0 || len(log.ListDamage()) > 0 {
		t.Fatalf("files %v and damage %v remain", paths, log.ListDamage())
	}
}
