package member

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func serveHost(t *testing.T, config Config) *Host {
	host := openHost(t, config)
	t.Cleanup(StartComponent(func(ctx context.Context) {
		if err := host.Serve(ctx, Role{GetStatus: host.GetBaseStatus}); err != nil {
			t.Error(err)
		}
	}))
	return host
}

func waitUntilListed(t *testing.T, observer *Host, name string, expected service.Liveness) {
	t.Helper()
	isExpected := func(listed service.Member) bool { return listed.Name == name && listed.State == expected }
	for deadline := time.Now().Add(30 * time.Second); !slices.ContainsFunc(observer.Membership.ListMembers(), isExpected); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the members are %+v, expected %s to be %s", observer.Membership.ListMembers(), name, expected)
		}
	}
}

func TestMemberRejoinsGossipAfterLeaving(t *testing.T) {
	config := makeVoterConfig()
	config.Voters = []service.Endpoint{{Name: config.Name, Address: "127.0.0.1:1"}}
	voter := serveHost(t, config)
	config.ClusterID = event.ClusterID{1}
	if err := voter.Identity.AdoptClusterID(config.ClusterID); err != nil {
		t.Fatal(err)
	}
	config.Name, config.Role, config.Voters, config.JoinAddresses = "gateway", service.RoleGateway, nil, []string{voter.Config.AdvertiseAddress}
	gateway := serveHost(t, config)
	for range 2 {
		waitUntilListed(t, voter, "gateway", service.Alive)
		waitUntilListed(t, gateway, voter.Config.Name, service.Alive)
		gateway.LeaveGossip()
		waitUntilListed(t, voter, "gateway", service.Left)
		gateway.RejoinGossip()
	}
	waitUntilListed(t, voter, "gateway", service.Alive)
}
