package dedup

import "testing"

// measureAbsentLookups indexes 100,000 IDs, and looks up one absent ID for each entry of the last flush.
func measureAbsentLookups(t *testing.T, filterBytes int64) ReadCost {
	const lookupCount = 1000
	f := newFixture(t, Config{MaxTableEntries: 50_000})
	f.index.filterBudgetBytes = filterBytes
	flushNewIDs := func(batchCount int) {
		f.log.appendBatches(batchCount, lookupCount)
		f.indexWholeLog()
		f.index.SealTable()
		f.finishMaintenance()
	}
	flushNewIDs(99)
	for number := range lookupCount {
		f.verifyID(f.log.formatAbsentID(number))
	}
	flushNewIDs(1)
	cost := f.index.GetReadCost()
	if flushNewIDs(1); f.index.GetReadCost().ReadsPerID != 0 {
		t.Errorf("the cost without lookups is %+v, expected no reads", f.index.GetReadCost())
	}
	return cost
}

func TestMissingMemoryRemovesTheMeasuredReads(t *testing.T) {
	const filterBytes = 32 << 10
	small := measureAbsentLookups(t, filterBytes)
	if small.ReadsPerID < 0.2 {
		t.Fatalf("the cost with %d bytes of filters is %+v, expected at least 0.2 reads", filterBytes, small)
	}
	if raised := measureAbsentLookups(t, filterBytes+small.MissingMemoryBytes); raised.ReadsPerID > 0.03 {
		t.Errorf("the cost with the missing memory is %+v, expected at most 0.03 reads", raised)
	}
}
