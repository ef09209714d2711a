package uplink

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func TestMemberWithUnreadableAnchorFollowsTheMajorityAndNotAFork(t *testing.T) {
	cluster := newTestCluster(t)
	voters := cluster.listVoters()
	cluster.statedVoters.Store(&voters)
	cluster.electLeader("a")
	gateway := cluster.startGateway(t.Context())
	waitUntil(t, "the gateway has an anchor and the voters' addresses", func() bool {
		return gateway.GetLeadership().Commit.Index > 0 && len(gateway.GetStatedVoters()) == len(voters)
	})
	for _, voter := range cluster.voters {
		waitUntil(t, "the gateway is connected", func() bool { return voter.gatewayConn.Load() != nil })
		voter.isGatewayBlocked.Store(true)
	}
	waitUntil(t, "the gateway is partitioned", func() bool {
		for _, voter := range cluster.voters {
			voter.gatewayConn.Load().Abort()
		}
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		return gateway.peers["a"].conn == nil && gateway.peers["b"].conn == nil && gateway.peers["c"].conn == nil
	})
	commit := event.LogPosition{Index: 100, EndOffset: 100}
	cluster.setCommit(commit)
	cluster.unreadableIndex.Store(50)
	cluster.voters["c"].fork.Store(&service.Leadership{Term: 9, Leader: "c", HasQuorum: true, Commit: event.LogPosition{Index: 200, EndOffset: 200, Checksum: 7}})
	for _, voter := range cluster.voters {
		voter.server.Announce()
		voter.isGatewayBlocked.Store(false)
	}
	waitUntil(t, "the gateway rejects the fork", func() bool {
		return slices.Contains(gateway.ListWarnings(), service.DescribeForeignMember(voters[2]))
	})
	if leadership := gateway.GetLeadership(); leadership.Leader != "a" || leadership.Commit != commit {
		t.Errorf("the gateway follows %+v, expected a with %+v", leadership, commit)
	}
	requireOffset(t, startAppend(gateway, "second"), commit.EndOffset)
}

func TestNewMemberWithUnreadableAnchorFollowsTheMajority(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.setCommit(event.LogPosition{Index: 100, EndOffset: 100})
	cluster.unreadableIndex.Store(50)
	gateway := cluster.newClient("gateway")
	gateway.SetOrigin(cluster.listVoters(), event.LogPosition{Index: 5, EndOffset: 5})
	cluster.goroutines.Go(func() { gateway.Run(t.Context()) })
	requireOffset(t, startAppend(gateway, "first"), 100)
}

func TestMemberWithoutMajorityIsAdmittedWhenTheArchiveReturns(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.archiveReturned = make(chan struct{})
	cluster.setCommit(event.LogPosition{Index: 100, EndOffset: 100})
	cluster.unreadableIndex.Store(50)
	cluster.voters["b"].isGatewayBlocked.Store(true)
	cluster.voters["c"].isGatewayBlocked.Store(true)
	gateway := cluster.newClient("gateway")
	gateway.SetOrigin(cluster.listVoters(), event.LogPosition{Index: 5, EndOffset: 5})
	cluster.goroutines.Go(func() { gateway.Run(t.Context()) })
	waitUntil(t, "the leader reports the anchor as unreadable", func() bool {
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		return gateway.peers["a"] != nil && gateway.peers["a"].admission.comparison.isAnchorUnreadable
	})
	close(cluster.archiveReturned)
	waitUntil(t, "the gateway follows the leader", func() bool { return gateway.GetLeadership().Leader == "a" })
}
