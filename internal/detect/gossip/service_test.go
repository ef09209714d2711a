package gossip

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// testMember is a Service on loopback sockets.
type testMember struct {
	*Service
	t        *testing.T
	config   Config
	listener net.Listener
	stop     func()

	mutex   sync.Mutex
	output  bytes.Buffer
	changes []service.Member
	// openConnCounts has the accepted connections, by the name of their peer.
	openConnCounts map[string]int
}

// bindMember reserves one port for TCP and UDP.
func bindMember(t *testing.T, name string, seedAddresses ...string) *testMember {
	for {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(listener.Addr().(*net.TCPAddr).AddrPort()))
		if err != nil {
			continue
		}
		t.Cleanup(func() { socket.Close() })
		m := &testMember{t: t, listener: listener, openConnCounts: map[string]int{}}
		m.config = Config{
			Name: name, Role: service.RoleGateway, Address: listener.Addr().String(), SeedAddresses: seedAddresses, Socket: socket,
			Dialer: transport.Dialer{Identity: &transport.Identity{Name: name}}, Logger: slog.New(slog.NewTextHandler(m, nil)),
		}
		return m
	}
}

func (m *testMember) Write(line []byte) (int, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.output.Write(line)
}

func (m *testMember) startService() *testMember {
	m.Service = New(m.config)
	m.Subscribe(func(changed service.Member) {
		m.ListEndpoints(changed.Role) // Callbacks may call the Service.
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.changes = append(m.changes, changed)
	})
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { m.Run(ctx) })
	goroutines.Go(func() {
		transport.Serve(ctx, m.listener, m.config.Dialer.Identity, transport.Handlers{transport.ChannelMembership: m.serveCountedConn})
	})
	m.stop = func() {
		cancel()
		goroutines.Wait()
	}
	m.t.Cleanup(m.stop)
	return m
}

func (m *testMember) serveCountedConn(conn *transport.Conn) {
	addToCount := func(change int) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.openConnCounts[conn.Peer().Name] += change
	}
	addToCount(1)
	defer addToCount(-1)
	m.ServeConn(conn)
}

// waitForObservers waits until each of observers has an open connection to m.
func (m *testMember) waitForObservers(observers []*testMember) {
	m.t.Helper()
	waitUntil(m.t, "the observers of "+m.config.Name+" are connected", func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return !slices.ContainsFunc(observers, func(observer *testMember) bool { return m.openConnCounts[observer.config.Name] == 0 })
	})
}

func (m *testMember) findMember(name string) service.Member {
	for _, listed := range m.ListMembers() {
		if listed.Name == name {
			return listed
		}
	}
	return service.Member{}
}

func (m *testMember) waitForLog(text string) {
	m.t.Helper()
	waitUntil(m.t, "the log contains "+text, func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return strings.Contains(m.output.String(), text)
	})
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout: %s", description)
		}
	}
}

func TestBlockedUDPIsDiagnosed(t *testing.T) {
	t.Parallel()
	first := bindMember(t, "first").startService()
	second := bindMember(t, "second", first.config.Address).startService()
	waitUntilListed(t, []*testMember{first}, second, service.Alive)
	// Its advertised UDP port belongs to a socket that nobody reads, and it reads another.
	blocked := bindMember(t, "blocked", first.config.Address)
	blocked.config.Socket = bindMember(t, "unused").config.Socket
	blocked.startService()
	blocked.waitForLog("UDP is blocked")
	if warnings := blocked.ListWarnings(false); len(warnings) != 1 || !strings.Contains(warnings[0], "this member") {
		t.Errorf("the warnings are %q, expected one about this member's UDP", warnings)
	}
	if listed := first.findMember("blocked"); listed.State == service.Dead {
		t.Errorf("listed %+v, expected a live member", listed)
	}
}

func waitUntilListed(t *testing.T, observers []*testMember, target *testMember, expected service.Liveness) {
	t.Helper()
	for _, observer := range observers {
		waitUntil(t, fmt.Sprintf("%s lists %s as %s", observer.config.Name, target.config.Name, expected), func() bool {
			listed := observer.findMember(target.config.Name)
			return listed.State == expected && listed.Address == target.config.Address
		})
	}
}

func startCluster(t *testing.T, size int) []*testMember {
	members := []*testMember{bindMember(t, "member-0").startService()}
	for index := 1; index < size; index++ {
		members = append(members, bindMember(t, fmt.Sprint("member-", index), members[0].config.Address).startService())
	}
	for _, m := range members {
		waitUntilListed(t, members, m, service.Alive)
	}
	return members
}

func TestLeaveAndRestartAtNewAddress(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 10)
	remaining, leaving := members[:9], members[9]
	leaving.stop()
	waitUntilListed(t, remaining, leaving, service.Left)
	if endpoints := members[0].ListEndpoints(service.RoleGateway); len(endpoints) != 9 {
		t.Errorf("endpoints are %v, expected 9", endpoints)
	}
	restarted := bindMember(t, leaving.config.Name, members[0].config.Address).startService()
	waitUntilListed(t, remaining, restarted, service.Alive)
	waitUntil(t, "the subscriber gets the new address", func() bool {
		members[1].mutex.Lock()
		defer members[1].mutex.Unlock()
		return slices.ContainsFunc(members[1].changes, func(m service.Member) bool { return m.Address == restarted.config.Address })
	})
}

func TestRefusedRedialsDeclareDeath(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 5)
	killed := members[4]
	killed.waitForObservers(members[:4]) // In so small a cluster, each member observes all others.
	killed.config.Socket.Close()         // No leave is announced.
	killed.stop()
	waitUntilListed(t, members[:4], killed, service.Dead)
	suspicionReports := members[0].findMember(killed.config.Name).Accusations
	if !slices.ContainsFunc(suspicionReports, func(a service.SuspicionReport) bool { return a.Reason == "connection refused" }) {
		t.Errorf("accusations are %v, expected refused connections", suspicionReports)
	}
}

func TestSilentMemberIsDeclaredDead(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 5)
	// Its ports stay open, and it answers on neither.
	members[4].Service.mutex.Lock()
	defer members[4].Service.mutex.Unlock()
	waitUntilListed(t, members[:4], members[4], service.Dead)
}

func TestJoinRetriesSeed(t *testing.T) {
	t.Parallel()
	seed := bindMember(t, "seed")
	joiner := bindMember(t, "joiner", seed.config.Address).startService()
	for range 3 {
		conn, err := seed.listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
	joiner.waitForLog("state exchange failed")
	waitUntilListed(t, []*testMember{joiner}, seed.startService(), service.Alive)
}

func TestGossipReachesHostName(t *testing.T) {
	t.Parallel()
	seed := bindMember(t, "seed")
	seed.config.Address = strings.Replace(seed.config.Address, "127.0.0.1", "localhost", 1)
	seed.startService()
	// Only a UDP ping to the host name and its answer reveal the duplicate.
	bindMember(t, "seed", seed.config.Address).startService().waitForLog("another live process has this member's name")
}

func TestForeignClusterAndMalformedInputAreRejected(t *testing.T) {
	t.Parallel()
	seed := bindMember(t, "seed")
	foreign := bindMember(t, "foreign", seed.config.Address)
	for index, m := range []*testMember{seed, foreign} {
		if err := m.config.Dialer.Identity.AdoptClusterID(event.ClusterID{byte(index + 1)}); err != nil {
			t.Fatal(err)
		}
		m.startService()
	}
	foreign.waitForLog("cluster ID mismatch")

	for _, length := range []int{0, 3, 9000} {
		if _, err := foreign.config.Socket.WriteTo(make([]byte, length), seed.config.Socket.LocalAddr()); err != nil {
			t.Fatal(err)
		}
	}
	seed.waitForLog("ignored a gossip packet")

	conn, err := transport.Dialer{Identity: &transport.Identity{}}.Dial(t.Context(), seed.config.Address, transport.ChannelMembership)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := conn.Send(kindExchangeRequest, []byte("malformed")); err != nil {
		t.Fatal(err)
	}
	seed.waitForLog("ignored a state exchange request")

	waitUntilListed(t, []*testMember{seed}, bindMember(t, "joiner", seed.config.Address).startService(), service.Alive)
	if members := seed.ListMembers(); len(members) != 2 {
		t.Errorf("members are %v, expected seed and joiner", members)
	}
}

func TestValidateNamesInvalidParameter(t *testing.T) {
	err := Config{Name: strings.Repeat("n", 65), Role: service.RoleVoter, Address: "127.0.0.1:1"}.Validate()
	if err == nil || !strings.Contains(err.Error(), "name") || !strings.Contains(err.Error(), "64 bytes") {
		t.Errorf("error is %v, expected one that names the parameter and its limit", err)
	}
}
