package feed

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

func TestFullPageOfAGatewayHasARecentEndOffset(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1<<20)
	c.commitBatches(5, 1, 50)
	gateway := c.startMember(service.RoleGateway, "gateway-1")
	c.requirePage(gateway, newLeaderRead(0), 0, 5)
	c.commitBatches(5, 1, 50)
	commitTime := clock.Now()
	c.waitUntil("ConfirmInterval has elapsed", func() bool { return clock.Now().Sub(commitTime) > feedplan.ConfirmInterval })
	page, err := gateway.Read(c.ctx, service.ReadRequest{Limit: 1, Consistency: service.ConsistencyFollower})
	if requireNoError(t, err); page.EndOffset != 10 {
		t.Errorf("the end offset is %d, expected 10", page.EndOffset)
	}
}

func TestFirstFollowerReadNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1<<20)
	members := c.startEachRole()
	c.waitUntilCurrent(members...)
	c.commitBatches(5, 2, 50)
	c.waitUntilCurrent(members...)
	for _, m := range members {
		m.isCutOff.Store(true)
		c.requirePage(m, newFollowerRead(0), 0, 10)
	}
}
