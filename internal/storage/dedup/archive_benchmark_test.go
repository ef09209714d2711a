package dedup

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// summaryStore discards the entries, which only a match of a summary reads.
type summaryStore struct{ *memoryStore }

func (s summaryStore) WriteObject(ctx context.Context, key string, contents []byte) error {
	if strings.Contains(key, "/entries-") {
		return nil
	}
	return s.memoryStore.WriteObject(ctx, key, contents)
}

// BenchmarkArchivedIndex looks up 30 million new IDs beside -dedup.ids archived ones, which take 4 bytes of disk and of memory each.
func BenchmarkArchivedIndex(b *testing.B) {
	const lookupCount = 30_000_000
	f, end := newArchiveFixture(b, Config{}), event.LogPosition{Index: 1, EndOffset: event.Offset(*benchmarkIDCount)}
	f.writer.Store, f.logBase = summaryStore{f.store}, end
	var err error
	f.archived, err = f.writer.WriteRandomRuns(b.Context(), end)
	requireNoError(b, err)
	f.index, err = Open(Config{FS: vfs.OS, Directory: b.TempDir(), Hash: SipHash, MemoryBytes: *benchmarkMemoryBytes})
	requireNoError(b, err)
	defer f.index.Close()
	startTime := time.Now()
	f.adoptArchive()
	b.ReportMetric(time.Since(startTime).Seconds(), "download-s")
	var matchCount, diskBytes atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for range lookupCount / runtime.GOMAXPROCS(0) {
				if _, err := f.index.Lookup(uuid.NewString(), nil); errors.Is(err, ErrArchiveRequired) {
					matchCount.Add(1)
				} else if err != nil {
					b.Error(err)
				}
			}
		})
	}
	workers.Wait()
	for _, current := range f.archived.runs {
		diskBytes.Add(current.summary.getFileBytes())
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(diskBytes.Load())/float64(*benchmarkIDCount), "disk-B/id")
	b.ReportMetric(float64(f.index.reads.missCount.Load())/lookupCount, "reads/id")
	b.ReportMetric(float64(matchCount.Load())*1e6/lookupCount, "archive-reads/1e6")
}

// BenchmarkArchivedProjection is BenchmarkProjection for the archived index, with a checkpoint for each million IDs.
func BenchmarkArchivedProjection(b *testing.B) {
	const extensionEntries = 1_000_000
	for _, size := range []struct{ billionIDs, memoryGiB int }{{1, 1}, {4, 1}, {90, 1}, {900, 1}, {900, 16}, {900, 64}} {
		b.Run(fmt.Sprintf("%de9/%dGiB", size.billionIDs, size.memoryGiB), func(b *testing.B) {
			var index ArchivedIndex
			var writtenCount, sampleCount, readSum, maxReads, maxRunCount float64
			addRuns := func(source shard, entryCount int, endOffset event.Offset) {
				shards := source.splitIf(entryCount >= defaultSplitEntryCount)
				for _, part := range shards {
					index.runs = append(index.runs, newArchivedRun(fmt.Sprint(writtenCount, part), event.LogPosition{}, endOffset, part, entryCount/len(shards)))
				}
				writtenCount += float64(entryCount)
			}
			extensionCount := size.billionIDs * 1e9 / extensionEntries
			for extension := range extensionCount {
				addRuns(allHashes, extensionEntries, event.Offset(extension+1))
				for inputs := index.selectMerge(0); len(inputs) > 0; inputs = index.selectMerge(0) {
					index.runs = slices.DeleteFunc(index.runs, func(current archivedRun) bool { return slices.Contains(inputs, current) })
					addRuns(inputs[0].summary.shard, countArchivedEntries(inputs), event.Offset(extension+1))
				}
				if extension < extensionCount/2 || extension%(1+extensionCount/2003) != 0 {
					continue
				}
				var runs []*run
				for _, current := range index.runs {
					runs = append(runs, &run{runDescriptor: current.summary})
				}
				var reads float64
				_, readRates := planFilters(runs, int64(size.memoryGiB)<<30-maxTableBudgetBytes)
				for _, rate := range readRates {
					reads += rate
				}
				sampleCount, readSum, maxReads, maxRunCount = sampleCount+1, readSum+reads, max(maxReads, reads), max(maxRunCount, countRunsPerLookup(runs))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(readSum/sampleCount, "mean-reads")
			b.ReportMetric(maxReads, "max-reads")
			b.ReportMetric(maxRunCount, "max-runs")
			b.ReportMetric(writtenCount/float64(size.billionIDs*1e9), "writes/id")
		})
	}
}
