package segment

import (
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestLastSegmentKeepsItsSpaceOnAFullDisk(t *testing.T) {
	for name, keptCount := range map[string]int{"restart": 8, "truncation": 3} {
		t.Run(name, func(t *testing.T) {
			batches := ExtendLog(nil, 1, 8, 2)
			memory, log := writeTestLog(t, 1<<20, batches)
			log.Close()
			memory.SetCapacity(1) // Freed space does not become available.
			log, _ = openTestLog(t, memory, 1<<20)
			RequireNoError(t, log.Truncate(event.Index(keptCount+1)))
			batches = ExtendLog(batches[:keptCount], 2, 1, 2)
			RequireNoError(t, log.Append(batches[keptCount:]))
			log.Close()

			log, recovery := openTestLog(t, memory, 1<<20)
			if RequireStored(t, log, batches); log.LogPosition() != GetLogPosition(batches) || recovery.HasLostBatches {
				t.Fatalf("tip is %+v with HasLostBatches=%t, expected %+v", log.LogPosition(), recovery.HasLostBatches, GetLogPosition(batches))
			}
		})
	}
}

func TestTruncationSucceedsIfOverwritingNeedsSpace(t *testing.T) {
	batches := ExtendLog(nil, 1, 8, 2)
	memory, log := writeTestLog(t, 1<<20, batches)
	memory.SetFaultHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	RequireNoError(t, log.Truncate(4))
	log.Close()
	if log, _ = openTestLog(t, memory, 1<<20); log.LogPosition() != GetLogPosition(batches[:3]) {
		t.Fatalf("tip is %+v, expected %+v", log.LogPosition(), GetLogPosition(batches[:3]))
	}
}
