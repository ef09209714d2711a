package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport/dnstest"
	"github.com/quorlog/quorlog/internal/server/follower"
	"github.com/quorlog/quorlog/internal/server/gateway"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/server/sizing"
	"github.com/quorlog/quorlog/internal/server/voter"
)

// namedCluster has 5 voters, a follower and a gateway in this process, which know each other only by host name.
type namedCluster struct {
	clusterID  event.ClusterID
	t          *testing.T
	nameServer dnstest.Server
	voters     []service.Endpoint
	basePort   int
	stops      map[string]func()
	// clients use IP addresses.
	clients map[string]*client.Client
}

func startNamedCluster(t *testing.T, lookupDelay time.Duration) *namedCluster {
	names := []string{"voter-1", "voter-2", "voter-3", "voter-4", "voter-5", "follower", "gateway"}
	c := &namedCluster{t: t, basePort: reserveBasePort(t, len(names)), stops: map[string]func(){}, clients: map[string]*client.Client{}}
	c.nameServer.SetFault(false, lookupDelay)
	var endpoints []service.Endpoint
	for index, name := range names {
		c.nameServer.SetRecord(name+".quorlog.test", "127.0.0.1")
		endpoints = append(endpoints, service.Endpoint{Name: name, Address: fmt.Sprintf("%s.quorlog.test:%d", name, c.basePort+index)})
	}
	c.voters = endpoints[:5]
	for _, endpoint := range c.voters {
		c.startMember(endpoint, service.RoleVoter, voter.Run)
	}
	c.createCluster()
	c.startMember(endpoints[5], service.RoleFollower, follower.Run)
	c.startMember(endpoints[6], service.RoleGateway, gateway.Run)
	for _, name := range names {
		c.waitUntilReady(name)
	}
	return c
}

// createCluster replaces `quorlog cluster create`, which cannot resolve the voters' names.
func (c *namedCluster) createCluster() {
	for _, voter := range c.voters {
		_, port, _ := net.SplitHostPort(voter.Address)
		waitUntil(c.t, func() error {
			return c.clients[voter.Name].SendClusterCommand(c.t.Context(), "127.0.0.1:"+port, client.ClusterCommand{Action: service.ActionCreate})
		})
	}
	var err error
	c.clusterID, err = event.ParseClusterID(c.waitUntilReady(c.voters[0].Name).ClusterID)
	requireNoError(c.t, err)
}

func (c *namedCluster) startMember(endpoint service.Endpoint, role service.Role, run func(context.Context, member.Config) error) {
	_, port, _ := net.SplitHostPort(endpoint.Address)
	config := member.Config{
		Role: role, Name: endpoint.Name, ListenAddress: "127.0.0.1:" + port, AdvertiseAddress: endpoint.Address, HTTPListenAddress: "127.0.0.1:0",
		DataDirectory: c.t.TempDir(), RuntimeDirectory: c.t.TempDir(), Memory: sizing.Plan{TailBytes: 1 << 20, IndexBytes: 1 << 20}, CacheBytes: 1 << 30,
		SystemResolver: c.nameServer.NewResolver(), Logger: slog.New(slog.DiscardHandler),
	}
	if role == service.RoleVoter {
		config.Voters = c.voters
	} else {
		config.JoinAddresses, config.ClusterID = []string{c.voters[0].Address}, c.clusterID
	}
	c.clients[endpoint.Name] = connectClient(c.t, client.Config{Servers: []string{config.ListenAddress}, DisableDiscovery: true})
	c.stops[endpoint.Name] = member.StartComponent(func(ctx context.Context) {
		if err := run(ctx, config); err != nil {
			c.t.Error(err)
		}
	})
	c.t.Cleanup(c.stops[endpoint.Name])
}

func (c *namedCluster) waitUntilReady(name string) (status client.Status) {
	c.t.Helper()
	waitUntil(c.t, func() (err error) {
		if status, err = c.clients[name].GetStatus(c.t.Context(), ""); err == nil && !status.IsReady {
			err = fmt.Errorf("%s is not ready: %+v", name, status)
		}
		return err
	})
	return status
}

// requireDelivery appends through the gateway, and reads the event from the follower.
func (c *namedCluster) requireDelivery(requestID string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		receipt, err := c.clients["gateway"].Append(c.t.Context(), requestID, client.Event{})
		if err == nil {
			_, err = c.clients["follower"].Read(c.t.Context(), client.ReadRequest{From: receipt.Offset, MinEndOffset: receipt.Offset + 1})
		}
		return err
	})
}

func TestFailoversNeedNoDNS(t *testing.T) {
	t.Parallel()
	for name, failureDelay := range map[string]time.Duration{"SERVFAIL": 0, "no answer": time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startNamedCluster(t, 0)
			cluster.requireDelivery("before")
			// Each member resolves the others as soon as gossip lists them.
			for _, listener := range []string{"follower", "gateway"} {
				waitUntil(t, func() error {
					members, err := cluster.clients[listener].ListMembers(t.Context(), "")
					if err == nil && len(members) < len(cluster.clients) {
						err = fmt.Errorf("%s lists only %+v", listener, members)
					}
					return err
				})
			}
			cluster.nameServer.SetFault(true, failureDelay)
			for _, requestID := range []string{"first failover", "second failover"} {
				cluster.stops[*cluster.waitUntilReady("gateway").Leader]()
				cluster.requireDelivery(requestID)
			}
		})
	}
}

func TestClusterFormsAlthoughEachLookupOutlastsTheDialTimeouts(t *testing.T) {
	t.Parallel()
	startNamedCluster(t, 5500*time.Millisecond).requireDelivery("first")
}
