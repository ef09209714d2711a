package dedup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// newFlushedFixture has runs through batch 100 of 101.
func newFlushedFixture(t *testing.T) *fixture {
	f := newFixture(t, Config{MaxTableEntries: 100})
	f.log.appendBatches(101, 5)
	f.indexWholeLog()
	return f
}

func TestPowerLossBeforeEveryOperationNeedsNoRebuild(t *testing.T) {
	f := newFixture(t, Config{MaxTableEntries: 4})
	f.log.appendBatches(12, 2)
	random := rand.New(rand.NewPCG(1, 2))
	f.disk.SetFaultHook(func(vfs.Operation, string) error {
		for range 5 {
			image := f.disk.Clone()
			image.Crash(random)
			recovered := f.openImage(t, image)
			recovered.requireCompleteIndex(0)
			if paths := recovered.listPaths(); len(paths) != len(recovered.index.runs)+1 {
				t.Fatalf("files %v remain for %d runs", paths, len(recovered.index.runs))
			}
		}
		return nil
	})
	f.indexWholeLog()
}

func TestEveryFailedWriteIsRecovered(t *testing.T) {
	for failingCall, hasFailed := 1, true; hasFailed; failingCall++ {
		f := newFixture(t, Config{MaxTableEntries: 4})
		f.log.appendBatches(12, 2)
		f.insertBatches()
		callCount := 0
		f.disk.SetFaultHook(func(operation vfs.Operation, _ string) error {
			if callCount++; callCount == failingCall && operation != vfs.OperationRead {
				return syscall.EIO
			}
			return nil
		})
		for backlog := 1; backlog > 0; {
			backlog, _ = f.runMaintenanceStep()
		}
		hasFailed = callCount >= failingCall
		f.disk.SetFaultHook(nil)
		f.requireCompleteIndex(0)
		f.disk.Crash(rand.New(rand.NewPCG(uint64(failingCall), 0)))
		if f.reopenIndex(); f.index.LogPosition().Index != 10 {
			t.Fatalf("call %d failed: the manifest covers batch %d, expected 10", failingCall, f.index.LogPosition().Index)
		}
		f.requireCompleteIndex(0)
	}
}

// listCorruptions returns damaged versions of a file. nil denotes a missing file.
func listCorruptions(contents, foreignContents []byte) map[string][]byte {
	corruptions := map[string][]byte{
		"missing":            nil,
		"empty":              {},
		"truncated":          contents[:len(contents)-1],
		"zeroed":             make([]byte, len(contents)),
		"from another index": foreignContents,
	}
	for position := 0; position < len(contents); position += 1 + len(contents)/23 {
		flipped := slices.Clone(contents)
		flipped[position] ^= 1 << (position % 8)
		corruptions[fmt.Sprint("bit flipped in byte ", position)] = flipped
	}
	for start := 0; start+pageBytes <= len(contents); start += pageBytes {
		misdirected := slices.Clone(contents)
		copy(misdirected[(start+pageBytes)%len(contents):], contents[start:start+pageBytes])
		corruptions[fmt.Sprint("page copied from byte ", start)] = misdirected
	}
	return corruptions
}

func TestCorruptionOfEveryFileCausesRebuildAndNoWrongAnswer(t *testing.T) {
	intact := newFlushedFixture(t)
	foreign := newFixture(t, intact.config)
	foreign.log = newTestLog("foreign")
	foreign.log.appendBatches(101, 5)
	foreign.indexWholeLog()
	for _, path := range intact.listPaths() {
		contents, err := vfs.ReadFile(intact.disk, path)
		requireNoError(t, err)
		foreignContents, err := vfs.ReadFile(foreign.disk, path)
		requireNoError(t, err)
		for name, corrupted := range listCorruptions(contents, foreignContents) {
			t.Run(path+" "+name, func(t *testing.T) {
				image, expectedRebuildCount := intact.disk.Clone(), 1
				requireNoError(t, image.Remove(path))
				if corrupted != nil {
					requireNoError(t, vfs.WriteFile(image, path, corrupted))
				} else if !isRunPath(path) {
					expectedRebuildCount = 0 // A directory without a manifest is an empty index.
				}
				f := intact.openImage(t, image)
				f.indexWholeLog()
				f.verifyAllIDs()
				f.requireCompleteIndex(expectedRebuildCount)
			})
		}
	}
}

func TestMergeDetectsDamagedInput(t *testing.T) {
	f := newFlushedFixture(t)
	smallest := f.index.runs[0]
	requireNoError(t, f.disk.FlipBit(f.index.directory.getPath(formatRunName(smallest.number)), int64(smallest.getFilterPageCount())*pageBytes*8))
	for range tierRunCount {
		f.log.appendBatches(100, 5)
		f.indexWholeLog()
	}
	if f.rebuildCount != 1 {
		t.Fatalf("%d rebuilds before any lookup, expected 1", f.rebuildCount)
	}
	f.requireCompleteIndex(1)
}

func TestReadErrorProvesNothing(t *testing.T) {
	f := newFlushedFixture(t)
	f.disk.SetFaultHook(func(vfs.Operation, string) error { return syscall.EIO })
	if result := f.verifyID("id-0"); result != (Result{}) || f.index.Probe("absent") != 0 || f.index.LogPosition() != (event.LogPosition{}) {
		t.Fatalf("Lookup = %+v and Tip = %+v on an unreadable disk, expected zero values", result, f.index.LogPosition())
	}
	f.disk.SetFaultHook(nil)
	f.requireCompleteIndex(1)
}

func TestTransientReadErrorCausesNoRebuild(t *testing.T) {
	for readErr, failureCount := range map[error]int{syscall.EIO: 1, syscall.ENOMEM: 10} {
		f := newFlushedFixture(t)
		failReads := func() {
			remainingCount := failureCount
			f.disk.SetFaultHook(func(operation vfs.Operation, _ string) error {
				if operation != vfs.OperationRead || remainingCount == 0 {
					return nil
				}
				remainingCount--
				return readErr
			})
		}
		failReads()
		if result, err := f.index.Lookup("id-0", f.log.readBatch); !result.IsFound && !errors.Is(err, syscall.ENOMEM) {
			t.Fatalf("Lookup = %+v, %v after %v, expected the append or ENOMEM", result, err, readErr)
		}
		f.disk.SetFaultHook(nil)
		f.requireCompleteIndex(0)
		if errors.Is(readErr, syscall.EIO) {
			failReads()
			f.reopenIndex()
			f.requireCompleteIndex(0)
		}
	}
}

// replaceLogSuffix gives the fixture a log that differs after batch 90.
func (f *fixture) replaceLogSuffix(batchCount int) {
	f.log = newTestLog("id")
	f.log.appendBatches(90, 5)
	f.log.idPrefix = "replacement"
	f.log.appendBatches(batchCount, 5)
}

// The index is flushed through batch 100, the log is truncated to 90 and refilled, and the voter
// restarts. Resuming at 101 would miss the request IDs of the new batches 91 to 100.
func TestReplacedLogSuffixCausesRebuild(t *testing.T) {
	for _, batchCount := range []int{10, 15} {
		f := newFlushedFixture(t)
		f.replaceLogSuffix(batchCount)
		f.reopenIndex()
		f.verifyAllIDs()
		f.requireCompleteIndex(1)
		if f.verifyID("id-460").IsFound {
			t.Fatal("a request ID of the truncated suffix was found")
		}
	}
}

func TestManifestAheadOfLogIsVerifiedWhenLogArrives(t *testing.T) {
	f := newFlushedFixture(t)
	wholeLog := f.log
	f.replaceLogSuffix(0)
	f.reopenIndex()
	f.indexWholeLog()
	if result := f.verifyID("id-460"); result != (Result{}) {
		t.Fatalf("Lookup = %+v before verification, expected the zero Result", result)
	}
	f.log = wholeLog
	f.index.CheckLeaderLogPosition(f.log.logPosition)
	f.requireCompleteIndex(0)
}

func TestManifestAheadOfLeaderCausesRebuild(t *testing.T) {
	f := newFlushedFixture(t)
	f.replaceLogSuffix(1)
	f.reopenIndex()
	f.index.CheckLeaderLogPosition(f.log.logPosition)
	f.requireCompleteIndex(1)
}
