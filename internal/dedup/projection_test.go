package dedup

import (
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/vfs"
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
			addRun := func(entryCount int) {
				added := &run{runDescriptor: runDescriptor{entryCount: entryCount}}
				added.entryPageCount = added.getHomePageCount()
				runs, writtenBytes = insertRun(runs, added), writtenBytes+float64(added.getPageCount()*pageBytes)
				var diskBytes float64
				for _, current := range runs {
					diskBytes += float64(current.getPageCount() * pageBytes)
				}
				maxDiskBytes = max(maxDiskBytes, diskBytes)
			}
			flushCount := size.billionIDs * 1e9 / index.maxTableEntries
			for flush := range flushCount {
				addRun(index.maxTableEntries)
				for {
					inputs, entryCount := selectMergeInputs(runs, index.filterBudgetBytes, 1<<62), 0
					if len(inputs) == 0 {
						break
					}
					for _, input := range inputs {
						entryCount += input.entryCount
					}
					addRun(entryCount)
					runs = excludeRuns(runs, inputs)
				}
				if flush >= flushCount/2 {
					var reads float64
					_, readRates := planFilters(runs, index.filterBudgetBytes)
					for _, rate := range readRates {
						reads += rate
					}
					meanReads, maxReads = meanReads+reads/float64(flushCount/2), max(maxReads, reads)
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
