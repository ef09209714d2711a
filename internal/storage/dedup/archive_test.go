package dedup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// newMigratedFixture has 200 IDs, all in archived runs only.
func newMigratedFixture(t *testing.T) *archiveFixture {
	f := newArchiveFixture(t, Config{MaxTableEntries: 50})
	for _, idCount := range []int{160, 40} {
		f.appendRandomIDs(idCount)
		f.archiveWholeLog()
	}
	f.indexWholeLog()
	f.index.SealTable()
	f.requireAllIDs()
	if len(f.index.runs) > 0 || len(f.index.archived.runs) != 2 {
		t.Fatalf("the index has %d local and %d archived runs, expected 0 and 2", len(f.index.runs), len(f.index.archived.runs))
	}
	return f
}

func TestArchivedIndexMatchesMapModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newArchiveFixture(t, Config{
			Hash:            newWeakHash(rapid.SampledFrom([]int{7, 64}).Draw(t, "hashBits")),
			MemoryBytes:     rapid.SampledFrom([]int64{1, 64 << 10, 1 << 20}).Draw(t, "memoryBytes"),
			MaxTableEntries: rapid.SampledFrom([]int{1, 7, 100}).Draw(t, "maxTableEntries"),
			ThreadCount:     rapid.SampledFrom([]int{1, 4}).Draw(t, "threadCount"),
		})
		f.writer.SplitEntryCount = rapid.SampledFrom([]int{0, 150}).Draw(t, "splitEntryCount")
		defer func() { f.index.Close() }()
		drawPosition := func(t *rapid.T, minimum event.LogPosition) event.LogPosition {
			if index := rapid.IntRange(0, len(f.log.batches)).Draw(t, "index"); index > int(minimum.Index) {
				return f.log.batches[index-1].LogPosition()
			}
			return minimum
		}
		t.Repeat(map[string]func(*rapid.T){
			"insert": func(t *rapid.T) {
				for range rapid.IntRange(1, 4).Draw(t, "batchCount") {
					f.appendRandomIDs(rapid.IntRange(0, 20).Draw(t, "appendCount"))
				}
				f.insertBatches()
			},
			"maintain": func(t *rapid.T) {
				for range rapid.IntRange(1, 20).Draw(t, "stepCount") {
					_, _ = f.runMaintenanceStep() // It reports damaged summaries.
				}
			},
			"extend": func(t *rapid.T) {
				requireNoError(t, f.extendArchive(drawPosition(t, f.archived.end).Index))
				f.logBase = drawPosition(t, f.logBase)
				f.announceArchive()
			},
			"download": func(*rapid.T) { _, _ = f.index.DownloadSummary(context.Background(), f.store) },
			"adopt":    func(*rapid.T) { f.adoptArchive() },
			"replaceRun": func(t *rapid.T) {
				if len(f.archived.runs) > 0 {
					f.archived = f.archived.TruncateBefore(rapid.SampledFrom(f.archived.ListDirectories()).Draw(t, "directory"))
					f.announceArchive()
				}
			},
			"trimAndReuseID": func(t *rapid.T) {
				f.start = drawPosition(t, f.start)
				f.index.SetStart(f.start)
				if requestID := formatScatteredID(0); f.log.originals[requestID].Offset < f.start.EndOffset {
					f.log.appendBatch([]string{requestID})
				}
			},
			"restart": func(t *rapid.T) {
				f.disk = f.disk.Clone()
				f.disk.Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
				if paths := f.listPaths(); len(paths) > 0 && rapid.Bool().Draw(t, "losesFile") {
					requireNoError(t, f.disk.Remove(rapid.SampledFrom(paths).Draw(t, "path")))
				}
				f.reopenIndex()
				f.index.SetStart(f.start)
			},
			"": func(t *rapid.T) {
				_, err := f.checkID(formatScatteredID(rapid.IntRange(0, len(f.log.originals)).Draw(t, "idNumber")))
				requireNoError(t, err)
			},
		})
		f.archiveWholeLog()
		f.requireAllIDs()
	})
}

// The index starts in the format of the releases, and is migrated while it takes inserts.
func TestPowerLossAtEveryStepOfAMigrationKeepsEveryID(t *testing.T) {
	f := newArchiveFixture(t, Config{MaxTableEntries: 4})
	f.log.appendBatches(6, 2)
	f.indexWholeLog()
	f.reopenIndex()
	f.indexWholeLog()
	random, crashCount := rand.New(rand.NewPCG(1, 2)), 0
	f.disk.SetFaultHook(func(vfs.Operation, string) error {
		for range 2 {
			image, recovered := f.disk.Clone(), *f
			image.Crash(random)
			recovered.fixture = f.openImage(t, image)
			recovered.indexWholeLog()
			for requestID := range f.log.originals {
				if result, err := recovered.checkID(requestID); !result.IsFound || recovered.rebuildCount > 0 || recovered.index.LacksSummaries() {
					t.Fatalf("%s: lookup = %+v and %v after %d rebuilds, with the files %v", requestID, result, err, recovered.rebuildCount, recovered.listPaths())
				}
			}
			recovered.requireAllIDs()
			crashCount++
		}
		return nil
	})
	for range 2 {
		f.archiveWholeLog()
		f.log.appendBatches(3, 2)
		f.adoptArchive()
		f.indexWholeLog()
	}
	if f.index.archived.localStart == 0 || crashCount == 0 {
		t.Fatalf("the local runs start at offset %d after %d crashes", f.index.archived.localStart, crashCount)
	}
}

func TestEveryFailedRequestLeavesTheArchivedIndexIntact(t *testing.T) {
	for failingCall, hasFailed := 1, true; hasFailed; failingCall++ {
		f, callCount := newArchiveFixture(t, Config{}), 0
		f.store.injectFault = func() error {
			if callCount++; callCount == failingCall {
				return errOutage
			}
			return nil
		}
		for range 2 {
			f.appendRandomIDs(10)
			if err := f.extendArchive(f.log.logPosition.Index); (err != nil) != (callCount >= failingCall) {
				t.Fatalf("the error is %v after %d calls, of which call %d fails", err, callCount, failingCall)
			} else if err != nil {
				break
			}
		}
		hasFailed, f.store.injectFault = callCount >= failingCall, nil
		requireNoError(t, f.archived.Verify(t.Context(), f.store))
		f.archiveWholeLog()
		f.requireAllIDs()
	}
}

func TestOutageFailsOnlyIDsOfRemovedEvents(t *testing.T) {
	f := newMigratedFixture(t)
	archivedCount := len(f.log.originals)
	f.appendRandomIDs(200)
	f.indexWholeLog()
	f.index.SealTable()
	requireNoError(t, f.extendArchive(f.log.logPosition.Index))
	f.adoptArchive()
	f.store.injectFault = func() error { return errOutage }
	for number := range 2 * len(f.log.originals) {
		if _, err := f.checkID(formatScatteredID(number)); errors.Is(err, errOutage) != (number < archivedCount) {
			t.Fatalf("ID %d of %d archived ones has the error %v", number, archivedCount, err)
		}
		// One merged run has all stored IDs.
		requestID := formatScatteredID(number)
		if stored, exists := f.log.originals[requestID]; f.index.HasSummaryMatch(requestID, stored.Offset) != exists || f.index.HasSummaryMatch(requestID, 1<<40) {
			t.Fatalf("ID %d of %d archived ones has a wrong result of HasSummaryMatch", number, archivedCount)
		}
	}
}

func TestDamagedSummaryHidesNoIDAndIsDownloadedAgain(t *testing.T) {
	original := newMigratedFixture(t)
	path := original.index.archived.summaries[0].path
	contents, err := vfs.ReadFile(original.disk, path)
	requireNoError(t, err)
	foreignContents, err := vfs.ReadFile(original.disk, original.index.archived.summaries[1].path)
	requireNoError(t, err)
	for name, damaged := range listCorruptions(contents, foreignContents) {
		for _, isOpen := range []bool{false, true} {
			f := *original
			f.fixture = original.openImage(t, original.disk.Clone())
			if f.indexWholeLog(); damaged == nil {
				requireNoError(t, f.disk.Remove(path))
			} else {
				requireNoError(t, vfs.WriteFile(f.disk, path, damaged))
			}
			if !isOpen {
				f.reopenIndex()
				f.insertBatches()
			}
			for requestID := range f.log.originals {
				if result, err := f.checkID(requestID); !result.IsFound {
					t.Fatalf("%s: %s has the result %+v and %v", name, requestID, result, err)
				}
			}
			if f.requireAllIDs(); f.rebuildCount > 0 {
				t.Fatalf("%s: the index was emptied", name)
			}
			requireNoError(t, Verify(f.disk, testDirectory, func(path, detail string) { t.Errorf("%s: %s is still damaged: %s", name, path, detail) }))
		}
	}
}

func TestScrubFindsDamagedSummaryWithoutALookup(t *testing.T) {
	f := newMigratedFixture(t)
	scrub := func() error { return f.index.ScrubSummaries(func() error { return nil }) }
	requireNoError(t, scrub())
	path := f.index.archived.summaries[1].path
	contents, err := vfs.ReadFile(f.disk, path)
	requireNoError(t, err)
	contents[len(contents)-pageBytes] ^= 1
	requireNoError(t, vfs.WriteFile(f.disk, path, contents))
	if err := scrub(); !errors.Is(err, errDamagedSummary) || !f.index.IsMaintenanceDue() || !f.index.LacksSummaries() {
		t.Fatalf("the scrub returned %v, expected damage that makes a download due", err)
	}
	f.requireAllIDs()
	requireNoError(t, Verify(f.disk, testDirectory, func(path, detail string) { t.Errorf("%s is still damaged: %s", path, detail) }))
}

func TestDamagedArchivedRunHidesNoIDAndIsReplaced(t *testing.T) {
	for _, key := range slices.Sorted(maps.Keys(newMigratedFixture(t).store.objects)) {
		for _, isMissing := range []bool{false, true} {
			f := newMigratedFixture(t)
			if clear(f.store.objects[key]); isMissing {
				delete(f.store.objects, key)
			}
			// The voter is replaced, so it needs both streams.
			f.disk = vfs.NewMemory()
			f.reopenIndex()
			f.announceArchive()
			f.finishMaintenance()
			for range f.archived.runs {
				_, _ = f.index.DownloadSummary(t.Context(), f.store)
			}
			for requestID := range f.log.originals {
				if result, err := f.checkID(requestID); !result.IsFound && err == nil {
					t.Fatalf("without %s, %s has the result %+v", key, requestID, result)
				}
			}
			damage := f.index.TakeArchivedDamage()
			if damage == nil || !strings.HasPrefix(key, damage.Directory+"/") || damage.RepeatRead(t.Context(), f.store) == nil || f.archived.Verify(t.Context(), f.store) == nil {
				t.Fatalf("without %s, the reported damage is %v", key, damage)
			}
			f.archived = f.archived.TruncateBefore(damage.Directory)
			f.archiveWholeLog()
			f.requireAllIDs()
		}
	}
}

func TestSummariesAreSmallAndNewIDsNeedOneReadAndNoArchive(t *testing.T) {
	const idCount = 300_000
	f := newArchiveFixture(t, Config{MemoryBytes: 1})
	for range idCount / 10_000 {
		f.appendRandomIDs(10_000)
	}
	f.archiveWholeLog()
	f.adoptArchive()
	if size := f.archived.runs[0].summary.getFileBytes(); size > 4*idCount || f.archived.runs[0].entryPageCount <= partPages {
		t.Fatalf("the summary of %d IDs has %d bytes, and the entries %d pages", idCount, size, f.archived.runs[0].entryPageCount)
	}
	diskReadCount, lookupCount := 0, 30_000
	f.disk.SetFaultHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead {
			diskReadCount++
		}
		return nil
	})
	for number := range lookupCount {
		if result, err := f.index.Lookup(formatScatteredID(idCount+number), nil); err != nil || result.AbsentBefore != f.log.logPosition.EndOffset {
			t.Fatalf("new ID %d has the result %+v and %v", number, result, err)
		}
	}
	if diskReadCount > lookupCount+lookupCount/1000 {
		t.Errorf("%d lookups without a filter in memory took %d reads", lookupCount, diskReadCount)
	}
	for number := 0; number < idCount; number += 97 {
		if result, err := f.checkID(formatScatteredID(number)); !result.IsFound {
			t.Fatalf("stored ID %d has the result %+v and %v", number, result, err)
		}
	}
}

func TestGrowingIDNeverNeedsTheArchive(t *testing.T) {
	// Every hash matches the summary.
	f := newArchiveFixture(t, Config{MemoryBytes: 1, Hash: newWeakHash(0)})
	f.log.appendBatches(1, 100)
	f.archiveWholeLog()
	f.adoptArchive()
	if result, err := f.index.Lookup(f.log.formatID(100), nil); err != nil || result.AbsentBefore != f.log.logPosition.EndOffset {
		t.Fatalf("the next ID has the result %+v and %v", result, err)
	}
}

func TestFingerprintPageHasEveryFractionAndFewOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, count := range []int{0, 1, 63, meanPageFingerprints, 2 * meanPageFingerprints, maxPageFingerprints, maxPageFingerprints + 1} {
		fractions, encoded := make([]uint64, count), new(page)
		for i := range fractions {
			fractions[i] = random.Uint64()
		}
		if count > 1 {
			fractions[0], fractions[1] = 0, ^uint64(0)
		}
		slices.Sort(fractions)
		encoded.writeFingerprints(fractions)
		if encoded.getWord(checksumField/wordBytes) != 0 || slices.ContainsFunc(fractions, func(fraction uint64) bool { return !encoded.hasFingerprint(fraction) }) {
			t.Fatalf("a page of %d fractions lacks one, or overlaps its checksum", count)
		}
		matchCount := 0
		for i := 0; i < 200_000 && count <= meanPageFingerprints; i++ {
			if encoded.hasFingerprint(random.Uint64()) {
				matchCount++
			}
		}
		if matchCount > 50 {
			t.Errorf("a page of %d fractions matches %d of 200,000 others, expected about 25", count, matchCount)
		}
	}
}

func TestTrimFreesIDsAndTheirSpace(t *testing.T) {
	f := newMigratedFixture(t)
	f.appendRandomIDs(30)
	f.archiveWholeLog()
	f.start = f.log.batches[0].LogPosition()
	f.archiveWholeLog()
	f.requireAllIDs()
	if entryCount := countArchivedEntries(f.archived.runs); entryCount != 70 {
		t.Errorf("the archived index has %d entries, expected 70", entryCount)
	}
	f.start = f.log.logPosition
	f.archiveWholeLog()
	f.requireAllIDs()
	if paths := fmt.Sprint(f.listPaths()); len(f.archived.runs) > 0 || paths != "["+testDirectory+"/manifest]" {
		t.Errorf("%d archived runs and the files %s remain after a trim of everything", len(f.archived.runs), paths)
	}
}

func TestCheckpointOmitsMissingSummaries(t *testing.T) {
	f := newMigratedFixture(t)
	requireNoError(t, f.disk.Remove(f.index.archived.summaries[0].path))
	checkpoint, err := ReadCheckpoint(f.disk, testDirectory)
	requireNoError(t, err)
	if len(checkpoint.Runs) != 1 || checkpoint.LogPosition != f.log.logPosition {
		t.Errorf("the checkpoint is %+v, expected one summary and the whole log", checkpoint)
	}
	requireNoError(t, Verify(f.disk, testDirectory, func(path, detail string) { t.Errorf("%s: %s", path, detail) }))
}
