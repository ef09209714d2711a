package dedup

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestCollidingHashesOverflowPagesAndStayExact(t *testing.T) {
	for _, hashBits := range []int{0, 1} {
		f := newFixture(t, Config{Hash: newWeakHash(hashBits), MaxTableEntries: 140})
		f.log.appendBatches(580, 1)
		f.requireCompleteIndex(0)
		if largest := f.index.runs[len(f.index.runs)-1]; largest.entryPageCount <= largest.getHomePageCount() {
			t.Fatalf("%d hash bits: run %+v has no overflow page", hashBits, largest.runDescriptor)
		}
	}
}

func TestLookupReturnsLogReadError(t *testing.T) {
	f := newFixture(t, Config{})
	defer f.index.Close()
	f.log.appendBatches(1, 1)
	f.indexWholeLog()
	result, err := f.index.Lookup("id-0", func(event.Offset) (event.Batch, error) { return nil, syscall.EIO })
	if !errors.Is(err, syscall.EIO) || result != (Result{}) {
		t.Fatalf("Lookup = %+v, %v, expected the zero Result and EIO", result, err)
	}
	f.requireCompleteIndex(0)
}

func TestOpenRejectsNegativeMemory(t *testing.T) {
	if _, err := Open(Config{FS: vfs.NewMemory(), Directory: testDirectory, Hash: SipHash, MemoryBytes: -1}); err == nil {
		t.Fatal("Open accepted MemoryBytes -1")
	}
}

func TestFullDiskBoundsMemoryAndKeepsAnswers(t *testing.T) {
	const memoryBytes = 64 << 10
	f := newFixture(t, Config{MemoryBytes: memoryBytes})
	f.log.appendBatches(500, 10)
	f.disk.SetCapacity(0)
	var lastErr error
	for range 10 {
		if f.insertBatches() {
			t.Fatal("the whole log was inserted without a flush")
		}
		_, lastErr = f.runMaintenanceStep()
	}
	if used := f.getMemoryBytes(); used > memoryBytes || !errors.Is(lastErr, syscall.ENOSPC) {
		t.Fatalf("%d bytes used and error %v, expected at most %d and ENOSPC", used, lastErr, memoryBytes)
	}
	if tableCount := len(f.index.tables); tableCount < 4 {
		t.Fatalf("inserts stopped at %d tables, expected 4", tableCount)
	}
	f.verifyAllIDs()
	f.disk.SetCapacity(-1)
	f.requireCompleteIndex(0)
}

func countRunReads(disk *vfs.Memory) *int {
	readCount := new(int)
	disk.SetFaultHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && isRunPath(path) {
			*readCount++
		}
		return nil
	})
	return readCount
}

func TestDiskReadsForAbsentIDs(t *testing.T) {
	for name, test := range map[string]struct {
		memoryBytes   int64
		maxReadsPerID float64
	}{
		"filters within the budget": {memoryBytes: 4 << 20, maxReadsPerID: 0.01},
		"four bits for each ID":     {memoryBytes: 96 << 10, maxReadsPerID: 1.05},
		"eight bits for each ID":    {memoryBytes: 200 << 10, maxReadsPerID: 0.3},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Config{MemoryBytes: test.memoryBytes, MaxTableEntries: 1000})
			readCount := countRunReads(f.disk)
			for range 10 {
				f.log.appendBatches(100, 100)
				f.indexWholeLog()
				const lookupCount = 1000
				*readCount = 0
				for number := range lookupCount {
					f.verifyID(f.log.formatAbsentID(number))
				}
				if used := f.getMemoryBytes(); float64(*readCount) > test.maxReadsPerID*lookupCount || used > test.memoryBytes {
					t.Fatalf("%d IDs: %d reads for %d lookups, with %d bytes of memory", len(f.log.originals), *readCount, lookupCount, used)
				}
			}
			if fileCount := len(f.listPaths()); fileCount > 12 || !f.verifyID("id-0").IsFound {
				t.Fatalf("%d files after 99 flushes, or the oldest request ID is not found", fileCount)
			}
		})
	}
}

func TestOpenReadsNoRunAndResumesAtManifest(t *testing.T) {
	f := newFixture(t, Config{MaxTableEntries: 100})
	f.log.appendBatches(95, 10)
	f.indexWholeLog()
	readCount := countRunReads(f.disk)
	f.reopenIndex()
	if next := f.index.GetNextIndex(); *readCount != 0 || next != 90 {
		t.Fatalf("Open made %d run reads and resumes at batch %d, expected 0 and 90", *readCount, next)
	}
	f.insertBatches()
	f.verifyAllIDs() // No filter is loaded yet.
	f.requireCompleteIndex(0)
}

func TestFlushPreemptsMerge(t *testing.T) {
	f := newFixture(t, Config{MaxTableEntries: stepEntries})
	defer f.index.Close()
	f.log.appendBatches(tierRunCount*stepEntries/32+1, 32)
	f.insertBatches()
	isMerging := func() bool { return len(f.index.maintenance.jobs) > 0 && f.index.maintenance.jobs[0].inputs != nil }
	for !isMerging() {
		_, err := f.runMaintenanceStep()
		requireNoError(t, err)
	}
	f.log.appendBatches(stepEntries/32, 32)
	for f.insertBatches(); f.index.IsMaintenanceDue(); {
		_, err := f.runMaintenanceStep()
		requireNoError(t, err)
	}
	if !isMerging() {
		t.Fatal("the flush waited for the merge")
	}
	f.requireCompleteIndex(0)
}

func TestMergeLeavesFreeSpace(t *testing.T) {
	runs := make([]*run, tierRunCount)
	for i := range runs {
		runs[i] = &run{runDescriptor: runDescriptor{entryCount: 100, boundPageCount: 1, entryPageCount: 1}}
	}
	const inputBytes = tierRunCount * (filterLayerCount + 2) * pageBytes
	if len(selectMergeInputs(runs, 1<<20, inputBytes)) != tierRunCount || len(selectMergeInputs(runs, 1<<20, inputBytes-1)) != 0 {
		t.Fatalf("expected a merge exactly when %d bytes are available", inputBytes)
	}
}

// The tables are large enough to be mapped, so an access after their release faults.
func TestLookupsDuringInsertsMaintenanceAndClose(t *testing.T) {
	f := newFixture(t, Config{MemoryBytes: 3 << 20})
	f.log.appendBatches(5000, 20)
	var isClosed atomic.Bool
	var readers, inserter sync.WaitGroup
	for reader := range 2 {
		readers.Go(func() {
			for step := 0; !isClosed.Load(); step++ {
				// Reader 0 follows the newest IDs, and reader 1 visits all of them.
				requestID := f.log.formatID((int(f.index.LogPosition().Index)*20 + reader*step*7919) % len(f.log.originals))
				expected, probedOffset := f.log.originals[requestID], f.index.Probe(requestID)
				result, err := f.index.Lookup(requestID, f.log.readBatch)
				if err != nil || max(probedOffset, result.AbsentBefore) > expected.Offset || result.IsFound && result.Original != expected {
					t.Errorf("%s: Probe = %d and Lookup = %+v, %v, expected %+v", requestID, probedOffset, result, err, expected)
					return
				}
			}
		})
	}
	inserter.Go(func() {
		for !f.insertBatches() {
			runtime.Gosched()
		}
	})
	for f.index.LogPosition() != f.log.logPosition {
		f.finishMaintenance()
	}
	inserter.Wait()
	f.index.Close()
	isClosed.Store(true)
	readers.Wait()
	if f.rebuildCount != 0 {
		t.Fatalf("%d rebuilds, expected 0", f.rebuildCount)
	}
}

func TestReopenedIndexReportsLoadingUntilItsFiltersAnswer(t *testing.T) {
	f := newFixture(t, Config{MaxTableEntries: 100})
	if f.index.IsLoadingFilters() {
		t.Fatal("an empty index is loading filters")
	}
	f.log.appendBatches(300, 1)
	f.indexWholeLog()
	for _, isDamaged := range []bool{false, true} {
		f.reopenIndex()
		if !f.index.IsLoadingFilters() {
			t.Fatal("IsLoadingFilters is false before the first call to Maintain")
		}
		if isDamaged {
			f.index.markDamaged(0, ErrDamaged)
		}
		f.indexWholeLog()
		if absentBefore := f.index.Probe("id-0-absent"); f.index.IsLoadingFilters() || absentBefore != f.log.logPosition.EndOffset {
			t.Fatalf("damaged %t: loading is %t and Probe gives %d, expected false and %d", isDamaged, f.index.IsLoadingFilters(), absentBefore, f.log.logPosition.EndOffset)
		}
	}
	f.index.Close()
}
