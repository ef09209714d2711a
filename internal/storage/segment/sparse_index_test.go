package segment

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestIndexFileFromBeforeATruncationIsRebuilt(t *testing.T) {
	const segmentBytes = 1000
	appendBatch := func(batches []event.Batch, dataBytes int) []event.Batch {
		logPosition := GetLogPosition(batches)
		return append(batches, BuildBatch(logPosition, 1, logPosition.Index, make([]byte, dataBytes)))
	}
	memory, log := writeTestLog(t, segmentBytes, appendBatch(appendBatch(nil, 10), segmentBytes))
	indexPath := log.getIndexPath(log.segments[0])
	staleIndex, err := vfs.ReadFile(memory, indexPath)
	RequireNoError(t, err)

	batches := appendBatch(appendBatch(appendBatch(nil, 10), 10), segmentBytes)
	RequireNoError(t, log.Truncate(2))
	RequireNoError(t, log.Append(batches[1:]))
	log.Close()
	RequireNoError(t, vfs.WriteFile(memory, indexPath, staleIndex))

	log, _ = openTestLog(t, memory, segmentBytes)
	if RequireStored(t, log, batches); len(log.ListDamage()) > 0 {
		t.Errorf("damage is %v, expected none", log.ListDamage())
	}
}
