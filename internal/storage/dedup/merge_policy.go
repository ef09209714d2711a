package dedup

import "math/bits"

func getTier(source *run) int { return bits.Len(uint(source.entryCount)) / 2 }

// selectMerge returns the inputs of the next merge: among the unsplit runs, or else the smallest
// merge of a shard. The latter, and a merge of maxMergeInputCount runs, has at most maxEntryCount.
// runs is ordered smallest first.
func selectMerge(runs []*run, filterBudgetBytes, maxOutputBytes int64, maxEntryCount int) (selected []*run) {
	var runsByShard [1 + shardCount][]*run
	for _, current := range runs {
		runsByShard[current.shard] = append(runsByShard[current.shard], current)
	}
	unsplit := selectMergeInputs(runsByShard[allHashes], filterBudgetBytes, maxOutputBytes)
	if len(unsplit) > 0 && (len(unsplit) < maxMergeInputCount || countEntries(unsplit) <= maxEntryCount) {
		return unsplit
	}
	for _, shardRuns := range runsByShard[1:] {
		inputs := selectMergeInputs(shardRuns, filterBudgetBytes/shardCount, maxOutputBytes)
		if entryCount := countEntries(inputs); entryCount > 0 && entryCount <= maxEntryCount {
			selected, maxEntryCount = inputs, entryCount
		}
	}
	return selected
}

func countEntries(runs []*run) (entryCount int) {
	for _, current := range runs {
		entryCount += current.entryCount
	}
	return entryCount
}

func countRunsPerLookup(runs []*run) (runCount float64) {
	for _, current := range runs {
		runCount += current.shard.getHashShare()
	}
	return runCount
}

// selectMergeInputs returns the prefix of the runs of one shard to merge next.
//
// While filters fit in memory, an extra run costs a lookup only a cache miss, so runs are merged
// by tier, which writes each entry once for each tier. Each run without a filter costs a disk
// read, so once the runs below some run fill most of filterBudgetBytes, they are merged into it.
func selectMergeInputs(runs []*run, filterBudgetBytes, maxOutputBytes int64) []*run {
	var inputCount, smallerEntryCount int
	var smallerFilterBytes, outputBytes int64
	for i, current := range runs {
		if outputBytes += int64(current.getPageCount()) * pageBytes; outputBytes > maxOutputBytes {
			break
		}
		isTierFull := i+1 >= tierRunCount && getTier(runs[i+1-tierRunCount]) == getTier(current)
		isOverBudget := smallerFilterBytes > filterBudgetBytes*3/4 && smallerEntryCount*maxRewriteRatio >= current.entryCount
		if isTierFull || isOverBudget {
			inputCount = i + 1
		}
		smallerEntryCount += current.entryCount
		smallerFilterBytes += int64(minUsefulLayerCount*getLayerPageCount(current.entryCount)) * filterPageBytes
	}
	return runs[:min(inputCount, maxMergeInputCount)]
}
