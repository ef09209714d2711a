package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestZonesAndSettings(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 2, ZoneCount: 3, IsSecure: true}))
	gateway := cluster.GetMember("gateway-2")
	members, err := gateway.FetchMembers(newWaitContext(t))
	requireNoError(t, err)
	if !slices.ContainsFunc(members, func(member service.Member) bool { return member.Name == "voter-3" && member.Zone == "zone-3" }) {
		t.Fatalf("the members are %+v, expected voter-3 in zone-3", members)
	}

	cluster.runCommand("config", "set", "--servers", gateway.Address, "--credentials", gateway.ClientCredentials, "leader-zones", "zone-3, zone-1")
	if output := cluster.runCommand("config", "get", "leader-zones"); strings.TrimSpace(output) != "zone-3,zone-1" {
		t.Fatalf("leader-zones is %q, expected zone-3,zone-1", output)
	}
	cluster.startCommand("config", "set", "leader-zones", "a b").waitForExit(1, "a zone is")
	cluster.startCommand("config", "set", "leader-zone", "a").waitForExit(1, "does not exist")
	cluster.expectCommand(cluster.createToken("append"), "config set leader-zones a", 1, "admin")
}
