package segment

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const testDirectory = "/log"

var testClusterID = event.ClusterID{1}

func openTestLog(t T, fileSystem vfs.FS, segmentBytes int64) (*Log, Recovery) {
	t.Helper()
	log, recovery, err := OpenLog(LogConfig{FS: fileSystem, Directory: testDirectory, SegmentBytes: segmentBytes, Salt: 42})
	RequireNoError(t, err)
	RequireNoError(t, log.SetClusterID(testClusterID))
	return log, recovery
}

// writeTestLog appends each batch with its own sync.
func writeTestLog(t T, segmentBytes int64, batches []event.Batch) (*vfs.Memory, *Log) {
	t.Helper()
	memory := vfs.NewMemory()
	log, _ := openTestLog(t, memory, segmentBytes)
	for group := range slices.Chunk(batches, 1) {
		RequireNoError(t, log.Append(group))
	}
	return memory, log
}

func countOperations(memory *vfs.Memory, action func()) map[vfs.Operation]int {
	counts := map[vfs.Operation]int{}
	memory.SetFaultHook(func(operation vfs.Operation, _ string) error {
		counts[operation]++
		return nil
	})
	defer memory.SetFaultHook(nil)
	action()
	return counts
}

// requireLookups compares FindOffset and FindTimestamp with a linear search of the whole log.
func requireLookups(t T, stored *catalog, batches []event.Batch) {
	t.Helper()
	requireResult := func(call string, actual event.Index, err error, isMatch func(event.Batch) bool) {
		expected := event.Index(slices.IndexFunc(batches, isMatch) + 1)
		if actual != expected || errors.Is(err, ErrNotStored) != (expected == 0) {
			t.Fatalf("%s = %d, %v; expected %d", call, actual, err, expected)
		}
	}
	logPosition := GetLogPosition(batches)
	for offset := range logPosition.EndOffset + 2 {
		index, err := stored.FindOffset(offset)
		requireResult(fmt.Sprint("FindOffset ", offset), index, err, func(batch event.Batch) bool { return batch.EndOffset() > offset })
	}
	for timestamp := event.Timestamp(-5); timestamp < logPosition.Timestamp+10; timestamp += 5 {
		index, err := stored.FindTimestamp(timestamp)
		requireResult(fmt.Sprint("FindTimestamp ", timestamp), index, err, func(batch event.Batch) bool { return batch.Timestamp() >= timestamp })
	}
}

func TestReadsDoNotDependOnSegmentSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var logs []*Log
		for _, segmentBytes := range []int64{1, rapid.Int64Range(200, 8000).Draw(t, "segmentBytes"), 64 << 10} {
			_, log := writeTestLog(t, segmentBytes, nil)
			logs = append(logs, log)
		}
		var model []event.Batch
		for term := range event.Term(rapid.IntRange(1, 8).Draw(t, "stepCount")) {
			keptCount := len(model) - rapid.IntRange(0, len(model)).Draw(t, "truncatedCount")
			model = ExtendLog(model[:keptCount], term+1, rapid.IntRange(0, 30).Draw(t, "appendedCount"), 2)
			isReopened := rapid.Bool().Draw(t, "isReopened")
			for i, log := range logs {
				RequireNoError(t, log.Truncate(event.Index(keptCount+1)))
				RequireNoError(t, log.Append(model[keptCount:]))
				if isReopened {
					log.Close()
					log, _ = openTestLog(t, log.fileSystem, log.segmentBytes)
					logs[i] = log
				}
				RequireStored(t, log, model)
				requireLookups(t, &log.catalog, model)
				if log.LogPosition() != GetLogPosition(model) || len(log.ListDamage()) > 0 {
					t.Fatalf("tip is %+v with damage %v, expected %+v", log.LogPosition(), log.ListDamage(), GetLogPosition(model))
				}
			}
		}
	})
}

func TestReadHonorsItsBounds(t *testing.T) {
	batches := ExtendLog(nil, 1, 20, 0)
	_, log := writeTestLog(t, 1<<20, batches)
	for _, test := range []struct {
		from, through           event.Index
		maxBytes, expectedCount int
	}{
		{3, 20, 0, 1}, {3, 20, -1, 1}, {3, 5, 1 << 40, 3}, {18, maxIndex, 1 << 20, 3},
		{1, 20, len(batches[0]) + len(batches[1]), 2}, {1, 20, len(batches[0]) + len(batches[1]) - 1, 1},
		{0, 5, 100, 0}, {21, 30, 100, 0}, {5, 4, 100, 0},
	} {
		actual, err := log.Read(test.from, test.through, test.maxBytes)
		if len(actual) != test.expectedCount || errors.Is(err, ErrNotStored) != (test.expectedCount == 0) {
			t.Errorf("Read%+v returned %d batches and %v", test, len(actual), err)
		}
	}
}

func TestAppendTakesOneWriteAndOneSync(t *testing.T) {
	batches := ExtendLog(nil, 1, 20, 0)
	memory, log := writeTestLog(t, 1<<20, batches[:1])
	counts := countOperations(memory, func() { RequireNoError(t, log.Append(batches[1:])) })
	if len(counts) != 2 || counts[vfs.OperationWrite] != 1 || counts[vfs.OperationSync] != 1 {
		t.Fatalf("operations are %v", counts)
	}
}

func TestOpenReadsOnlyTheTail(t *testing.T) {
	batches := ExtendLog(nil, 1, 1000, 0)
	memory, _ := writeTestLog(t, 1, batches)
	var log *Log
	if counts := countOperations(memory, func() { log, _ = openTestLog(t, memory, 1) }); counts[vfs.OperationOpen] > 10 {
		t.Fatalf("opening 1000 segments took %v", counts)
	}
	RequireStored(t, log, batches)
	if len(log.cachedIndexes) > maxCachedIndexes {
		t.Fatalf("%d indexes are in memory", len(log.cachedIndexes))
	}
}

func TestSparseIndexesAreRebuilt(t *testing.T) {
	batches := ExtendLog(nil, 1, 60, 0)
	memory, _ := writeTestLog(t, 4000, batches)
	original := memory.Clone()
	paths := ListPaths(t, memory, filepath.Join(testDirectory, indexDirectoryName), ".idx")
	RequireNoError(t, memory.Remove(paths[0]))
	RequireNoError(t, memory.FlipBit(paths[1], 100))
	RequireNoError(t, memory.Rename(paths[2], paths[3]))
	log, _ := openTestLog(t, memory, 4000)
	RequireStored(t, log, batches)
	requireLookups(t, &log.catalog, batches)
	for _, path := range paths {
		if !bytes.Equal(ReadFile(t, memory, path), ReadFile(t, original, path)) {
			t.Errorf("%s was not rebuilt", path)
		}
	}
}

func TestOnlyRecentSealedSegmentsUseThePageCache(t *testing.T) {
	batches := ExtendLog(nil, 1, 10, 0)
	memory, log := writeTestLog(t, 1, batches)
	RequireStored(t, log, batches)
	for i, expectedCount := range []int{1, 1, 1, 1, 1, 1, 0, 0, 0, 1} {
		counts := countOperations(memory, func() { RequireStored(t, log, batches[i:i+1]) })
		if counts[vfs.OperationRead] != 1 || counts[vfs.OperationEnableDirect] != expectedCount {
			t.Errorf("reading segment %d took %v", i, counts)
		}
	}
}

// Each write repeats the acknowledged bytes of its first block, also after a restart.
func TestTornWriteKeepsTheRestOfItsFirstBlock(t *testing.T) {
	batches := ExtendLog(nil, 1, 60, 0)
	memory, log := writeTestLog(t, 1<<20, batches[:1])
	random := NewRandom(1)
	for durableCount := 1; durableCount < len(batches); durableCount++ {
		if durableCount%3 == 0 {
			log, _ = openTestLog(t, memory, 1<<20)
		}
		memory.SetFaultHook(func(vfs.Operation, string) error {
			image := memory.Clone()
			image.Crash(random)
			recovered, recovery := openTestLog(t, image, 1<<20)
			RequireStored(t, recovered, batches[:durableCount])
			if recovery.HasLostBatches || len(recovered.ListDamage()) > 0 {
				t.Fatalf("a torn write of batch %d counts as damage", durableCount+1)
			}
			return nil
		})
		RequireNoError(t, log.Append(batches[durableCount:durableCount+1]))
		memory.SetFaultHook(nil)
	}
}

func TestReadersDoNotWaitForTheWriter(t *testing.T) {
	batches := ExtendLog(nil, 1, 30, 0)
	memory, log := writeTestLog(t, 2000, batches[:10])
	// The hook runs inside the writer's call, so any lock that the writer holds deadlocks it.
	memory.SetFaultHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory || operation == vfs.OperationRename {
			RequireStored(t, log, batches[:log.LogPosition().Index])
		}
		return nil
	})
	RequireNoError(t, log.Append(batches[10:]))
	RequireNoError(t, log.Truncate(12))
}

func TestTruncationIsNotDamageToConcurrentReaders(t *testing.T) {
	committed := ExtendLog(nil, 1, 10, 0)
	_, log := writeTestLog(t, 2000, committed)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for index := event.Index(1); !isDone.Load(); index = index%20 + 1 {
				if _, err := log.Read(index, maxIndex, 2000); err != nil && (index <= 10 || !errors.Is(err, ErrNotStored)) {
					t.Errorf("Read(%d): %v", index, err)
					return
				}
			}
		})
	}
	for term := range event.Term(500) {
		RequireNoError(t, log.Append(ExtendLog(committed, term+2, int(term%12), 20)[10:]))
		RequireNoError(t, log.Truncate(11))
	}
	isDone.Store(true)
	readers.Wait()
	if damage := log.ListDamage(); len(damage) > 0 {
		t.Fatalf("damage is %v", damage)
	}
}

func TestHardLinkedSealedSegmentsAreNeverModified(t *testing.T) {
	batches := ExtendLog(nil, 1, 40, 100)
	openLog := func(path string) *Log {
		log, _, err := OpenLog(LogConfig{FS: vfs.OS, Directory: path, SegmentBytes: 3000})
		RequireNoError(t, err)
		t.Cleanup(log.Close)
		return log
	}
	original := openLog(t.TempDir())
	RequireNoError(t, original.Append(batches))
	paths := ListPaths(t, vfs.OS, original.path, ".seg")
	for _, truncatedCount := range []event.Index{0, 1, 15} {
		replicaDirectory, contents := t.TempDir(), map[string][]byte{}
		for _, path := range paths[:len(paths)-1] {
			RequireNoError(t, os.Link(path, filepath.Join(replicaDirectory, filepath.Base(path))))
			contents[path] = ReadFile(t, vfs.OS, path)
		}
		replica := openLog(replicaDirectory)
		keptCount := replica.LogPosition().Index - truncatedCount
		diverged := ExtendLog(batches[:keptCount], 2, 10, 100)
		RequireNoError(t, replica.Truncate(keptCount+1))
		RequireNoError(t, replica.Append(diverged[keptCount:]))
		RequireStored(t, replica, diverged)
		for path, expected := range contents {
			if !bytes.Equal(ReadFile(t, vfs.OS, path), expected) {
				t.Fatalf("truncating %d batches modified %s", truncatedCount, path)
			}
		}
	}
}

func TestTornWriteDoesNotExposeARecordInsideAnEvent(t *testing.T) {
	batches := ExtendLog(nil, 1, 1, 0)
	inner := record{batch: ExtendLog(batches, 9, 2, 0)[2], syncedIndex: maxIndex}
	buildOuter := func() event.Batch {
		return BuildBatch(batches[0].LogPosition(), 1, 1, append(inner.appendTo(nil), bytes.Repeat([]byte{'x'}, 3*vfs.SectorBytes)...))
	}
	inner.position = headerBytes + getRecordBytes(batches[0]) + recordHeaderBytes + int64(bytes.Index(buildOuter(), []byte(recordMagic)))
	outer := buildOuter()
	memory, _ := writeTestLog(t, 1<<16, append(batches, outer))
	zeroSector(t, memory, inner.position+2*vfs.SectorBytes)
	if log, recovery := openTestLog(t, memory, 1<<16); log.LogPosition() != batches[0].LogPosition() || recovery.HasLostBatches {
		t.Fatalf("tip is %+v and HasLostBatches is %t", log.LogPosition(), recovery.HasLostBatches)
	}
}
