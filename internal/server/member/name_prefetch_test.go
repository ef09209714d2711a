package member

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/net/transport/dnstest"
)

func TestMembersAreResolvedWithoutADial(t *testing.T) {
	var nameServer dnstest.Server
	getHost := func(role service.Role) string { return string(role) + ".quorlog.test" }
	prefetcher := namePrefetcher{
		resolver: &transport.Resolver{System: nameServer.NewResolver()}, hasUnresolved: notify.NewSignal(),
		listEndpoints: func(role service.Role) []service.Endpoint {
			return []service.Endpoint{{Address: getHost(role) + ":7400"}}
		},
	}
	waitUntilResolved := func(role service.Role) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !prefetcher.resolver.IsResolved(getHost(role) + ":7400"); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the %s is not resolved after a minute", role)
			}
		}
	}
	nameServer.SetRecord(getHost(service.RoleVoter), "127.0.0.1")
	nameServer.SetRecord(getHost(service.RoleGateway), "127.0.0.1")
	defer StartComponent(prefetcher.run)()
	waitUntilResolved(service.RoleVoter)
	waitUntilResolved(service.RoleGateway)
	// This record appears after its first lookup.
	nameServer.SetRecord(getHost(service.RoleFollower), "127.0.0.1")
	waitUntilResolved(service.RoleFollower)
}
