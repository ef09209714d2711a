package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

const firstAddress, healthyAddress = "127.0.0.1:1", "127.0.0.2:1"

// newDiscovery returns the answer of a member with sourceRole that names addresses, which have role.
func newDiscovery(sourceRole, role Role, addresses ...string) clientproto.Discovery {
	return clientproto.Discovery{Role: sourceRole, Addresses: map[Role][]string{role: addresses}}
}

func listZoneAddresses(count int) (addresses []string) {
	for i := range count {
		addresses = append(addresses, fmt.Sprintf("127.0.1.%d:1", i+1))
	}
	return addresses
}

func expectFirstCandidate(t *testing.T, servers *serverSet, preferredRole Role, expected string) {
	t.Helper()
	if first := servers.listCandidates(preferredRole)[0].address; first != expected {
		t.Fatalf("the first candidate is %s, expected %s", first, expected)
	}
}

func TestServersNamedWithoutALeaderRankBehindOthers(t *testing.T) {
	const gateway = service.RoleGateway
	servers, zone := newServerSet(t.Context(), Config{Servers: []string{firstAddress}}), listZoneAddresses(2*maxDiscoveredServers)
	servers.recordDiscovery(firstAddress, newDiscovery(gateway, gateway, healthyAddress), false)
	servers.recordDiscovery(firstAddress, newDiscovery(gateway, gateway, zone[:8]...), false)
	servers.recordDiscovery(firstAddress, newDiscovery(gateway, gateway, zone...), true)
	servers.recordError(firstAddress, ErrNoQuorum)
	expectFirstCandidate(t, servers, gateway, healthyAddress)
}

func TestSuspectedFollowerDoesNotReplaceAConfiguredVoter(t *testing.T) {
	const voter, follower = service.RoleVoter, service.RoleFollower
	servers, zone := newServerSet(t.Context(), Config{Servers: []string{firstAddress}}), listZoneAddresses(2)
	servers.recordDiscovery(firstAddress, newDiscovery(voter, follower, zone...), false)
	servers.recordDiscovery(zone[0], newDiscovery(follower, follower, zone...), true)
	expectFirstCandidate(t, servers, follower, firstAddress)
	// The voter has no leader either, so it is no better than the follower that it names.
	servers.recordDiscovery(firstAddress, newDiscovery(voter, follower, zone[1]), true)
	expectFirstCandidate(t, servers, follower, zone[1])
}

func TestFailuresExpireOnlyAfterTheSearch(t *testing.T) {
	servers := newServerSet(t.Context(), Config{Servers: []string{firstAddress, healthyAddress}})
	startTime := time.Now().Add(-2 * failurePenalty)
	servers.extendSearch(startTime)
	servers.servers[0].failureTime = startTime
	expectFirstCandidate(t, servers, service.RoleGateway, firstAddress)
	for errorTime := startTime; errorTime.Before(time.Now()); errorTime = errorTime.Add(moveDelays.Max) {
		servers.extendSearch(errorTime)
	}
	expectFirstCandidate(t, servers, service.RoleGateway, healthyAddress)
}
