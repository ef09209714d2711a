package feed

import (
	"context"
	"testing"

	"github.com/quorlog/quorlog/internal/service"
)

func TestBackupRunsBesideParentAndEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1<<20)
	c.host = "127.0.0.2"
	c.replicas = append(c.replicas, c.startMember(service.RoleVoter, "voter-3"))
	follower := c.startMember(service.RoleFollower, "follower-1")
	c.waitForChildCounts(c.replicas, 0, 1, 0)
	result := c.startTail(follower, 0, 100)

	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	backup := newBackupFeed(&subscriber{log: follower.Log}, c.replicas[1].Endpoint)
	go backup.run(ctx)
	c.waitUntil("voter-3 has a child", func() bool {
		backup.stallTimer.Reset(0)
		return c.replicas[2].childCount.Load() > 0
	})
	c.commitBatches(100, 1, 50)
	requireNoError(t, <-result)
	c.waitForChildCounts(c.replicas, 0, 1, 0)
}
