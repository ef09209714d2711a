package client_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	nativeapi "github.com/quorlog/quorlog/internal/api/native"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// expiringTimeout is for a call that must run into its timeout, after an attempt that a pause of the machine may delay.
const expiringTimeout = 4 * time.Second

var scan = client.Event{Data: []byte("scan")}

type testServer struct {
	address string
	// stop closes all connections. The port stays bound, so that no other process can take it,
	// and closes new connections at once.
	stop func()
}

// holdPort keeps the port of listener bound, and closes the connections that it accepts once ctx has ended.
func holdPort(ctx context.Context, t testing.TB, listener net.Listener) {
	file, err := listener.(*net.TCPListener).File()
	expectError(t, err, nil)
	defer file.Close()
	duplicate, err := net.FileListener(file)
	expectError(t, err, nil)
	t.Cleanup(func() { duplicate.Close() })
	context.AfterFunc(ctx, func() {
		for conn, err := duplicate.Accept(); err == nil; conn, err = duplicate.Accept() {
			conn.Close()
		}
	})
}

func openListener(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	expectError(t, err, nil)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startServer(t testing.TB, backend service.Backend) testServer {
	return startClusterServer(t, event.ClusterID{1}, backend)
}

func startClusterServer(t testing.TB, clusterID event.ClusterID, backend service.Backend) testServer {
	return startServerWithVersions(t, clusterID, wire.SupportedVersions, backend)
}

func startServerWithVersions(t testing.TB, clusterID event.ClusterID, versions wire.VersionRange, backend service.Backend) testServer {
	identity := &transport.Identity{Versions: versions}
	expectError(t, identity.AdoptClusterID(clusterID), nil)
	return startServerWithIdentity(t, identity, backend)
}

func startServerWithIdentity(t testing.TB, identity *transport.Identity, backend service.Backend) testServer {
	ctx, cancel := context.WithCancel(t.Context())
	listener := openListener(t)
	holdPort(ctx, t, listener)
	api := nativeapi.NewServer(backend, slog.New(slog.DiscardHandler))
	var serving sync.WaitGroup
	serving.Go(func() {
		transport.Serve(ctx, listener, identity, transport.Handlers{transport.ChannelClient: api.ServeConn})
	})
	t.Cleanup(serving.Wait)
	return testServer{listener.Addr().String(), func() {
		cancel()
		serving.Wait()
	}}
}

func newClient(t testing.TB, config client.Config, addresses ...string) *client.Client {
	config.Servers = addresses
	created, err := client.New(config)
	expectError(t, err, nil)
	t.Cleanup(func() { created.Close() })
	return created
}

// expectError checks that err matches all of expected, and never both outcomes.
func expectError(t testing.TB, err error, expected ...error) {
	t.Helper()
	for _, target := range expected {
		if !errors.Is(err, target) {
			t.Fatalf("error is %v, expected it to match %v", err, target)
		}
	}
	if errors.Is(err, client.ErrRefused) && errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("error %v matches both outcomes", err)
	}
}

func expectRequestIDs(t *testing.T, log *servicetest.Log, expected ...string) {
	t.Helper()
	if stored := log.ListRequestIDs(); !slices.Equal(stored, expected) {
		t.Fatalf("the log holds %.500s, expected %.500s", fmt.Sprint(stored), fmt.Sprint(expected))
	}
}

func replaceAppender(log *servicetest.Log, appender servicetest.AppenderFunc) service.Backend {
	backend := log.NewBackend()
	backend.Appender = appender
	return backend
}

// proxy relays TCP connections in chunks of 16 KiB.
type proxy struct {
	address string
	// isPaused imitates a stopped process: the kernel accepts connections and bytes, and nothing answers.
	isPaused        atomic.Bool
	connectionCount atomic.Int64
}

func startProxy(t *testing.T, target string, chunkDelay time.Duration) *proxy {
	const chunkBytes = 16 << 10
	listener := openListener(t)
	started := &proxy{address: listener.Addr().String()}
	relay := func(destination, source net.Conn) {
		defer destination.Close()
		buffer := make([]byte, chunkBytes)
		for {
			count, err := source.Read(buffer)
			if started.isPaused.Load() {
				<-t.Context().Done()
				return
			}
			if _, writeError := destination.Write(buffer[:count]); err != nil || writeError != nil {
				return
			}
			time.Sleep(chunkDelay)
		}
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			started.connectionCount.Add(1)
			// As on a slow link, bytes are acknowledged only shortly before they are delivered.
			_ = downstream.(*net.TCPConn).SetReadBuffer(4 * chunkBytes)
			if upstream, err := net.Dial("tcp", target); err == nil {
				go relay(upstream, downstream)
				go relay(downstream, upstream)
			}
		}
	}()
	return started
}

// advertiseServer makes backend list other as a gateway, so that clients use it only after a failure.
func advertiseServer(backend service.Backend, other testServer) service.Backend {
	backend.Inspector = servicetest.Member{
		Status:  backend.GetStatus(),
		Members: []service.Member{{Role: service.RoleGateway, State: service.Alive, Address: other.address}},
	}
	return backend
}
