package segment

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func openTestCache(t T, memory *vfs.Memory, maxBytes int64) *Cache {
	t.Helper()
	cache, err := OpenCache(memory, testDirectory, testClusterID, maxBytes)
	RequireNoError(t, err)
	return cache
}

// requireCorrectOrAbsent accepts ErrNotStored or the right answer for every lookup in batches.
func requireCorrectOrAbsent(t T, cache *Cache, batches []event.Batch) {
	t.Helper()
	for i, batch := range batches {
		actual, err := cache.Read(batch.Index(), maxIndex, 2000)
		if !errors.Is(err, ErrNotStored) && (len(actual) == 0 || !AreEqual(actual, batches[i:i+len(actual)])) {
			t.Fatalf("Read(%d) returned wrong batches or error %v", batch.Index(), err)
		}
		if index, err := cache.FindOffset(batch.FirstOffset()); batch.EventCount() > 0 && !errors.Is(err, ErrNotStored) && index != batch.Index() {
			t.Fatalf("FindOffset(%d) = %d, %v", batch.FirstOffset(), index, err)
		}
		expected := slices.IndexFunc(batches, func(other event.Batch) bool { return other.Timestamp() >= batch.Timestamp() }) + 1
		if index, err := cache.FindTimestamp(batch.Timestamp()); !errors.Is(err, ErrNotStored) && int(index) != expected {
			t.Fatalf("FindTimestamp(%d) = %d, %v; expected %d", batch.Timestamp(), index, err, expected)
		}
	}
}

func TestCacheStaysCorrectAndBounded(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		memory, maxBytes := vfs.NewMemory(), rapid.Int64Range(1000, 30_000).Draw(t, "maxBytes")
		random := NewRandom(rapid.Uint64().Draw(t, "seed"))
		cache := openTestCache(t, memory, maxBytes)
		var model []event.Batch
		for range 12 {
			from := max(0, len(model)-random.IntN(3))
			model = ExtendLog(model, 1, 1+random.IntN(12), 0)
			switch paths := ListPaths(t, memory, testDirectory, cacheSuffix); random.IntN(10) {
			case 0:
				memory.Crash(random)
				cache = openTestCache(t, memory, maxBytes)
			case 1:
				RequireNoError(t, cache.Close())
				cache = openTestCache(t, memory, maxBytes)
			case 2:
				for _, path := range paths {
					RequireNoError(t, memory.FlipBit(path, random.Int64N(maxBytes)))
				}
			case 3:
				memory.SetCapacity(0)
				if err := cache.Append(model[from:]); !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("Append on a full disk returned %v", err)
				}
				memory.SetCapacity(-1)
			default:
				if RequireNoError(t, cache.Append(model[from:])); cache.LogPosition() != GetLogPosition(model) {
					t.Fatalf("tip is %+v, expected %+v", cache.LogPosition(), GetLogPosition(model))
				}
			}
			requireCorrectOrAbsent(t, cache, model)
			if report, err := Verify(memory, testDirectory, event.LogPosition{}, 0); err != nil || report.TotalBytes > maxBytes {
				t.Fatalf("the cache takes %d of %d bytes, and Verify returned %v", report.TotalBytes, maxBytes, err)
			}
		}
	})
}

func TestCacheOpensWithTwoSegmentsAtOneIndex(t *testing.T) {
	memory, batches := vfs.NewMemory(), ExtendLog(nil, 1, 6, 0)
	cache := openTestCache(t, memory, 32_000)
	RequireNoError(t, errors.Join(cache.Append(batches[:3]), cache.Close()))
	RequireNoError(t, vfs.WriteFile(memory, cache.getSegmentPath(descriptor{sequence: 7}), nil))

	cache = openTestCache(t, memory, 32_000)
	if paths := ListPaths(t, memory, testDirectory, cacheSuffix); len(paths) != 1 {
		t.Errorf("the cache has the files %v, expected one", paths)
	}
	RequireNoError(t, cache.Append(batches))
	RequireStored(t, cache, batches)
}

func TestCacheKeepsTheNewestBatchesAcrossHolesAndRestarts(t *testing.T) {
	memory, batches := vfs.NewMemory(), ExtendLog(nil, 1, 200, 0)
	cache := openTestCache(t, memory, 32_000)
	RequireNoError(t, cache.Append(batches[:40]))
	requireLookups(t, &cache.catalog, batches[:40])
	RequireNoError(t, cache.Append(batches[40:170]))
	RequireNoError(t, cache.Append(batches[180:]))
	memory.Kill()
	cache = openTestCache(t, memory, 32_000)
	RequireStored(t, cache, batches[140:170])
	RequireStored(t, cache, batches[180:])
	for _, index := range []event.Index{1, 171, 180, 201} {
		if _, err := cache.Read(index, index, 0); !errors.Is(err, ErrNotStored) {
			t.Errorf("Read(%d) returned %v", index, err)
		}
	}
	if report, err := Verify(memory, testDirectory, event.LogPosition{}, 0); err != nil || !report.IsCache || len(report.Damage) > 0 {
		t.Errorf("Verify returned %+v and %v", report, err)
	}
	if _, err := OpenCache(memory, testDirectory, event.ClusterID{2}, 32_000); err == nil || !strings.Contains(err.Error(), testClusterID.String()) {
		t.Errorf("opening another cluster's cache returned %v", err)
	}
}

func TestCacheWritesBackSteadilyAndNeverSyncs(t *testing.T) {
	memory := vfs.NewMemory()
	cache := openTestCache(t, memory, 16<<20)
	unwrittenBytes := 0
	for range 200 {
		batch := BuildBatch(cache.LogPosition(), 1, 0, make([]byte, 20_000))
		counts := countOperations(memory, func() { RequireNoError(t, cache.Append([]event.Batch{batch})) })
		if unwrittenBytes += len(batch); counts[vfs.OperationWriteback] > 0 {
			unwrittenBytes = 0
		}
		if unwrittenBytes > writebackStepBytes || counts[vfs.OperationSync]+counts[vfs.OperationSyncDirectory] > 0 {
			t.Fatalf("%d bytes await writeback after operations %v", unwrittenBytes, counts)
		}
	}
}

func TestCacheRemovesExactlyTheSegmentsThatATrimCovers(t *testing.T) {
	t.Parallel()
	log := ExtendLog(nil, 1, 60, 0)
	rapid.Check(t, func(t *rapid.T) {
		cache, stored := openTestCache(t, vfs.NewMemory(), 1<<20), map[int]bool{}
		for i := range len(log) - 1 {
			if stored[i] = i == 0 || rapid.IntRange(0, 3).Draw(t, "hole") > 0; stored[i] {
				RequireNoError(t, cache.Append(log[i:i+1]))
			}
		}
		trimmedCount := rapid.IntRange(1, len(log)-1).Draw(t, "trimmedCount")
		RequireNoError(t, cache.RemovePrefix(log[trimmedCount-1].LogPosition()))
		RequireNoError(t, cache.Append(log[len(log)-1:]))
		// Each run of batches without a hole is one segment.
		stored[len(log)-1] = true
		for i, isKept := len(log)-1, true; i >= 0; i-- {
			isKept = stored[i] && (i >= trimmedCount || isKept && trimmedCount < len(log)-1)
			if _, err := cache.Read(log[i].Index(), maxIndex, 1); (err == nil) != isKept {
				t.Fatalf("after a trim of %d batches, batch %d returned %v", trimmedCount, i+1, err)
			}
		}
	})
}
