package voter

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestStartTermChangesOnlyWithAllAddresses(t *testing.T) {
	disk := vfs.NewMemory()
	segmenttest.RequireNoError(t, disk.MkdirAll("/data"))
	requireStartTerm := func(firstAddress, secondAddress string, storedTerm, expected event.Term) {
		t.Helper()
		term, err := updateStartTerm(disk, "/data", map[string]string{"a": firstAddress, "b": secondAddress}, storedTerm)
		if err != nil || term != expected {
			t.Fatalf("updateStartTerm returned %d and the error %v, expected %d", term, err, expected)
		}
	}
	requireStartTerm("old:1", "old:2", 0, 0)
	requireStartTerm("old:1", "old:2", 2, 0)
	requireStartTerm("new:1", "new:2", 3, 3)
	requireStartTerm("new:1", "new:2", 4, 3)
	requireStartTerm("new:1", "next:2", 5, 3)
	requireStartTerm("next:1", "next:2", 6, 3)
	requireStartTerm("new:1", "new:2", 7, 7)
	segmenttest.RequireNoError(t, disk.FlipBit("/data/"+startRecordFileName, 64))
	requireStartTerm("new:1", "new:2", 8, 0)
	requireStartTerm("old:1", "old:2", 9, 9)
}
