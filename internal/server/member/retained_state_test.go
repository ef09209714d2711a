package member

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport/dnstest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestStoredAddressesServeOnlyTheSameMachineWithoutDNS(t *testing.T) {
	const peerHost, storedIP, currentIP = "peer.quorlog.test", "127.0.0.2", "127.0.0.3"
	for name, test := range map[string]struct {
		ownIP, expectedIP string
		isDNSFailing      bool
	}{
		"outage":                    {ownIP: "127.0.0.1", isDNSFailing: true, expectedIP: storedIP},
		"changed record":            {ownIP: "127.0.0.1", expectedIP: currentIP},
		"outage on another machine": {ownIP: "192.0.2.1", isDNSFailing: true},
	} {
		var nameServer dnstest.Server
		nameServer.SetRecord(peerHost, currentIP)
		nameServer.SetFault(test.isDNSFailing, 0)
		config := Config{
			Role: service.RoleVoter, ListenAddress: "own.quorlog.test:1", DataDirectory: t.TempDir(),
			SystemResolver: nameServer.NewResolver(), Logger: slog.New(slog.DiscardHandler),
		}
		payload, err := json.Marshal(resolvedAddresses{Hosts: map[string][]netip.Addr{
			"own.quorlog.test": {netip.MustParseAddr(test.ownIP)}, peerHost: {netip.MustParseAddr(storedIP)},
		}})
		if err = errors.Join(err, vfs.WriteChecksummedFile(vfs.OS, filepath.Join(config.DataDirectory, resolvedAddressesFileName), payload)); err != nil {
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
