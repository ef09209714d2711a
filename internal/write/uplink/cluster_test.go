package uplink

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

const testTimeout = time.Minute

var (
	testClusterID = event.ClusterID{1}
	discardLogger = slog.New(slog.DiscardHandler)
)

// testCluster is three uplink servers on loopback, in front of one in-memory log.
type testCluster struct {
	t          testing.TB
	goroutines sync.WaitGroup
	voters     map[string]*testVoter
	// checksum is the event.Checksum of every batch.
	checksum atomic.Uint64
	// unreadableIndex is the last batch that no voter can read.
	unreadableIndex atomic.Uint64

	mutex       sync.Mutex
	assignments service.VoterAssignments
	leadership  service.Leadership
	offsets     map[string]event.Offset
}

type testVoter struct {
	lastWriter, lastDeadline atomic.Value
	cluster                  *testCluster
	identity                 *transport.Identity
	server                   *Server
	stop                     func()
	// stopped is closed once the voter has closed its listener and its connections.
	stopped chan struct{}
	// pause blocks every call into the voter while it is locked.
	pause                        sync.RWMutex
	copyCount, confirmationCount atomic.Int64
	// confirmationGate, while locked, delays confirmations that have already read the commit log position.
	confirmationGate sync.RWMutex
	// gatewayConn is the latest connection from the member called gateway.
	gatewayConn      atomic.Pointer[transport.Conn]
	isGatewayBlocked atomic.Bool
	// isOutdated makes the voter report the current term without a leader.
	isOutdated atomic.Bool
	// fork, unless nil, is the voter's own leadership. Its checksum is that of every batch.
	fork atomic.Pointer[service.Leadership]
	// incarnationNonce is initially odd.
	incarnationNonce atomic.Uint64
}

// newTestCluster returns a cluster in which voter a leads.
func newTestCluster(t testing.TB) *testCluster {
	c := &testCluster{t: t, voters: map[string]*testVoter{}, offsets: map[string]event.Offset{}, assignments: make(service.VoterAssignments, 3)}
	t.Cleanup(c.goroutines.Wait)
	for _, name := range []string{"a", "b", "c"} {
		c.startVoter(name, testClusterID)
	}
	c.electLeader("a")
	return c
}

// startVoter starts a voter at a new address, with the next generation of the slot of a, b or c, which is the first letter of name.
func (c *testCluster) startVoter(name string, clusterID event.ClusterID) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	c.mutex.Lock()
	slot := &c.assignments[name[0]-'a']
	*slot = service.VoterAssignment{Generation: slot.Generation + 1, Name: name, Address: listener.Addr().String()}
	c.mutex.Unlock()
	ctx, cancel := context.WithCancel(c.t.Context())
	voter := &testVoter{cluster: c, identity: &transport.Identity{Name: name}, stop: cancel, stopped: make(chan struct{})}
	voter.incarnationNonce.Store(rand.Uint64() | 1)
	client := c.newClient(name)
	client.config.IsVoter = true
	_ = voter.identity.AdoptClusterID(clusterID)
	client.SetLog(voter)
	c.goroutines.Go(func() { client.Run(ctx) })
	voter.server = NewServer(ServerConfig{
		Identity: voter.identity, Leader: voter, GetLeadership: voter.getLeadership, Client: client, Logger: discardLogger,
		GetLeaderSilence: func() time.Duration { return 0 }, GetIncarnationNonce: voter.incarnationNonce.Load,
	})
	c.voters[name] = voter
	c.goroutines.Go(func() { voter.server.Run(ctx) })
	c.goroutines.Go(func() {
		defer close(voter.stopped)
		transport.Serve(ctx, listener, voter.identity, transport.Handlers{transport.ChannelUplink: voter.serveConn})
	})
}

func (c *testCluster) newClient(name string, gateways ...service.Endpoint) *Client {
	client := NewClient(ClientConfig{
		Dialer: transport.Dialer{Identity: &transport.Identity{Name: name}}, Logger: discardLogger,
		ListGateways: func() (_, _ []service.Endpoint) { return gateways, nil }, RelayMode: RelayAlways,
	})
	_ = client.config.Dialer.Identity.AdoptClusterID(testClusterID)
	client.SuggestVoters(c.listAssignments(), nil, false)
	return client
}

func (c *testCluster) startClient(ctx context.Context, name string, gateways ...service.Endpoint) *Client {
	client := c.newClient(name, gateways...)
	c.goroutines.Go(func() { client.Run(ctx) })
	return client
}

// startGateway returns a client that has stored the append "first" at offset 0.
func (c *testCluster) startGateway(ctx context.Context) *Client {
	client := c.startClient(ctx, "gateway")
	requireOffset(c.t, startAppend(client, "first"), 0)
	return client
}

func (c *testCluster) listAssignments() service.VoterAssignments {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.assignments)
}

func (c *testCluster) listVoters() []service.Endpoint { return c.listAssignments().ListEndpoints() }

func (c *testCluster) electLeader(name string) {
	c.mutex.Lock()
	c.leadership.Term++
	c.leadership.Leader, c.leadership.HasQuorum = name, true
	c.mutex.Unlock()
	for _, voter := range c.voters {
		voter.server.Announce()
	}
}

func (v *testVoter) serveConn(conn *transport.Conn) {
	if conn.Peer().Name == "gateway" {
		if v.isGatewayBlocked.Load() {
			return
		}
		v.gatewayConn.Store(conn)
	}
	v.server.ServeConn(conn)
}

// cutGatewayLink rejects the gateway's new connections, and makes the kernel silently drop the
// segments of its open one, by demanding a time to live that they do not have.
func (v *testVoter) cutGatewayLink() {
	waitUntil(v.cluster.t, "the gateway is connected", func() bool {
		conn := v.gatewayConn.Load()
		return conn != nil && conn.Context().Err() == nil
	})
	v.isGatewayBlocked.Store(true)
	if err := transport.SetSocketOption(v.gatewayConn.Load().SyscallConn(), unix.IPPROTO_IP, unix.IP_MINTTL, 255); err != nil {
		v.cluster.t.Fatal(err)
	}
}

// lockCluster waits until the voter is not paused.
func (v *testVoter) lockCluster() (unlock func()) {
	v.pause.RLock()
	defer v.pause.RUnlock()
	v.cluster.mutex.Lock()
	return v.cluster.mutex.Unlock
}

func (v *testVoter) getLeadership() service.Leadership {
	defer v.lockCluster()()
	if fork := v.fork.Load(); fork != nil {
		return *fork
	}
	if v.isOutdated.Load() {
		return service.Leadership{Term: v.cluster.leadership.Term, Commit: v.cluster.leadership.Commit}
	}
	return v.cluster.leadership
}

func (v *testVoter) ListAssignments() service.VoterAssignments { return v.cluster.listAssignments() }

// LogPosition implements CommittedLog. The anchor of a test voter's own client comes from announcements.
func (v *testVoter) LogPosition() event.LogPosition {
	return event.LogPosition{Index: event.Index(v.cluster.unreadableIndex.Load())}
}

// AwaitLogPosition implements CommittedLog. Each batch of the test log has one event.
func (v *testVoter) AwaitLogPosition(ctx context.Context, index event.Index) (event.LogPosition, error) {
	if uint64(index) <= v.cluster.unreadableIndex.Load() {
		<-ctx.Done()
		return event.LogPosition{}, ctx.Err()
	}
	if fork := v.fork.Load(); fork != nil {
		return event.LogPosition{Index: index, EndOffset: event.Offset(index), Checksum: fork.Commit.Checksum}, nil
	}
	return event.LogPosition{Index: index, EndOffset: event.Offset(index), Checksum: event.Checksum(v.cluster.checksum.Load())}, nil
}

func (v *testVoter) PrepareBlock(requests []sequencer.Request) func() {
	return func() { v.submitBlock(requests) }
}

func (v *testVoter) submitBlock(requests []sequencer.Request) {
	replies := make(sequencer.Replies, len(requests))
	for i, request := range requests {
		replies[i].Address = request.Address
		replies[i].Receipt, replies[i].Err = v.storeAppend(request)
	}
	replies.Deliver(clock.Now())
}

func (v *testVoter) storeAppend(request sequencer.Request) (event.Receipt, error) {
	v.lastDeadline.Store(time.Now().Add(request.Deadline.Sub(clock.Now())))
	v.copyCount.Add(1)
	v.lastWriter.Store(strings.Clone(request.Append.Writer))
	defer v.lockCluster()()
	if v.cluster.leadership.Leader != v.identity.Name {
		return event.Receipt{}, problem.NotLeader
	}
	offset, isDuplicate := v.cluster.offsets[request.Append.RequestID]
	if commit := &v.cluster.leadership.Commit; !isDuplicate {
		offset, v.cluster.offsets[request.Append.RequestID] = commit.EndOffset, commit.EndOffset
		commit.Index++
		commit.EndOffset++
	}
	return event.Receipt{Offset: offset, Count: 1, Duplicate: isDuplicate}, nil
}

func (v *testVoter) FindRequest(_ context.Context, requestID string) (event.Receipt, error) {
	defer v.lockCluster()()
	if offset, exists := v.cluster.offsets[requestID]; exists {
		return event.Receipt{Offset: offset, Count: 1}, nil
	}
	return event.Receipt{}, problem.NotFound
}

func (v *testVoter) ConfirmCommit(context.Context) (event.LogPosition, error) {
	commit := v.getLeadership().Commit
	v.confirmationCount.Add(1)
	v.confirmationGate.RLock()
	defer v.confirmationGate.RUnlock()
	return commit, nil
}

type appendResult struct {
	receipt event.Receipt
	err     error
}

func makeAppend(requestID string, dataBytes int) event.Append {
	request, err := event.NewAppend(requestID, "", event.Event{Data: make([]byte, dataBytes)})
	if err != nil {
		panic(err)
	}
	return request
}

func startSizedAppend(client *Client, requestID string, dataBytes int) <-chan appendResult {
	return startRequest(client, makeAppend(requestID, dataBytes))
}

func startRequest(client *Client, request event.Append) <-chan appendResult {
	result := make(chan appendResult, 1)
	client.Append(request, time.Now().Add(testTimeout), func(receipt event.Receipt, err error) { result <- appendResult{receipt, err} })
	return result
}

func startAppend(client *Client, requestID string) <-chan appendResult {
	return startSizedAppend(client, requestID, 500)
}

func requireOffset(t testing.TB, results <-chan appendResult, expected event.Offset) {
	t.Helper()
	if result := <-results; result.err != nil || result.receipt.Offset != expected {
		t.Fatalf("append returned %+v and error %v, expected offset %d", result.receipt, result.err, expected)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}
