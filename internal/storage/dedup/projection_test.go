package dedup

import (
	"fmt"
	"math"
	"testing"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// BenchmarkProjection applies the merge policy and the filter plan to run sizes alone, for counts
// of random IDs that are too large to build. Reads are those of the last half of the inserts.
func BenchmarkProjection(b *testing.B) {
	for _, size := range []struct{ billionIDs, memoryGiB int }{{1, 1}, {10, 1}, {160, 1}, {160, 4}, {160, 16}} {
		b.Run(fmt.Sprintf("%de9/%dGiB", size.billionIDs, size.memoryGiB), func(b *testing.B) {
			index, err := Open(Config{FS: vfs.NewMemory(), Directory: testDirectory, MemoryBytes: int64(size.memoryGiB) << 30})
			requireNoError(b, err)
			var runs []*run
			var writtenBytes, meanReads, maxReads, maxDiskBytes float64
			addRuns := func(source shard, entryCount int) {
				shards := index.listOutputShards(source, entryCount)
				for _, current := range shards {
					added := &run{runDescriptor: runDescriptor{shard: current, entryCount: entryCount / len(shards)}}
					added.entryPageCount = added.getHomePageCount()
					runs, writtenBytes = insertRun(runs, added), writtenBytes+float64(added.getPageCount()*pageBytes)
				}
				var diskBytes float64
				for _, current := range runs {
					diskBytes += float64(current.getPageCount() * pageBytes)
				}
				maxDiskBytes = max(maxDiskBytes, diskBytes)
			}
			flushCount := size.billionIDs * 1e9 / index.maxTableEntries
			for flush := range flushCount {
				addRuns(allHashes, index.maxTableEntries)
				for {
					inputs := selectMerge(runs, index.filterBudgetBytes, math.MaxInt64, math.MaxInt)
					if len(inputs) == 0 {
						break
					}
					addRuns(inputs[0].shard, countEntries(inputs))
					runs = excludeRuns(runs, inputs)
				}
				const samplePeriod = 13
				if flush >= flushCount/2 && flush%samplePeriod == 0 {
					var reads float64
					_, readRates := planFilters(runs, index.filterBudgetBytes)
					for _, rate := range readRates {
						reads += rate
					}
					meanReads, maxReads = meanReads+reads/float64(flushCount/2/samplePeriod), max(maxReads, reads)
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(meanReads, "mean-reads")
			b.ReportMetric(maxReads, "max-reads")
			b.ReportMetric(writtenBytes/float64(size.billionIDs*1e9), "written-B/id")
			b.ReportMetric(maxDiskBytes/1e9, "max-disk-GB")
		})
	}
}
