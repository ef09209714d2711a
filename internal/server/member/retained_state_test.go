package member

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"testing"
	"time"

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
		age                               time.Duration
	}{
		"outage":                             {bootID: bootID, dataDirectory: "/data", isDNSFailing: true, expectedIP: storedIP},
		"outage after a long stop":           {bootID: bootID, dataDirectory: "/data", isDNSFailing: true, age: 2 * maxStoredAddressAge},
		"outage after a backward clock step": {bootID: bootID, dataDirectory: "/data", isDNSFailing: true, age: -time.Hour},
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
		if err = errors.Join(err, config.writeResolvedAddresses(payload), os.Chtimes(config.getResolvedAddressesPath(), time.Time{}, time.Now().Add(-test.age))); err != nil {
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
