package client_test

import (
	"cmp"
	"context"
	"io"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// moveConfig leaves a move as the only way past a silent server.
var moveConfig = client.Config{SilenceTimeout: time.Hour}

// lateProxy forwards requests at once, and each part of a reply after replyDelay, without limiting the bandwidth.
type lateProxy struct {
	address    string
	replyDelay atomic.Int64
}

func startLateProxy(t *testing.T, target string) *lateProxy {
	listener := openListener(t)
	started := &lateProxy{address: listener.Addr().String()}
	relayReplies := func(downstream, upstream net.Conn) {
		previous := make(chan struct{})
		close(previous)
		for {
			buffer := make([]byte, 16<<10)
			count, err := upstream.Read(buffer)
			if err != nil {
				return
			}
			due, predecessor, written := time.After(time.Duration(started.replyDelay.Load())), previous, make(chan struct{})
			previous = written
			go func() {
				defer close(written)
				select {
				case <-due:
					<-predecessor
					_, _ = downstream.Write(buffer[:count]) // The client may have closed the connection.
				case <-t.Context().Done():
				}
			}()
		}
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			if upstream, err := net.Dial("tcp", target); err == nil {
				go relayReplies(downstream, upstream)
				go func() {
					_, _ = io.Copy(upstream, downstream)
					upstream.Close()
					downstream.Close()
				}()
			}
		}
	}()
	return started
}

// connectThrough returns a client whose append connection is to address, and which knows of others only from that server.
func connectThrough(t *testing.T, address string) *client.Client {
	cluster := newClient(t, moveConfig, address)
	_, err := cluster.Append(t.Context(), "first", scan)
	expectError(t, err, nil)
	return cluster
}

func TestRefusedHedgeOfAnUnansweredAppendIsUnknown(t *testing.T) {
	t.Parallel()
	log := servicetest.NewLog()
	refusing := startServer(t, replaceAppender(log, func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{}, problem.StorageFull)
	}))
	link := startLateProxy(t, startServer(t, advertiseServer(log.NewBackend(), refusing)).address)
	cluster := connectThrough(t, link.address)
	link.replyDelay.Store(int64(time.Hour))
	producer := cluster.NewProducer(client.ProducerConfig{})
	expectError(t, producer.Append(t.Context(), "a", nil, scan), nil)
	expectError(t, producer.Close(t.Context()), client.ErrOutcomeUnknown)

	link.replyDelay.Store(0)
	cluster = connectThrough(t, link.address)
	link.replyDelay.Store(int64(time.Hour))
	_, err := cluster.Append(t.Context(), "b", scan)
	expectError(t, err, client.ErrOutcomeUnknown)
	expectRequestIDs(t, log, "first", "a", "b")
	if statistics := cluster.GetStatistics(); statistics.HedgeCount != 1 || statistics.MoveCount != 1 || statistics.RetryCount != 0 {
		t.Errorf("the statistics are %+v, expected one hedge, one move and no retry", statistics)
	}
}

func TestAppendsLeaveALateServer(t *testing.T) {
	for name, initialDelay := range map[string]time.Duration{"that becomes late": 0, "that was always late": 300 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := servicetest.NewLog()
			link := startLateProxy(t, startServer(t, advertiseServer(log.NewBackend(), startServer(t, log.NewBackend()))).address)
			link.replyDelay.Store(int64(initialDelay))
			cluster := connectThrough(t, link.address)
			for i := 0; cluster.GetStatistics().MoveCount == 0; i++ {
				// A server that becomes late must exceed a timeout that was learned from its handshake, which takes longer on busy CPUs.
				link.replyDelay.Store(int64(cmp.Or(initialDelay, min(300*time.Millisecond<<(i/3), 4*time.Second))))
				_, err := cluster.Append(t.Context(), strconv.Itoa(i), scan)
				if expectError(t, err, nil); i == 20 {
					t.Fatalf("the client has not moved after %d late appends: %+v", i, cluster.GetStatistics())
				}
			}
		})
	}
}

func TestClientStaysIfTheOtherServerIsNoFaster(t *testing.T) {
	t.Parallel()
	log := servicetest.NewLog()
	other := startLateProxy(t, startServer(t, log.NewBackend()).address)
	link := startLateProxy(t, startServer(t, advertiseServer(log.NewBackend(), testServer{address: other.address})).address)
	cluster := connectThrough(t, link.address)
	other.replyDelay.Store(int64(400 * time.Millisecond))
	link.replyDelay.Store(int64(400 * time.Millisecond))
	for i := range 8 {
		_, err := cluster.Append(t.Context(), strconv.Itoa(i), scan)
		expectError(t, err, nil)
	}
	if statistics := cluster.GetStatistics(); statistics.DialCount < 2 || statistics.MoveCount != 0 || statistics.HedgeCount != 0 {
		t.Errorf("the statistics are %+v, expected a comparison without a move or a hedge", statistics)
	}
}

func TestProducerMovesPastSeveralSilentServers(t *testing.T) {
	t.Parallel()
	log := servicetest.NewLog()
	var addresses []string
	var links []*proxy
	for range 3 {
		links = append(links, startProxy(t, startServer(t, log.NewBackend()).address, 0))
		addresses = append(addresses, links[len(links)-1].address)
	}
	cluster := newClient(t, moveConfig, append(addresses, startServer(t, log.NewBackend()).address)...)
	producer := cluster.NewProducer(client.ProducerConfig{MaxPendingBytes: 32 << 10})
	var expected []string
	for i := range 1000 {
		for _, link := range links {
			link.isPaused.Store(i >= 500)
		}
		expected = append(expected, strconv.Itoa(i))
		expectError(t, producer.Append(t.Context(), expected[i], nil, scan), nil)
	}
	expectError(t, producer.Close(t.Context()), nil)
	expectRequestIDs(t, log, expected...)
}

func TestReadDoesNotMoveToALaggingServer(t *testing.T) {
	t.Parallel()
	lagging := startServer(t, servicetest.FillLog(t, 2, 1, 1).NewBackend())
	link := startLateProxy(t, startServer(t, advertiseServer(servicetest.FillLog(t, 3, 1, 1).NewBackend(), lagging)).address)
	cluster := newClient(t, moveConfig, link.address)
	// The delay that starts a comparison is learned from the handshake, which takes longer on busy CPUs.
	for _, delay := range []time.Duration{0, 500 * time.Millisecond, 3 * time.Second} {
		link.replyDelay.Store(int64(delay))
		if page, err := cluster.Read(t.Context(), client.ReadRequest{Consistency: client.ConsistencyFollower}); err != nil || page.NextOffset != 3 {
			t.Fatalf("with a delay of %s the page ends at %d, expected 3, error %v", delay, page.NextOffset, err)
		}
		if delay > 0 && cluster.GetStatistics().DialCount > 1 {
			break
		}
	}
	if statistics := cluster.GetStatistics(); statistics.DialCount < 2 || statistics.MoveCount != 0 {
		t.Errorf("the statistics are %+v, expected a comparison without a move", statistics)
	}
}

func TestAppendLeavesAServerThatStallsDuringItsVerification(t *testing.T) {
	t.Parallel()
	log := servicetest.NewLog()
	followLeader := func(backend service.Backend, leader string, next testServer) service.Backend {
		member := advertiseServer(backend, next).Inspector.(servicetest.Member)
		member.Status.Origin = &service.LeaderIdentity{Leader: service.Endpoint{Name: leader}}
		backend.Inspector = member
		return backend
	}
	var link atomic.Pointer[proxy]
	stalling := followLeader(log.NewBackend(), "voter-2", startServer(t, log.NewBackend()))
	stalling.RequestFinder = pausingFinder{log, &link}
	link.Store(startProxy(t, startServer(t, stalling).address, 0))
	first := startServer(t, followLeader(log.NewBackend(), "voter-1", testServer{address: link.Load().address}))
	cluster := connectThrough(t, first.address)
	first.stop()
	if _, err := cluster.Append(t.Context(), "a", scan); err != nil || !link.Load().isPaused.Load() {
		t.Fatalf("the append returned %v, expected success after the pause of the second server", err)
	}
}

// pausingFinder pauses link before it answers.
type pausingFinder struct {
	*servicetest.Log
	link *atomic.Pointer[proxy]
}

func (f pausingFinder) FindRequest(ctx context.Context, requestID string) (event.Receipt, error) {
	f.link.Load().isPaused.Store(true)
	return f.Log.FindRequest(ctx, requestID)
}

// lateFinder answers each lookup after delay.
type lateFinder struct {
	*servicetest.Log
	delay time.Duration
}

func (f lateFinder) FindRequest(ctx context.Context, requestID string) (event.Receipt, error) {
	time.Sleep(f.delay)
	return f.Log.FindRequest(ctx, requestID)
}

// newDistantBackend returns a gateway that answers pings at once, and needs leaderDelay to reach log.
func newDistantBackend(log *servicetest.Log, leaderDelay time.Duration, slowEvidence string) service.Backend {
	backend := replaceAppender(log, func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		time.AfterFunc(leaderDelay, func() { log.Append(request, deadline, callback) })
	})
	backend.RequestFinder = lateFinder{log, leaderDelay}
	backend.GetGatewayHealth = func() service.GatewayHealth { return service.GatewayHealth{SlowEvidence: slowEvidence} }
	return backend
}

func TestGatewayWithASlowPathToTheLeader(t *testing.T) {
	const leaderDelay = 600 * time.Millisecond
	for name, test := range map[string]struct {
		slowEvidence      string
		otherLeaderDelay  time.Duration
		expectedMoveCount int64
	}{
		"is replaced by a faster one":       {"late echoes", 0, 1},
		"is kept if the other is no faster": {"late echoes", leaderDelay, 0},
		"is kept without its report":        {"", 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, skipIfPaused := servicetest.NewLog(), servicetest.WatchPauses(t)
			other := startServer(t, newDistantBackend(log, test.otherLeaderDelay, ""))
			cluster := connectThrough(t, startServer(t, advertiseServer(newDistantBackend(log, leaderDelay, test.slowEvidence), other)).address)
			expected := []string{"first", "a", "b", "c", "d", "e"}
			for _, requestID := range expected[1:] {
				_, err := cluster.Append(t.Context(), requestID, scan)
				expectError(t, err, nil)
			}
			expectRequestIDs(t, log, expected...)
			if statistics := cluster.GetStatistics(); statistics.MoveCount != test.expectedMoveCount || test.slowEvidence != "" && statistics.DialCount < 2 {
				skipIfPaused()
				t.Errorf("the statistics are %+v, expected %d moves, and a comparison after a report", statistics, test.expectedMoveCount)
			}
		})
	}
}
