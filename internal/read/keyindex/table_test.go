package keyindex

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// buildBatches returns the events of the first table of the default layout. Offset n has the key n % keyCount.
func buildBatches(tb testing.TB, keyCount int) (batches []event.Batch) {
	for logPosition := (event.LogPosition{}); logPosition.EndOffset < 1<<tableOffsetBits; logPosition = batches[len(batches)-1].LogPosition() {
		events := make([]event.Event, 999)
		for i := range events {
			if number := (int(logPosition.EndOffset) + i) % keyCount; number > 0 {
				events[i].Key = fmt.Append(nil, number)
			}
		}
		request, err := event.NewAppend(fmt.Sprint(logPosition.Index), "", events...)
		requireNoError(tb, err)
		batches = append(batches, event.BuildBatch(logPosition, 1, 0, 0, []event.Append{request}))
	}
	return batches
}

// buildRun indexes batches with the default layout.
func buildRun(tb testing.TB, batches []event.Batch) (*Index, *table) {
	index := newIndexWithoutLog(tb)
	filled := newTable(index.findRange(0, 0))
	for _, batch := range batches {
		requireNoError(tb, filled.addBatch(batch))
	}
	requireNoError(tb, index.flushTable(tb.Context(), filled))
	return index, filled
}

func newIndexWithoutLog(tb testing.TB) *Index {
	runLayout := getDefaultLayout()
	runs := &store{layout: runLayout, fileSystem: vfs.NewMemory(), directory: DirectoryName, maxBytes: DefaultMaxBytes, logger: slog.Default()}
	requireNoError(tb, runs.loadRuns())
	return &Index{layout: runLayout, store: runs, scheduler: new(background.Scheduler)}
}

func TestFullTableAndItsRunFindEveryOffset(t *testing.T) {
	t.Parallel()
	for _, keyCount := range []int{3, 50_000} {
		index, filled := buildRun(t, buildBatches(t, keyCount))
		for _, from := range []event.Offset{0, 100_001, filled.getEnd() - 10} {
			for number := 1; number < keyCount; number += 1 + keyCount/20 {
				var expected []event.Offset
				for offset := event.Offset(number); offset < filled.getEnd() && len(expected) < 30_000; offset += event.Offset(keyCount) {
					if offset >= from {
						expected = append(expected, offset)
					}
				}
				start := entry{hashKey(fmt.Append(nil, number)), from}
				inTable, _ := filled.findOffsets(start, 30_000)
				inRun, err := index.store.listRuns()[0].findOffsets(start, 30_000, index.store.readPages)
				if !slices.Equal(inTable, expected) || !slices.Equal(inRun, expected) || err != nil {
					t.Fatalf("key %d of %d from offset %d: the table has %d offsets and the run %d with error %v, expected %d",
						number, keyCount, from, len(inTable), len(inRun), err, len(expected))
				}
			}
		}
	}
}

// BenchmarkBuildRun measures the hashing, sorting and writing of one run of the lowest level.
func BenchmarkBuildRun(b *testing.B) {
	batches := buildBatches(b, 1<<tableOffsetBits)
	var index *Index
	for b.Loop() {
		index, _ = buildRun(b, batches)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N<<tableOffsetBits), "ns/event")
	b.ReportMetric(float64(index.store.countLocalBytes())/(1<<tableOffsetBits), "B/event")
}
