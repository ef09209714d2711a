package client

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// newZonedServerSet has connected to its configured server in zone a, which has named four gateways in each of the zones a and b.
func newZonedServerSet(t *testing.T, config Config, configuredRole Role) *serverSet {
	config.Servers = []string{"10.0.0.1:7400"}
	servers := newServerSet(t.Context(), config)
	discovery := clientproto.Discovery{Role: configuredRole, Zone: "a", Addresses: map[Role][]string{}, Zones: map[string]string{}}
	for index := range 8 {
		address := fmt.Sprintf("10.0.1.%d:7400", index)
		discovery.Addresses[service.RoleGateway] = append(discovery.Addresses[service.RoleGateway], address)
		discovery.Zones[address] = []string{"a", "b"}[index%2]
	}
	servers.recordDiscovery(config.Servers[0], discovery, false)
	return servers
}

func TestDiscoveredServersOfTheOwnZoneAreFirst(t *testing.T) {
	for configuredZone, expected := range map[string]string{"": "aaaaabbbb", "b": "abbbbaaaa"} {
		zones := ""
		for _, candidate := range newZonedServerSet(t, Config{Zone: configuredZone}, service.RoleGateway).listCandidates(service.RoleGateway) {
			zones += candidate.zone
		}
		if zones != expected {
			t.Errorf("with Zone %q the candidates are in the zones %s, expected %s", configuredZone, zones, expected)
		}
	}
	if zone := newZonedServerSet(t, Config{}, service.RoleVoter).zone; zone != "" {
		t.Errorf("the client took the zone %q from a voter", zone)
	}
}

func TestSilentZoneCostsOneTimeout(t *testing.T) {
	servers := newZonedServerSet(t, Config{}, service.RoleGateway)
	candidates := servers.listCandidates(service.RoleGateway)
	all, triedZones := slices.Clone(candidates), ""
	_, err := servers.raceConnections(t.Context(), connectionRace{
		candidates: candidates, hedgeDelay: time.Hour, recordFailure: func(string) {},
		open: func(_ context.Context, address string) (*session, error) {
			zone := all[slices.IndexFunc(all, func(known server) bool { return known.address == address })].zone
			if triedZones += zone; zone == "a" {
				return nil, os.ErrDeadlineExceeded
			}
			return &session{}, nil
		},
	})
	if err != nil || triedZones != "ab" {
		t.Fatalf("the race tried the zones %s and returned %v, expected ab and nil", triedZones, err)
	}
}

func TestReturnIsDueAfterTheDrainOrThePenalty(t *testing.T) {
	const first, second, third = "10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:7400"
	servers := newServerSet(t.Context(), Config{Servers: []string{first, second, third}})
	for _, address := range []string{first, second, third} {
		servers.recordDiscovery(address, clientproto.Discovery{Role: service.RoleGateway}, false)
	}
	expectTarget := func(expected string) {
		t.Helper()
		if target, _ := servers.findLeftGateway(second); target.address != expected {
			t.Fatalf("appends would return to %q, expected %q", target.address, expected)
		}
	}
	servers.recordDrain(third, 0)
	servers.recordFailure(first)
	expectTarget("")
	servers.servers[0].failureTime = time.Now().Add(-failurePenalty - time.Second)
	expectTarget(first)
	servers.recordDrain(first, time.Hour)
	expectTarget("")
	servers.recordDrain(first, 0)
	expectTarget(first)
	servers.recordAdoption(first, false)
	expectTarget("")
}
