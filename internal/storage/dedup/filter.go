package dedup

import (
	"math"
	"sync/atomic"
)

// A run's filter is filterLayerCount independent Bloom filters, called layers. In each, a hash
// selects one 64-byte block, which is one cache line, and two of its bits. A layer takes
// filterLayerBits an entry and passes about a quarter of the absent hashes, so any number of
// layers is close to the best Bloom filter of that size.
const (
	filterLayerCount = 6
	filterLayerBits  = 3

	filterBlockWords = 8
	filterBlockBits  = filterBlockWords * wordBytes * 8
	filterPageBlocks = 63
	filterPageWords  = filterPageBlocks * filterBlockWords
	filterPageBytes  = filterPageWords * wordBytes

	// filterReadPages is large because, after a restart, each read waits behind hundreds of lookups.
	filterReadPages = 512
)

func getLayerPageCount(entryCount int) int {
	return divideRoundingUp(entryCount*filterLayerBits, 8*filterPageBytes)
}

// selectFilterBits multiplies to spread the low bits of hash, since the hashes of one block
// share their high bits. Its last result is the argument for the next layer.
func selectFilterBits(hash uint64) (first, second, nextHash uint64) {
	hash *= 0x9e3779b97f4a7c15
	return hash >> 55, hash >> 46 % filterBlockBits, hash
}

func (p *page) setFilterBits(block int, first, second uint64) {
	blockBytes := (*[filterBlockBits / 8]byte)(p[block*filterBlockBits/8:])
	blockBytes[first/8] |= 1 << (first % 8)
	blockBytes[second/8] |= 1 << (second % 8)
}

func (p *page) hasFilterBits(block int, first, second uint64) bool {
	blockBytes := (*[filterBlockBits / 8]byte)(p[block*filterBlockBits/8:])
	return blockBytes[first/8]>>(first%8)&(blockBytes[second/8]>>(second%8))&1 != 0
}

// filter is the part of a run's filter that is in memory: some whole layers, and a prefix of the
// next. Blocks are in hash order, so that prefix is a complete layer for a range of hashes.
type filter struct {
	layerBlockCount int
	// resident is the verified prefix of memory.words. Index.mutex guards it.
	resident []uint64
	memory   wordArray
}

// filterCandidate is a hash that has passed the layers before the one whose block starts at the word position.
type filterCandidate struct {
	hash     uint64
	position int
	// index is the caller's.
	index int
}

func (f *filter) newCandidate(hash uint64, index int) filterCandidate {
	return filterCandidate{hash: hash, position: scaleHash(hash, f.layerBlockCount) * filterBlockWords, index: index}
}

// selectCandidates moves those that pass all resident layers to the front, and returns them. It tests one layer
// at a time, without a branch on the result, so the CPU overlaps the cache misses of all candidates.
func (f *filter) selectCandidates(candidates []filterCandidate) []filterCandidate {
	resident, stride := f.resident, f.layerBlockCount*filterBlockWords
	for layerStart := 0; layerStart < len(resident) && len(candidates) > 0; layerStart += stride {
		for i := range candidates {
			if position := candidates[i].position; position < len(resident) {
				atomic.LoadUint64(&resident[position])
			}
		}
		passedCount := 0
		for _, current := range candidates {
			first, second, nextHash := selectFilterBits(current.hash)
			hasPassed := uint64(1)
			if current.position < len(resident) {
				block := (*[filterBlockWords]uint64)(resident[current.position:])
				hasPassed &= block[first/64] >> (first % 64) & (block[second/64] >> (second % 64))
			}
			candidates[passedCount] = filterCandidate{hash: nextHash, position: current.position + stride, index: current.index}
			passedCount += int(hasPassed)
		}
		candidates = candidates[:passedCount]
	}
	return candidates
}

func (f *filter) mayContain(hash uint64) bool {
	return len(f.selectCandidates([]filterCandidate{f.newCandidate(hash, 0)})) > 0
}

func (f *filter) getResidentPageCount() int { return len(f.resident) / filterPageWords }

// getLayerPassRate returns the share of absent hashes that one layer passes.
func getLayerPassRate(entryCount int) float64 {
	fill := -math.Expm1(-2 * float64(entryCount) / float64(8*filterPageBytes*getLayerPageCount(entryCount)))
	return fill * fill
}

// planFilters divides budgetBytes among runs: each step takes the layer that saves the most reads
// for each byte. It returns each run's resident pages, and its expected reads for an absent ID.
func planFilters(runs []*run, budgetBytes int64) (pageCounts []int, readRates []float64) {
	pageCounts, readRates = make([]int, len(runs)), make([]float64, len(runs))
	pageSavings := make([]float64, len(runs))
	for i, current := range runs {
		readRates[i], pageSavings[i] = current.shard.getHashShare(), (1-getLayerPassRate(current.entryCount))/float64(getLayerPageCount(current.entryCount))
	}
	for remainingPages := int(budgetBytes / filterPageBytes); remainingPages > 0; {
		best, bestSaving := -1, 0.0
		for i, current := range runs {
			if saving := readRates[i] * pageSavings[i]; saving > bestSaving && pageCounts[i] < current.getFilterPageCount() {
				best, bestSaving = i, saving
			}
		}
		if best < 0 {
			break
		}
		pageCount := min(getLayerPageCount(runs[best].entryCount), remainingPages)
		pageCounts[best] += pageCount
		readRates[best] -= bestSaving * float64(pageCount)
		remainingPages -= pageCount
	}
	return pageCounts, readRates
}

// balanceFilters divides the budget among the bounds and filters of runs and of the summaries in use.
// It evicts before it loads, so the budget holds throughout.
func (x *Index) balanceFilters(runs []*run) error {
	for _, summary := range x.archived.listSummaries() {
		runs = insertRun(runs, summary)
	}
	hasResidentBounds, boundBytes := planBounds(runs, x.filterBudgetBytes/boundBudgetShare)
	pageCounts, _ := planFilters(runs, x.filterBudgetBytes-boundBytes)
	for i, current := range runs {
		if pageCounts[i] < current.filter.getResidentPageCount() {
			x.setResidentPages(&current.filter, pageCounts[i])
			current.filter.memory.releaseFrom(len(current.filter.resident))
		}
		if !hasResidentBounds[i] && current.bounds != nil {
			x.setBounds(current, nil)
		}
	}
	for i, current := range runs {
		if hasResidentBounds[i] {
			if err := x.loadBounds(current); err != nil {
				return err
			}
		}
	}
	// Each run gets its first layer before any gets its second, so that reads fall quickly after Open.
	for layerCount := 1; layerCount <= filterLayerCount; layerCount++ {
		for i, current := range runs {
			if pageCount := min(pageCounts[i], layerCount*getLayerPageCount(current.entryCount)); pageCount > current.filter.getResidentPageCount() {
				if err := x.loadFilter(current, pageCount); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (x *Index) loadFilter(source *run, pageCount int) error {
	target := &source.filter
	if target.memory.words == nil {
		target.memory = allocateWords(min(source.getFilterPageCount()*filterPageWords, int(x.filterBudgetBytes/wordBytes)))
	}
	for scanner := newPageScanner(source.scanPages, target.getResidentPageCount(), pageCount, filterReadPages); scanner.hasNext(); {
		words := target.memory.words[scanner.nextPage*filterPageWords:][:filterPageWords]
		current, err := scanner.readNext()
		if err != nil {
			return err
		}
		for i := range words {
			words[i] = current.getWord(i)
		}
	}
	x.setResidentPages(target, pageCount)
	return nil
}

func (x *Index) setResidentPages(target *filter, pageCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	target.resident = target.memory.words[:pageCount*filterPageWords]
}
