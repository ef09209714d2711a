package sequencing

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// requireReceipts appends the request IDs prefix+N for each offset N in [from, end).
func (v *fakeVoter) requireReceipts(prefix string, from, end int, isDuplicate bool) {
	v.t.Helper()
	for offset := from; offset < end; offset++ {
		v.requireReceipt(fmt.Sprint(prefix, offset), offset, isDuplicate)
	}
}

// newFlushedLeader has request IDs id-0 to id-999, of which 680 are flushed.
func newFlushedLeader(t *testing.T, disk vfs.FS) *fakeVoter {
	voter := newLeader(t, disk)
	voter.requireReceipts("id-", 0, 1000, false)
	time.Sleep(time.Minute)
	return voter
}

func TestRestartKeepsRequestIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter := newFlushedLeader(t, vfs.NewMemory())
		voter.stopPipeline()
		voter.startPipeline()
		voter.becomeLeader()
		voter.requireReceipts("id-", 0, 1000, true)
	})
}

// The log is rolled back below the flushed index and refilled, to before or after the index's log position.
func TestIndexOfAnotherHistoryIsRebuiltBeforeSequencing(t *testing.T) {
	for _, endOffset := range []int{600, 900} {
		synctest.Test(t, func(t *testing.T) {
			voter := newFlushedLeader(t, vfs.NewMemory())
			voter.stopPipeline()
			voter.committed = voter.batches[500].LogPosition()
			for offset := 500; offset < endOffset; offset++ {
				voter.commitLocked(event.BuildBatch(voter.committed, 2, 0, 0, []event.Append{newAppend(fmt.Sprint("replacement-", offset), "")}))
			}
			voter.startPipeline()
			voter.becomeLeader()
			voter.requireReceipts("replacement-", 500, endOffset, true)
			voter.requireReceipt("id-550", endOffset, false)
		})
	}
}

func TestDamageFoundByLeaderIsRebuiltWithoutStoringTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMemory()
		voter := newFlushedLeader(t, disk)
		voter.becomeLeader()
		const firstEntryPageBit = 4096 * 8
		requireNoError(t, disk.FlipBit(filepath.Join(testDirectory, "000000000001.run"), firstEntryPageBit))
		voter.requireReceipts("id-", 0, 1000, true)
	})
}

func TestOneUnindexedBatchOfManyEventsIsCurrent(t *testing.T) {
	voter := &fakeVoter{t: t, disk: vfs.NewMemory()}
	pipeline, err := New(Config{FS: voter.disk, IndexDirectory: testDirectory, Log: voter})
	requireNoError(t, err)
	if voter.committed = (event.LogPosition{Index: 1, EndOffset: 2 * maxCurrentLagEvents}); !pipeline.IsIndexCurrent() {
		t.Fatal("an index that lacks one batch is not current")
	}
	if voter.committed.Index = 1000; pipeline.IsIndexCurrent() {
		t.Fatal("an index that lacks 1000 large batches is current")
	}
}

func TestOnlyAnIndexThatWasNeverCurrentIsRebuilding(t *testing.T) {
	voter := &fakeVoter{t: t, disk: vfs.NewMemory()}
	pipeline, err := New(Config{FS: voter.disk, IndexDirectory: testDirectory, Log: voter})
	requireNoError(t, err)
	distantLogPosition := event.LogPosition{Index: 1000, EndOffset: 2 * maxCurrentLagEvents}
	for step, logPosition := range []event.LogPosition{distantLogPosition, {}, distantLogPosition} {
		if voter.committed = logPosition; pipeline.IsRebuildingIndex() != (step == 0) {
			t.Errorf("IsRebuildingIndex is %t in step %d", step != 0, step)
		}
	}
}

func TestIndexIsRebuildingAfterACatchUpUntilItIsCurrent(t *testing.T) {
	voter := &fakeVoter{t: t, disk: vfs.NewMemory()}
	pipeline, err := New(Config{FS: voter.disk, IndexDirectory: testDirectory, Log: voter})
	requireNoError(t, err)
	distantLogPosition := event.LogPosition{Index: 1000, EndOffset: 2 * maxCurrentLagEvents}
	for step, logPosition := range []event.LogPosition{{}, distantLogPosition, {}, distantLogPosition} {
		if voter.committed = logPosition; pipeline.IsRebuildingIndex() != (step == 1) {
			t.Errorf("IsRebuildingIndex is %t in step %d", step != 1, step)
		}
		if step == 0 {
			pipeline.ReportCatchUp()
		}
	}
}

func TestStalledOrFailingFlushDoesNotDelayCommits(t *testing.T) {
	for _, syncErr := range []error{nil, syscall.ENOSPC} {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewMemory()
			voter := newLeader(t, disk)
			disk.SetFaultHook(func(operation vfs.Operation, _ string) error {
				if operation != vfs.OperationSync {
					return nil
				}
				time.Sleep(time.Minute)
				return syncErr
			})
			start := time.Now()
			voter.requireReceipts("id-", 0, 6000, false)
			voter.requireReceipts("id-", 0, 6000, true)
			if elapsed := time.Since(start); elapsed != 0 || voter.IsIndexCurrent() {
				t.Fatalf("appends waited %v and IsIndexCurrent = %t, expected 0s and false", elapsed, voter.IsIndexCurrent())
			}
			time.Sleep(2 * time.Minute)
			disk.SetFaultHook(nil)
			if time.Sleep(2 * time.Minute); !voter.IsIndexCurrent() {
				t.Fatal("the index did not catch up after the disk recovered")
			}
			voter.becomeLeader()
			voter.requireReceipts("id-", 0, 6000, true)
		})
	}
}
