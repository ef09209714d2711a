package dedup

import (
	"slices"
	"sync/atomic"
)

// ReadCost describes what the size of the filters costs in disk reads.
type ReadCost struct {
	// ReadsPerID is the reads that found nothing, for each ID inserted between the last two flushes.
	ReadsPerID float64
	// MissingMemoryBytes is what Config.MemoryBytes lacks for filters that avoid nearly all such reads.
	MissingMemoryBytes int64
}

// readMeter holds the inputs and the last result of measureReadCost.
type readMeter struct {
	// missCount counts the run reads that found no entry, since the last flush.
	missCount atomic.Int64
	latest    atomic.Pointer[ReadCost]
}

// GetReadCost returns the cost as of the last flush. It is zero before the first.
func (x *Index) GetReadCost() ReadCost {
	if cost := x.reads.latest.Load(); cost != nil {
		return *cost
	}
	return ReadCost{}
}

// measureReadCost follows the flush of flushedCount entries.
func (x *Index) measureReadCost(flushedCount int) {
	cost := ReadCost{ReadsPerID: float64(x.reads.missCount.Swap(0)) / float64(max(flushedCount, 1))}
	var filterBytes int64
	for _, current := range slices.Concat(x.runs, x.archived.listSummaries()) {
		filterBytes += int64(getLayerPageCount(current.entryCount)) * sufficientLayerCount * filterPageBytes
	}
	cost.MissingMemoryBytes = max(filterBytes-x.filterBudgetBytes, 0)
	x.reads.latest.Store(&cost)
}
