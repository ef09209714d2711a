package dedup

// A filter is a split-block Bloom filter: a hash selects one 64-byte block, which is one cache
// line, and one bit in each of its eight words.
const (
	filterBlockWords = 8
	filterPageBlocks = 63
	filterPageWords  = filterPageBlocks * filterBlockWords
	filterPageBytes  = filterPageWords * wordBytes

	// Every run adds its false positives to a lookup, but only large runs cost much memory.
	// A run gets smallRunFilterBits an entry if that takes at most 1/smallRunBudgetDivisor of
	// the budget.
	largeRunFilterBits    = 12
	smallRunFilterBits    = 24
	smallRunBudgetDivisor = 16
)

func chooseFilterPageCount(entryCount int, budgetBytes int64) int {
	bitCount := entryCount * smallRunFilterBits
	if int64(bitCount/8) > budgetBytes/smallRunBudgetDivisor {
		bitCount = entryCount * largeRunFilterBits
	}
	return divideRoundingUp(bitCount, 8*filterPageBytes)
}

// filterMask holds the bits that one hash sets in its block.
type filterMask [filterBlockWords]uint64

// selectFilterBit multiplies to spread the low bits of hash, since the hashes of one block
// share their high bits.
func selectFilterBit(hash uint64, word int) uint64 {
	return (hash * 0x9e3779b97f4a7c15) >> ((58 - 6*word) & 63) & 63
}

func newFilterMask(hash uint64) (mask filterMask) {
	for word := range mask {
		mask[word] = 1 << selectFilterBit(hash, word)
	}
	return mask
}

func (p *page) addToFilter(block int, hash uint64) {
	blockBytes := (*[filterBlockWords * wordBytes]byte)(p[block*filterBlockWords*wordBytes:])
	for word := range filterBlockWords {
		bit := selectFilterBit(hash, word)
		blockBytes[word*wordBytes+int(bit/8)] |= 1 << (bit % 8)
	}
}

// filter is the part of a run's filter that is in memory. Blocks are in hash order, so a prefix
// is a complete filter for a range of hashes, and any amount of memory is useful.
type filter struct {
	blockCount int
	// resident is the verified prefix of memory.words. Index.mutex guards it.
	resident []uint64
	memory   wordArray
}

// getBlock returns nil if the block of hash is not resident.
func (f *filter) getBlock(hash uint64) *filterMask {
	if start := scaleHash(hash, f.blockCount) * filterBlockWords; start < len(f.resident) {
		return (*filterMask)(f.resident[start:])
	}
	return nil
}

// mayContain is true for every hash whose block is not resident.
func (f *filter) mayContain(hash uint64, mask *filterMask) bool {
	block := f.getBlock(hash)
	return block == nil || mask[0]&^block[0]|mask[1]&^block[1]|mask[2]&^block[2]|mask[3]&^block[3]|
		mask[4]&^block[4]|mask[5]&^block[5]|mask[6]&^block[6]|mask[7]&^block[7] == 0
}

func (f *filter) getResidentPageCount() int { return len(f.resident) / filterPageWords }

// balanceFilters gives the budget to runs in order, smallest first, because a byte saves the
// most reads there. It evicts before it loads, so the budget holds throughout.
func (x *Index) balanceFilters(runs []*run) error {
	pageCounts := make([]int, len(runs))
	remainingPages := int(x.filterBudgetBytes / filterPageBytes)
	for i, current := range runs {
		pageCounts[i] = min(current.filterPageCount, remainingPages)
		remainingPages -= pageCounts[i]
		if pageCounts[i] < current.filter.getResidentPageCount() {
			x.setResidentPages(&current.filter, pageCounts[i])
			current.filter.memory.releaseFrom(len(current.filter.resident))
		}
	}
	for i, current := range runs {
		if pageCounts[i] > current.filter.getResidentPageCount() {
			if err := x.loadFilter(current, pageCounts[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (x *Index) loadFilter(source *run, pageCount int) error {
	target := &source.filter
	if target.memory.words == nil {
		target.memory = allocateWords(min(source.filterPageCount*filterPageWords, int(x.filterBudgetBytes/wordBytes)))
	}
	for scanner := newPageScanner(source, target.getResidentPageCount(), pageCount); scanner.hasNext(); {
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
