package sequencing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestDiscardedIndexTakesNoSpaceAndStoresNothingTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMemory()
		voter := newFlushedLeader(t, disk)
		voter.DiscardIndex()
		voter.becomeLeader()
		voter.startAppend("id-1", "")
		time.Sleep(time.Minute)
		if names, err := disk.List(testDirectory); len(names) > 0 || err != nil || voter.IsIndexCurrent() || voter.LogPosition().EndOffset != 1000 {
			t.Fatalf("the index has files %q with error %v, IsIndexCurrent is %t, and the log has %d events", names, err, voter.IsIndexCurrent(), voter.LogPosition().EndOffset)
		}
		voter.ResumeIndexing()
		time.Sleep(time.Minute)
		voter.requireReceipts("id-", 0, 1000, true)
	})
}
