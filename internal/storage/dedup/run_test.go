package dedup

import (
	"errors"
	"os"
	"runtime/debug"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestDescriptorCountDoesNotGrowWithTheIndex(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would close leaked files.
	index, err := Open(Config{FS: vfs.OS, Directory: t.TempDir(), Hash: SipHash, MaxTableEntries: 1})
	requireNoError(t, err)
	defer index.Close()
	initial, err := os.ReadDir("/proc/self/fd")
	requireNoError(t, err)
	f := &fixture{t: t, index: index, log: newTestLog("id")}
	f.log.appendBatches(3, minSplitTableCount)
	f.requireCompleteIndex(0)
	requireGrowth := func(maxCount int) {
		t.Helper()
		final, err := os.ReadDir("/proc/self/fd")
		if growth := len(final) - len(initial); err != nil || growth > maxCount || len(index.runs) < shardCount {
			t.Fatalf("%d more descriptors (error %v) with %d runs, expected at most %d with at least %d", growth, err, len(index.runs), maxCount, shardCount)
		}
	}
	requireGrowth(len(index.runs))
	taken := make([]pooledFile, 2*maxIdleFileCount)
	for i := range taken {
		taken[i], err = index.lookupFiles.takeFile(index.runs[i%len(index.runs)])
		requireNoError(t, err)
	}
	for _, file := range taken {
		index.lookupFiles.putFile(file)
	}
	requireGrowth(maxIdleFileCount)
	index.CloseIdleFiles()
	requireGrowth(0)
}

func TestLookupSurvivesTheMergeOfItsCandidate(t *testing.T) {
	f := newFlushedFixture(t)
	candidate := f.index.startSearch("id-0", nil).candidateRuns[0]
	f.disk.SetFaultHook(func(vfs.Operation, string) error {
		f.disk.SetFaultHook(nil)
		for f.index.hasRun(candidate) {
			f.log.appendBatches(10, 5)
			f.indexWholeLog()
		}
		return nil
	})
	if result := f.verifyID("id-0"); !result.IsFound || f.index.hasRun(candidate) {
		t.Fatalf("Lookup = %+v, expected the original after a merge", result)
	}
	f.requireCompleteIndex(0)
}

func TestExhaustedDescriptorsCauseNoRebuild(t *testing.T) {
	f := newFlushedFixture(t)
	f.reopenIndex()
	f.insertBatches()
	f.disk.SetFaultHook(func(vfs.Operation, string) error { return syscall.EMFILE })
	result, lookupErr := f.index.Lookup("id-0", f.log.readBatch)
	_, maintainErr := f.runMaintenanceStep()
	if result != (Result{}) || !errors.Is(lookupErr, syscall.EMFILE) || !errors.Is(maintainErr, syscall.EMFILE) {
		t.Fatalf("Lookup = %+v, %v and Maintain returned %v; expected the zero Result and EMFILE", result, lookupErr, maintainErr)
	}
	f.disk.SetFaultHook(nil)
	f.requireCompleteIndex(0)
}

func TestRunRemovedFromAnOpenIndexCausesRebuild(t *testing.T) {
	f := newFlushedFixture(t)
	requireNoError(t, f.disk.Remove(f.index.runs[0].path))
	f.index.CloseIdleFiles()
	f.verifyAllIDs()
	f.requireCompleteIndex(1)
}
