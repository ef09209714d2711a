package client

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/net/transport/dnstest"
)

// startNamedServer returns the address, with a host name, of a server that only completes handshakes.
func startNamedServer(t *testing.T, nameServer *dnstest.Server, host string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var server sync.WaitGroup
	server.Go(func() {
		transport.Serve(t.Context(), listener, &transport.Identity{Name: "gateway"}, transport.Handlers{transport.ChannelClient: func(conn *transport.Conn) { _, _ = conn.Receive() }})
	})
	t.Cleanup(server.Wait)
	nameServer.SetRecord(host, "127.0.0.1")
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return net.JoinHostPort(host, port)
}

func requireConnection(t *testing.T, servers *serverSet, expectedAddress string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	opened, err := servers.connectToFirst(ctx, servers.listCandidates(service.RoleGateway), servers.dialServer)
	if err != nil {
		t.Fatal(err)
	}
	if opened.close(); opened.address != expectedAddress {
		t.Errorf("connected to %s, expected %s", opened.address, expectedAddress)
	}
}

func TestFirstLookupMayOutlastTheConnectTimeout(t *testing.T) {
	t.Parallel()
	var nameServer dnstest.Server
	address := startNamedServer(t, &nameServer, "slow.quorlog.test")
	nameServer.SetFault(false, connectTimeout+time.Second)
	servers := newServerSet(t.Context(), Config{Servers: []string{address}, SilenceTimeout: time.Second})
	servers.resolver.System = nameServer.NewResolver()
	requireConnection(t, servers, address)
}

func TestClientMovesToAServerThatItNeverDialedWithoutDNS(t *testing.T) {
	t.Parallel()
	var nameServer dnstest.Server
	address := startNamedServer(t, &nameServer, "spare.quorlog.test")
	servers := newServerSet(t.Context(), Config{SilenceTimeout: time.Second})
	servers.resolver.System = nameServer.NewResolver()
	servers.recordDiscovery("", clientproto.Discovery{Addresses: map[Role][]string{service.RoleGateway: {address}}}, false)
	for deadline := time.Now().Add(time.Minute); !servers.resolver.IsResolved(address); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s is not resolved after a minute", address)
		}
	}
	nameServer.SetFault(true, time.Hour)
	servers.recordDiscovery("", clientproto.Discovery{Addresses: map[Role][]string{service.RoleGateway: {"unresolved.quorlog.test:1"}}}, false)
	if first := servers.listCandidates(service.RoleGateway)[0].address; first != address {
		t.Errorf("%s ranks first, expected %s", first, address)
	}
	requireConnection(t, servers, address)
}
