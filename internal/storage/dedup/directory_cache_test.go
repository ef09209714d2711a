package dedup

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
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

func TestFullCacheAdmitsABatchThatIsOfferedRepeatedly(t *testing.T) {
	const batchCount, appendsPerBatch = 50, 100
	f := newFixture(t, Config{MemoryBytes: 256 << 10})
	defer f.index.Close()
	f.log.appendBatches(batchCount, appendsPerBatch)
	f.indexWholeLog()
	offerTotal := 0
	for number := 0; number < batchCount*appendsPerBatch; number += appendsPerBatch {
		requestID := f.log.formatID(number)
		expected, err := f.index.Lookup(requestID, f.log.readBatch)
		if err != nil {
			t.Fatal(err)
		}
		offset, offered := expected.Original.Offset, &Index{batchDirectories: directoryCache{maxBytes: 1}}
		other, _ := f.log.readBatch((offset + f.index.GetIndexedOffset()/2) % f.index.GetIndexedOffset())
		offered.OfferBatch(other)
		batch, _ := f.log.readBatch(offset)
		for range admissionInterval {
			if _, exists := offered.FindCached(requestID, offset); !exists {
				offered.OfferBatch(batch)
				offerTotal++
			}
		}
		if original, _ := offered.FindCached(requestID, offset); original != expected.Original {
			t.Fatalf("FindCached returned %+v, expected %+v", original, expected.Original)
		}
		if _, exists := offered.FindCached("other", offset); exists {
			t.Fatal("FindCached confirmed another request ID")
		}
	}
	if offerTotal != batchCount*admissionInterval {
		t.Errorf("admission took %d offers, expected %d", offerTotal, batchCount*admissionInterval)
	}
}
