package dedup

import (
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// runRebuildSteps inserts before each step of maintenance, so that a table is always sealed.
func (f *fixture) runRebuildSteps(checkStep func(err error)) {
	for !f.insertBatches() {
		_, err := f.runMaintenanceStep()
		checkStep(err)
	}
}

func TestRunsAreMergedWhileATableIsAlwaysSealed(t *testing.T) {
	f := newFixture(t, Config{MemoryBytes: filterPageBytes, MaxTableEntries: 4})
	f.log.appendBatches(400, 4)
	f.runRebuildSteps(func(err error) {
		requireNoError(t, err)
		if len(f.index.runs) > maxIdleFileCount {
			t.Fatalf("the index has %d runs, expected at most %d", len(f.index.runs), maxIdleFileCount)
		}
	})
	f.requireCompleteIndex(0)
}

func TestFailingMergesDoNotBlockFlushesAndLaterOnesHaveBoundedInputs(t *testing.T) {
	const batchCount = 200
	f := newFixture(t, Config{MemoryBytes: filterPageBytes, MaxTableEntries: 4})
	f.log.appendBatches(batchCount, 4)
	f.disk.SetFaultHook(func(operation vfs.Operation, _ string) error {
		if jobs := f.index.maintenance.jobs; operation == vfs.OperationWrite && len(jobs) > 0 && jobs[len(jobs)-1].table == nil {
			return syscall.ENOSPC
		}
		return nil
	})
	errorCount := 0
	f.runRebuildSteps(func(err error) {
		if err == nil {
			return
		}
		if errorCount++; errorCount > batchCount {
			t.Fatalf("%d merges failed for %d flushes, expected at most one for each", errorCount, batchCount)
		}
	})
	f.disk.SetFaultHook(nil)
	for range 3 {
		requireNoError(t, f.index.startMerge())
	}
	inputCount := 0
	for _, current := range f.index.maintenance.jobs {
		inputCount += len(current.inputs)
	}
	if inputCount != maxMergeInputCount {
		t.Fatalf("merges read %d of %d runs at once, expected %d", inputCount, len(f.index.runs), maxMergeInputCount)
	}
	f.requireCompleteIndex(0)
}
