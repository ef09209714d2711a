package member

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport/dnstest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestStoredAddressServesUntilALookupSucceeds(t *testing.T) {
	const peerHost = "peer.quorlog.test"
	storedIPs, currentIPs := []netip.Addr{netip.MustParseAddr("127.0.0.2")}, []netip.Addr{netip.MustParseAddr("127.0.0.3")}
	var nameServer dnstest.Server
	nameServer.SetRecord(peerHost, currentIPs[0].String())
	nameServer.SetFault(true, 0)
	config := Config{Role: service.RoleVoter, DataDirectory: t.TempDir(), SystemResolver: nameServer.NewResolver(), Logger: slog.New(slog.DiscardHandler)}
	payload, err := json.Marshal(resolvedAddresses{Hosts: map[string][]netip.Addr{peerHost: storedIPs}})
	if err = errors.Join(err, vfs.WriteChecksummedFile(vfs.OS, config.getResolvedAddressesPath(), payload)); err != nil {
		t.Fatal(err)
	}
	resolver := config.getRetainedState().resolver
	if ips, _ := resolver.GetIPs(peerHost); !slices.Equal(ips, storedIPs) {
		t.Fatalf("before any lookup the addresses are %v, expected %v", ips, storedIPs)
	}
	nameServer.SetFault(false, 0)
	for deadline := time.Now().Add(time.Minute); !resolver.HasMoved(peerHost+":1", storedIPs[0]); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the stored address outlasts a successful lookup")
		}
	}
	if ips, _ := resolver.GetIPs(peerHost); !slices.Equal(ips, currentIPs) {
		t.Errorf("after a lookup the addresses are %v, expected %v", ips, currentIPs)
	}
}
