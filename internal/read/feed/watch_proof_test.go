package feed

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// requireForkRejected extends source beyond the idle cluster's log position.
func requireForkRejected(t *testing.T, c *testCluster, follower, source *testMember) {
	requireNoError(t, source.installBatches([]event.Batch{buildBatch(t, source.LogPosition(), 2, 1, 50)}))
	c.waitUntil("the follower accepts or rejects the fork", func() bool {
		return follower.IsForeign(source.Endpoint) || follower.LogPosition().Index > c.getLogPosition().Index
	})
	if follower.LogPosition() != c.getLogPosition() {
		t.Errorf("the follower has batch %d, expected at most %d", follower.LogPosition().Index, c.getLogPosition().Index)
	}
}

func TestWatchWithoutProofDeliversNoFork(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1<<20)
	voters := slices.Clone(c.replicas)
	c.commitBatches(20, 1, 50)
	follower := c.startMember(service.RoleFollower, "follower-1")
	c.waitForChildCounts(voters, 0, 1, 0)
	count := follower.confirmationCount.Load()
	c.waitUntil("three more confirmations", func() bool { return follower.confirmationCount.Load() >= count+3 })
	requireForkRejected(t, c, follower, voters[2])
}
