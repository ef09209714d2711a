package uplink

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func (c *testCluster) setCommit(commit event.LogPosition) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leadership.Commit = commit
}

func TestLeaderOfForkWithHigherTermIsNotUsed(t *testing.T) {
	for name, forkIndex := range map[string]event.Index{"shorter": 1, "longer": 100} {
		t.Run(name, func(t *testing.T) {
			cluster, fork := newTestCluster(t), newTestCluster(t)
			fork.setCommit(event.LogPosition{Index: forkIndex, EndOffset: event.Offset(forkIndex), Checksum: 7})
			fork.checksum.Store(7)
			fork.electLeader("c")
			cluster.statedVoters.Store(new([]service.Endpoint))
			gateway := cluster.startGateway(t.Context())
			requireOffset(t, startAppend(gateway, "second"), 1)
			_, err := gateway.ConfirmCommit(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			// The voters of this cluster state no addresses, so gossip decides.
			cluster.mutex.Lock()
			cluster.endpoints[2] = fork.listVoters()[2]
			cluster.mutex.Unlock()
			gateway.RefreshVoters()
			waitUntil(t, "the gateway warns", func() bool {
				return slices.Contains(gateway.ListWarnings(), service.DescribeForeignMember(fork.listVoters()[2]))
			})
			requireOffset(t, startAppend(gateway, "third"), 2)
			if leadership := gateway.GetLeadership(); leadership.Leader != "a" || fork.voters["c"].copyCount.Load() > 0 {
				t.Errorf("the gateway follows %+v, and the fork has received %d appends", leadership, fork.voters["c"].copyCount.Load())
			}
		})
	}
}

func TestStatedAddressesOverrideGossip(t *testing.T) {
	cluster, duplicate := newTestCluster(t), newTestCluster(t)
	voters := cluster.listVoters()
	cluster.statedVoters.Store(&voters)
	var isCaptured atomic.Bool
	gateway := cluster.newClient("gateway")
	gateway.config.ListVoters = func() []service.Endpoint {
		if isCaptured.Load() {
			return duplicate.listVoters()
		}
		return voters
	}
	cluster.goroutines.Go(func() { gateway.Run(t.Context()) })
	requireOffset(t, startAppend(gateway, "first"), 0)
	// The duplicate has the same log, so only its addresses tell it apart.
	duplicate.setCommit(cluster.voters["a"].getLeadership().Commit)
	duplicate.electLeader("b")
	isCaptured.Store(true)
	gateway.RefreshVoters()
	waitUntil(t, "the gateway has read gossip", func() bool {
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		return gateway.peers["a"].gossipAddress == duplicate.listVoters()[0].Address
	})
	cluster.electLeader("c")
	waitUntil(t, "the gateway follows c", func() bool { return gateway.GetLeadership().Leader == "c" })
	requireOffset(t, startAppend(gateway, "second"), 1)
	if listed := gateway.ListVoters(); !slices.Equal(listed, voters) {
		t.Errorf("the gateway dials %v, expected %v", listed, voters)
	}
}

func TestMemberWithoutLeaderIgnoresCopyThatGossipLists(t *testing.T) {
	t.Parallel()
	cluster, duplicate := newTestCluster(t), newTestCluster(t)
	cluster.statedVoters.Store(new(cluster.listVoters()))
	gateway := cluster.startGateway(t.Context())
	duplicate.setCommit(cluster.voters["a"].getLeadership().Commit)
	duplicate.electLeader("b")
	cluster.stopVoters()
	cluster.mutex.Lock()
	cluster.endpoints = duplicate.listVoters()
	cluster.mutex.Unlock()
	gateway.RefreshVoters()
	result := make(chan error, 1)
	gateway.Append(makeAppend("second", 1), time.Now().Add(2*leaderLossDelay), func(_ event.Receipt, err error) { result <- err })
	if err := <-result; err == nil || duplicate.voters["b"].gatewayConn.Load() != nil {
		t.Errorf("the append returned %v, expected an error and no connection to the copy", err)
	}
	if warnings := gateway.ListWarnings(); len(warnings) != 3 || !strings.Contains(warnings[0], duplicate.listVoters()[0].Address) {
		t.Errorf("the warnings are %q, expected the address of each of the copy's voters", warnings)
	}
}

func TestNewMemberDialsNoAddressThatOnlyGossipLists(t *testing.T) {
	cluster, duplicate := newTestCluster(t), newTestCluster(t)
	cluster.statedVoters.Store(new(cluster.listVoters()))
	gateway := NewClient(duplicate.newClient("gateway").config)
	cluster.goroutines.Go(func() { gateway.Run(t.Context()) })
	waitUntil(t, "the gateway has read gossip", func() bool {
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		return len(gateway.peers) == 3
	})
	if dialed := gateway.ListVoters(); len(dialed) > 0 {
		t.Fatalf("the gateway dials %v, expected no voter", dialed)
	}
	gateway.SuggestVoters(cluster.listVoters()[1:2])
	requireOffset(t, startAppend(gateway, "first"), 0)
	if dialed := gateway.ListVoters(); !slices.Equal(dialed, cluster.listVoters()) {
		t.Errorf("the gateway dials %v, expected %v", dialed, cluster.listVoters())
	}
}

func TestVoterReturnsToAddressesOfItsOwnReplica(t *testing.T) {
	t.Parallel()
	cluster, original := newTestCluster(t), newTestCluster(t)
	original.statedVoters.Store(new(original.listVoters()))
	client := cluster.voters["b"].server.config.Client
	cluster.statedVoters.Store(new(original.listVoters()))
	waitUntil(t, "b dials the other cluster", func() bool { return slices.Equal(client.ListVoters(), original.listVoters()) })
	cluster.statedVoters.Store(new(cluster.listVoters()))
	waitUntil(t, "b has replaced each connection with one to its own cluster", func() bool {
		voters := cluster.listVoters()
		client.mutex.Lock()
		defer client.mutex.Unlock()
		return !slices.ContainsFunc(voters, func(voter service.Endpoint) bool {
			peer := client.peers[voter.Name]
			return peer.conn == nil || peer.admission.latest.voterAddresses != encodeVoterAddresses(voters)
		})
	})
	requireOffset(t, startAppend(client, "first"), 0)
	if copyCount := original.voters["a"].copyCount.Load(); copyCount > 0 {
		t.Errorf("the other cluster has received %d appends, expected none", copyCount)
	}
}

func TestRemainingVoterAnnouncesLeaderAtNewAddress(t *testing.T) {
	cluster := newTestCluster(t)
	voters := cluster.listVoters()
	cluster.statedVoters.Store(&voters)
	gateway := cluster.newClient("gateway")
	gateway.config.ListVoters = func() []service.Endpoint { return voters[:1] }
	cluster.goroutines.Go(func() { gateway.Run(t.Context()) })
	requireOffset(t, startAppend(gateway, "first"), 0)
	waitUntilNonceIsKnown(t, gateway, "c")
	for _, name := range []string{"a", "b"} {
		cluster.voters[name].stop()
		cluster.startVoter(name, testClusterID)
	}
	cluster.statedVoters.Store(new(cluster.listVoters()))
	cluster.electLeader("b")
	requireOffset(t, startAppend(gateway, "second"), 1)
}

func TestSuggestionLeadsToVotersThatHaveAllMoved(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.statedVoters.Store(new(cluster.listVoters()))
	gateway := cluster.startGateway(t.Context())
	for _, name := range []string{"a", "b", "c"} {
		cluster.voters[name].stop()
		cluster.startVoter(name, testClusterID)
	}
	cluster.statedVoters.Store(new(cluster.listVoters()))
	cluster.electLeader("b")
	gateway.SuggestVoters(cluster.listVoters()[1:2])
	waitUntil(t, "the gateway dials the new addresses", func() bool {
		return gateway.GetLeadership().Leader == "b" && slices.Equal(gateway.ListVoters(), cluster.listVoters())
	})
	requireOffset(t, startAppend(gateway, "second"), 1)
}

// Two processes share the address of b, as they do when its host name has moved to a new machine.
func TestProcessThatDeniesItsLeadershipIsRedialed(t *testing.T) {
	cluster := newTestCluster(t)
	gateway := cluster.startGateway(t.Context())
	b := cluster.voters["b"]
	waitUntil(t, "the gateway is connected to b", func() bool { return b.gatewayConn.Load() != nil })
	oldConn := b.gatewayConn.Load()
	b.isOutdated.Store(true)
	cluster.electLeader("b")
	waitUntil(t, "the gateway redials b", func() bool { return b.gatewayConn.Load() != oldConn })
	b.isOutdated.Store(false)
	b.server.Announce()
	requireOffset(t, startAppend(gateway, "second"), 1)
}

func TestOnlyALeadersOwnCommitBecomesTheAnchor(t *testing.T) {
	for _, leader := range []string{"", "unconnected"} {
		requireCommitIgnored(t, leader)
	}
}

func requireCommitIgnored(t *testing.T, leader string) {
	cluster := newTestCluster(t)
	gateway := cluster.startGateway(t.Context())
	forkCommit := event.LogPosition{Index: 100, EndOffset: 100, Checksum: 7}
	cluster.mutex.Lock()
	cluster.leadership = service.Leadership{Term: cluster.leadership.Term + 1, Leader: leader, HasQuorum: leader != "", Commit: forkCommit}
	cluster.mutex.Unlock()
	for _, voter := range cluster.voters {
		voter.server.Announce()
	}
	var anchor event.LogPosition
	waitUntil(t, "the gateway has received the fork's commit", func() bool {
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		anchor = gateway.getAnchorLocked()
		return gateway.peers["a"].admission.latest.Commit == forkCommit
	})
	if anchor == forkCommit {
		t.Errorf("the anchor is %+v, expected the last commit that had a leader", anchor)
	}
}

func TestSuggestedAddressesAreNotStatedVoters(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.statedVoters.Store(new(cluster.listVoters()))
	gateway := cluster.startGateway(t.Context())
	suggested := service.Endpoint{Name: "suggested", Address: "127.0.0.1:1"}
	gateway.SuggestVoters([]service.Endpoint{suggested})
	waitUntil(t, "the gateway dials the suggested address", func() bool { return slices.Contains(gateway.ListVoters(), suggested) })
	if stated := gateway.GetStatedVoters(); slices.Contains(stated, suggested) {
		t.Errorf("the stated voters are %v, expected them without %v", stated, suggested)
	}
}

func TestFirstLeaderMustHaveTheVotersOfTheSeeds(t *testing.T) {
	t.Parallel()
	cluster, duplicate := newTestCluster(t), newTestCluster(t)
	voters := append(duplicate.listVoters()[:1], cluster.listVoters()[1:]...)
	cluster.statedVoters.Store(&voters)
	for _, voter := range cluster.voters {
		voter.isGatewayBlocked.Store(true)
	}
	gateway := cluster.newClient("gateway")
	gateway.SetOrigin(voters, event.LogPosition{})
	cluster.goroutines.Go(func() { gateway.Run(t.Context()) })
	waitUntil(t, "the gateway rejects the copy", func() bool {
		if origin := gateway.GetOrigin(); origin != nil {
			t.Fatalf("the gateway follows %+v, expected no leader", origin)
		}
		return slices.Contains(gateway.ListWarnings(), service.DescribeForeignMember(voters[0]))
	})
	// The seeds now confirm those voters, as they do after a move.
	gateway.SuggestVoters(duplicate.listVoters())
	waitUntil(t, "the gateway dials the confirmed voters", func() bool {
		return gateway.GetOrigin() != nil && slices.Equal(gateway.ListVoters(), duplicate.listVoters())
	})
}
