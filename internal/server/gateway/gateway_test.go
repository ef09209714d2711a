package gateway

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/server/sizing"
	"github.com/quorlog/quorlog/internal/write/sequencer"
	"github.com/quorlog/quorlog/internal/write/uplink"
)

// manualLeader leaves the answer to each append to the test.
type manualLeader struct {
	uplink.Leader
	callbacks chan service.AppendCallback
	self      service.Endpoint
}

func (l manualLeader) PrepareBlock(requests []sequencer.Request) func() {
	return func() { l.submitBlock(requests) }
}

func (l manualLeader) submitBlock(requests []sequencer.Request) {
	for _, request := range requests {
		l.callbacks <- func(receipt event.Receipt, err error) {
			sequencer.Replies{{Address: request.Address, Receipt: receipt, Err: err}}.Deliver(clock.Now())
		}
	}
}

func (l manualLeader) ListAssignments() service.VoterAssignments {
	return service.VoterAssignments{{Name: l.self.Name, Address: l.self.Address}}
}

func (manualLeader) ConfirmCommit(context.Context) (event.LogPosition, error) {
	return event.LogPosition{}, nil
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startMember(t *testing.T, run func(context.Context) error) (stop func()) {
	stop = member.StartComponent(func(ctx context.Context) {
		if err := run(ctx); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

func serveLeader(t *testing.T, host *member.Host, term event.Term) (callbacks <-chan service.AppendCallback, stop func()) {
	requireNoError(t, host.Identity.AdoptClusterID(event.ClusterID{1}))
	leader := manualLeader{callbacks: make(chan service.AppendCallback, 100), self: service.Endpoint{Name: "voter", Address: host.Config.AdvertiseAddress}}
	server := uplink.NewServer(uplink.ServerConfig{
		Identity: host.Identity, Leader: leader, Client: host.Uplink, Logger: host.Config.Logger,
		GetLeaderSilence: func() time.Duration { return 0 },
		GetLeadership:    func() service.Leadership { return service.Leadership{Term: term, Leader: "voter", HasQuorum: true} },
	})
	t.Cleanup(member.StartComponent(server.Run))
	role := member.Role{GetStatus: host.GetBaseStatus, Handlers: transport.Handlers{transport.ChannelUplink: server.ServeConn}}
	return leader.callbacks, startMember(t, func(ctx context.Context) error { return host.Serve(ctx, role) })
}

// waitForStatus polls until isExpected accepts the status, which is zero if there is no answer.
func waitForStatus(t *testing.T, baseURL string, isExpected func(service.Status) bool) service.Status {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		var status service.Status
		if response, err := http.Get(baseURL + "/v1/status"); err == nil {
			requireNoError(t, json.NewDecoder(response.Body).Decode(&status))
			response.Body.Close()
		}
		if isExpected(status) {
			return status
		}
		if time.Now().After(deadline) {
			t.Fatalf("status is still %+v", status)
		}
	}
}

// reserveAddress needs an IP address that no other socket uses, so that the port stays free.
func reserveAddress(t *testing.T, ip string) string {
	reservation, err := net.Listen("tcp", ip+":0")
	requireNoError(t, err)
	defer reservation.Close()
	return reservation.Addr().String()
}

func openVoter(t *testing.T) *member.Host {
	voter, err := member.Open(member.Config{
		Role: service.RoleVoter, Name: "voter", ListenAddress: "127.0.0.1:0", HTTPListenAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), Voters: []service.Endpoint{{Name: "voter", Address: reserveAddress(t, "127.0.74.2")}},
	})
	requireNoError(t, err)
	t.Cleanup(voter.Close)
	return voter
}

func startGateway(t *testing.T, name, listenAddress, joinAddress string) (baseURL string, stop func()) {
	httpAddress := reserveAddress(t, "127.0.74.1")
	return "http://" + httpAddress, startMember(t, func(ctx context.Context) error {
		return Run(ctx, member.Config{
			Role: service.RoleGateway, ClusterID: event.ClusterID{1}, Name: name, ListenAddress: listenAddress, HTTPListenAddress: httpAddress,
			JoinAddresses: []string{joinAddress}, Memory: sizing.Plan{TailBytes: 1 << 20}, Logger: slog.New(slog.DiscardHandler),
		})
	})
}

func isReadyInTerm(term event.Term) func(service.Status) bool {
	return func(status service.Status) bool { return status.IsReady && status.Term == term }
}

func TestGatewayFindsTheMovedVoterThroughItsSeed(t *testing.T) {
	oldVoter, newVoter, seedAddress := openVoter(t), openVoter(t), reserveAddress(t, "127.0.74.3")
	_, stopOldVoter := serveLeader(t, oldVoter, 4)
	_, stopSeed := startGateway(t, "seed", seedAddress, oldVoter.Config.AdvertiseAddress)
	baseURL, _ := startGateway(t, "gateway", "127.0.0.1:0", seedAddress)
	waitForStatus(t, baseURL, isReadyInTerm(4))
	stopOldVoter()
	stopSeed()
	serveLeader(t, newVoter, 5)
	startGateway(t, "seed", seedAddress, newVoter.Config.AdvertiseAddress)
	waitForStatus(t, baseURL, isReadyInTerm(5))
}

// waitUntilPortIsClosed may run on any goroutine.
func waitUntilPortIsClosed(t *testing.T, address string) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		conn.Close()
	}
	t.Errorf("%s still accepts connections", address)
}

func TestGatewayBecomesReadyAndDrainsAtShutdown(t *testing.T) {
	voter := openVoter(t)
	baseURL, stopGateway := startGateway(t, "gateway", "127.0.0.1:0", voter.Config.AdvertiseAddress)

	status := waitForStatus(t, baseURL, func(status service.Status) bool { return status.Name != "" })
	if status.IsReady || status.Leader != nil || status.WaitingFor == nil || len(status.Warnings) != 1 {
		t.Errorf("status without a voter is %+v, expected not ready with a warning", status)
	}
	callbacks, _ := serveLeader(t, voter, 4)
	status = waitForStatus(t, baseURL, func(status service.Status) bool { return status.IsReady })
	if *status.Leader != "voter" || status.Term != 4 || status.ClusterID != voter.Identity.ClusterID().String() {
		t.Errorf("status is %+v, expected the voter's leadership and cluster ID", status)
	}

	go func() {
		callback := <-callbacks
		go stopGateway()
		waitUntilPortIsClosed(t, strings.TrimPrefix(baseURL, "http://"))
		time.Sleep(100 * time.Millisecond) // The leader is this late, so a gateway that does not drain has exited.
		callback(event.Receipt{Offset: 7, Count: 1}, nil)
	}()
	request, err := http.NewRequest(http.MethodPost, baseURL+"/v1/events", strings.NewReader("data"))
	requireNoError(t, err)
	request.Header.Set("Idempotency-Key", "x")
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusCreated {
		t.Errorf("the append in flight at shutdown got %s, expected 201", response.Status)
	}
}
