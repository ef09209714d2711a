package voterstore

import (
	"testing"

	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func TestLowDiskSpaceRemovesUnindexedSegments(t *testing.T) {
	for name, test := range map[string]struct {
		isRebuilding     bool
		batchCount       int
		freeSegmentCount int64
		isRemoved        bool
	}{
		"lagging index, low space": {false, 100, 2, false}, "lagging index, full disk": {false, 100, 0, true},
		"lag within the reserve, full disk": {false, 55, 0, false},
		"rebuild, ample space":              {true, 100, 1000, false}, "rebuild, low space": {true, 100, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			batches := ExtendLog(nil, 3, test.batchCount, 1)
			host, store := startIndexedVoter(t, batches, 40)
			RequireNoError(t, store.RemovePrefix(40))
			if test.isRebuilding {
				index := openIndex(t, store)
				defer index.Close()
				index.Discard()
				finishMaintenance(t, index)
			}
			const capacityBytes = 1 << 30
			host.disk.SetCapacity(capacityBytes)
			freeBytes, err := host.disk.GetFreeBytes("/data")
			RequireNoError(t, err)
			host.disk.SetCapacity(capacityBytes - freeBytes + test.freeSegmentCount*store.GetSegmentBytes())

			limit := min(90, batches[len(batches)-1].LogPosition().Index)
			RequireNoError(t, store.RemovePrefix(limit))
			base := store.Log().Base().Index
			if base > limit || (base >= 40) != test.isRemoved {
				t.Errorf("the base is %d, expected removal beyond batch 40: %t", base, test.isRemoved)
			}
			RequireStored(t, store.Log(), batches[base:])
		})
	}
}
