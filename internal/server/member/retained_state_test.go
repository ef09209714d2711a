package member

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/netip"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/net/transport/dnstest"
)

func TestStoredAddressesServeOnlyTheSameBootAndDirectoryWithoutDNS(t *testing.T) {
	const peerHost, storedIP, currentIP = "peer.quorlog.test", "127.0.0.2", "127.0.0.3"
	bootID, err := voterstore.ReadBootID()
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		bootID, dataDirectory, expectedIP string
		isDNSFailing                      bool
	}{
		"outage":                             {bootID: bootID, dataDirectory: "/data", isDNSFailing: true, expectedIP: storedIP},
		"changed record":                     {bootID: bootID, dataDirectory: "/data", expectedIP: currentIP},
		"outage in another boot":             {bootID: "other", dataDirectory: "/data", isDNSFailing: true},
		"outage with another data directory": {bootID: bootID, dataDirectory: "/original", isDNSFailing: true},
	} {
		var nameServer dnstest.Server
		nameServer.SetRecord(peerHost, currentIP)
		nameServer.SetFault(test.isDNSFailing, 0)
		config := Config{
			Role: service.RoleVoter, Name: "voter", DataDirectory: "/data", RuntimeDirectory: t.TempDir(),
			SystemResolver: nameServer.NewResolver(), Logger: slog.New(slog.DiscardHandler),
		}
		payload, err := json.Marshal(resolvedAddresses{
			BootID: test.bootID, DataDirectory: test.dataDirectory, Hosts: map[string][]netip.Addr{peerHost: {netip.MustParseAddr(storedIP)}},
		})
		if err = errors.Join(err, config.writeResolvedAddresses(payload)); err != nil {
			t.Fatal(err)
		}
		resolver, actualIP := config.getRetainedState().resolver, ""
		if resolver.WaitUntilResolved(t.Context(), peerHost+":1") == nil {
			ips, _ := resolver.GetIPs(peerHost)
			actualIP = ips[0].String()
		}
		if actualIP != test.expectedIP {
			t.Errorf("%s: the peer's IP address is %q, expected %q", name, actualIP, test.expectedIP)
		}
	}
}
