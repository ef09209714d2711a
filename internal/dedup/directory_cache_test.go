package dedup

import (
	"testing"

	"github.com/quorlog/quorlog/internal/event"
)

func TestNeighbouringDuplicatesReadEachBatchOnce(t *testing.T) {
	const batchCount, appendsPerBatch = 50, 100
	f := newFixture(t, Config{MemoryBytes: 256 << 10})
	defer f.index.Close()
	f.log.appendBatches(batchCount, appendsPerBatch)
	f.indexWholeLog()
	readCount := 0
	for number := range batchCount * appendsPerBatch {
		result, err := f.index.Lookup(f.log.formatID(number), func(offset event.Offset) (event.Batch, error) {
			readCount++
			return f.log.readBatch(offset)
		})
		if cache := &f.index.batchDirectories; err != nil || !result.IsFound || cache.byteCount > cache.maxBytes {
			t.Fatalf("lookup %d gave %+v, %v, with %d of %d bytes cached", number, result, err, cache.byteCount, cache.maxBytes)
		}
	}
	if readCount != batchCount {
		t.Errorf("the lookups read %d batches, expected %d", readCount, batchCount)
	}
}
