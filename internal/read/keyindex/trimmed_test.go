package keyindex

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestTrimmedLogIsIndexedFromItsStart(t *testing.T) {
	t.Parallel()
	c, follower := startIndexedCluster(t, nil)
	start := c.batches[slices.IndexFunc(c.batches, func(batch event.Batch) bool { return batch.EndOffset() > 1100 && batch.EndOffset()%64 != 0 })].LogPosition()
	c.start.Store(&start)
	c.commitEvents(3, 64)
	requireLookups := func(follower *testMember) {
		c.waitForStatus(follower, func(status *service.KeyIndexStatus, warnings string) bool {
			runs := follower.index.store.listRuns()
			return status.EndOffset == c.getEndOffset() && status.MissingEventCount == 0 && warnings == "" && runs[0].getEnd() > start.EndOffset
		})
		waitUntil(t, func() error {
			for key := range c.offsetsByKey {
				c.requireCandidates(follower.index, key, 0, 100)
				if end := c.requireCandidates(follower.index, key, start.EndOffset, 100); end != c.getEndOffset() {
					return fmt.Errorf("the lookup of %q ends at offset %d", key, end)
				}
			}
			return nil
		})
	}
	requireLookups(follower)

	// No member has the run with the start any more. A partial one would give wrong answers to a fork that has not trimmed.
	follower.stop()
	follower = c.startFollower("follower-2", vfs.NewMemory(), 0)
	requireLookups(follower)
	if first := follower.index.store.listRuns()[0]; first.first < start.EndOffset {
		t.Errorf("the follower has built the run %s, which begins before the start at offset %d", first, start.EndOffset)
	}
}

func TestOnlyObjectsOfRunsBeforeTheStartAreTrimmed(t *testing.T) {
	key := NewArchiveServer(nil).getObjectKey(fileID{runID{offsetRange{first: 1 << 22, bits: 22}, 0xabc}, fileEntries}, 300)
	if IsObjectTrimmed(key, 1<<23-1) || !IsObjectTrimmed(key, 1<<23) || IsObjectTrimmed(DirectoryName+"/other/0", 1<<40) {
		t.Errorf("%s is not trimmed exactly from the end of its run", key)
	}
}
