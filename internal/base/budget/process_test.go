package budget_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	runtimemetrics "runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	httpapi "github.com/quorlog/quorlog/internal/api/http"
	kafkaapi "github.com/quorlog/quorlog/internal/api/kafka"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/api/metrics"
	nativeapi "github.com/quorlog/quorlog/internal/api/native"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const serverVariable = "QUORLOG_TEST_SERVER"

func TestMain(m *testing.M) {
	if os.Getenv(serverVariable) != "" {
		runServer()
	}
	m.Run()
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// copyingReader allocates each page, as a read from the disk does.
type copyingReader struct{ service.Reader }

func (r copyingReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	page, err := r.Reader.Read(ctx, request)
	return copyPage(page), err
}

func (r copyingReader) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	return service.TransformPages(r.Reader.OpenTail(ctx, from), func(page service.Page) (service.Page, error) { return copyPage(page), nil })
}

func copyPage(page service.Page) service.Page {
	for i, batch := range page.Batches {
		page.Batches[i] = slices.Clone(batch)
	}
	return page
}

// runServer serves all APIs until standard input ends. On transport.ChannelRaft, it opens a file
// and then reports its live heap size.
func runServer() {
	// Small send buffers keep unsent pages out of the kernel.
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return transport.SetSocketOption(raw, syscall.SOL_SOCKET, syscall.SO_SNDBUF, 16<<10)
	}}
	ctx, logger := context.Background(), slog.New(slog.DiscardHandler)
	nativeListener, httpListener := requireValue(config.Listen(ctx, "tcp", "127.0.0.1:0")), requireValue(config.Listen(ctx, "tcp", "127.0.0.1:0"))
	kafkaListener, log := requireValue(config.Listen(ctx, "tcp", "127.0.0.1:0")), servicetest.NewLog()
	_ = log.Codec.UnmarshalText([]byte(os.Getenv(serverVariable))) // The test passes a codec's own name.
	backend, identity := log.NewBackend(), new(transport.Identity)
	backend.HistoryGuard.GetClusterID = identity.ClusterID
	backend.Reader = copyingReader{backend.Reader}
	_ = identity.AdoptClusterID(event.ClusterID{1})
	go func() { _ = httpapi.Serve(ctx, httpListener, backend, nil, logger) }()
	store := kafkastate.NewStore(servicetest.NewState(10), servicetest.GetMaxFeatureLevel)
	go kafkaapi.Serve(ctx, kafkaListener, kafkaapi.Config{Role: service.RoleFollower, Backend: backend, Store: store, Logger: logger, Registry: metrics.NewRegistry()})
	go transport.Serve(ctx, nativeListener, identity, transport.Handlers{
		transport.ChannelClient: nativeapi.NewServer(backend, logger).ServeConn,
		transport.ChannelRaft: func(conn *transport.Conn) {
			requireValue(os.Open(os.Args[0])).Close()
			runtime.GC()
			runtime.GC() // The second collection empties the pools.
			samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
			runtimemetrics.Read(samples)
			_ = conn.Send(1, binary.LittleEndian.AppendUint64(nil, samples[0].Value.Uint64()))
		},
	})
	fmt.Println(nativeListener.Addr(), httpListener.Addr(), kafkaListener.Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}

type serverProcess struct {
	t                                        *testing.T
	nativeAddress, httpAddress, kafkaAddress string
	cluster                                  *client.Client
}

// startServer returns a server whose first event has the maximum size.
func startServer(t *testing.T, descriptorLimit int, codec event.Codec) *serverProcess {
	command := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n "$1" && exec "$0"`, os.Args[0], strconv.Itoa(descriptorLimit))
	// A concurrent collection counts all that is allocated during it as live, garbage included.
	command.Env, command.Stderr = append(command.Environ(), serverVariable+"="+codec.String(), "GODEBUG=gcstoptheworld=1"), os.Stderr
	requireValue(command.StdinPipe())
	output := requireValue(command.StdoutPipe())
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	server := &serverProcess{t: t}
	requireValue(fmt.Fscan(output, &server.nativeAddress, &server.httpAddress, &server.kafkaAddress))
	server.cluster = requireValue(client.New(client.Config{Servers: []string{server.nativeAddress}}))
	t.Cleanup(func() { server.cluster.Close() })
	server.requireAppend("first", event.MaxEventBytes)
	return server
}

func (s *serverProcess) requireAppend(requestID string, byteCount int) {
	s.t.Helper()
	if _, err := s.cluster.Append(s.t.Context(), requestID, client.Event{Data: make([]byte, byteCount)}); err != nil {
		s.t.Fatal(err)
	}
}

// sendAndStall writes data to a new connection, which then neither reads nor writes.
func (s *serverProcess) sendAndStall(address string, data []byte) net.Conn {
	conn := requireValue(net.Dial("tcp", address))
	s.t.Cleanup(func() { conn.Close() })
	_, _ = conn.Write(data) // The server may close the connection.
	return conn
}

func (s *serverProcess) getHeapBytesAsPeer() uint64 {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	conn, err := transport.Dialer{Identity: &transport.Identity{Name: "peer"}}.Dial(ctx, s.nativeAddress, transport.ChannelRaft)
	if err != nil {
		s.t.Fatal(err)
	}
	defer conn.Close()
	return binary.LittleEndian.Uint64(requireValue(conn.Receive()).Payload)
}

// requireBoundedHeap allows for the connections themselves, and for evicted clients that are still closing.
func (s *serverProcess) requireBoundedHeap() {
	s.t.Helper()
	heapBytes, maxBytes := s.getHeapBytesAsPeer(), uint64(budget.DefaultClientBytes)*3/2
	if s.t.Logf("live heap: %d MiB", heapBytes>>20); heapBytes > maxBytes {
		s.t.Fatalf("the heap has %d bytes, expected at most %d", heapBytes, maxBytes)
	}
}

func encodeFrame(kind transport.Kind, payload []byte) []byte {
	var encoder wire.Encoder
	body := append([]byte{byte(kind)}, payload...)
	encoder.PutUint32(uint32(len(payload)))
	encoder.PutUint32(crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
	return append(encoder.Buffer, body...)
}

var clientHello = encodeFrame(0, append([]byte("QLOG\n\x03\x01"), make([]byte, 18)...))

func TestStalledClientsOccupyBoundedMemory(t *testing.T) {
	const header = " HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: a\r\n"
	read := clientproto.Request{Kind: clientproto.KindRead, Read: service.ReadRequest{Limit: 1}}
	for name, data := range map[string][]byte{
		"native frame": slices.Concat(clientHello, encodeFrame(clientproto.KindAppend, make([]byte, 4<<20))[:1<<20]),
		"native page":  slices.Concat(clientHello, encodeFrame(read.Kind, read.Encode(nil))),
		"HTTP event":   []byte("POST /v1/events" + header + "Content-Length: 1048576\r\n\r\n" + strings.Repeat("x", 1_000_000)),
		"HTTP line":    []byte("POST /v1/appends" + header + "Content-Length: 4194304\r\n\r\n" + strings.Repeat("x", 1<<20)),
		"HTTP page":    []byte("GET /v1/events?limit=1" + header + "\r\n"),
		"HTTP offset":  []byte("GET /v1/events/0" + header + "\r\n"),
		"HTTP tail":    []byte("GET /v1/tail" + header + "\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t, 2048, event.CodecNone)
			address := server.httpAddress
			if bytes.HasPrefix(data, clientHello) {
				address = server.nativeAddress
			}
			for i := range 500 {
				server.sendAndStall(address, data)
				server.requireAppend(strconv.Itoa(i), 500)
			}
			// A server that rejects these clients would pass the test without any limit.
			if heapBytes := server.getHeapBytesAsPeer(); heapBytes < uint64(budget.DefaultClientBytes)/8 {
				t.Fatalf("the heap has only %d bytes, so the clients are not being served", heapBytes)
			}
			// A large append is retried until it can evict a stalled client.
			server.requireAppend("large", event.MaxEventBytes)
			server.requireBoundedHeap()
		})
	}
}

func TestClientsLeaveDescriptorsForFilesAndPeers(t *testing.T) {
	const descriptorLimit = 256
	server := startServer(t, descriptorLimit, event.CodecNone)
	var conns []net.Conn
	for range descriptorLimit {
		conns = append(conns, server.sendAndStall(server.httpAddress, nil), server.sendAndStall(server.nativeAddress, nil), server.sendAndStall(server.nativeAddress, clientHello))
	}
	server.getHeapBytesAsPeer()
	server.requireAppend("established", 500)
	for _, conn := range conns {
		conn.Close()
	}
	// Each request takes a new connection, so a leaked reservation would exhaust the budget.
	httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for servedCount, deadline := 0, time.Now().Add(time.Minute); servedCount < descriptorLimit; {
		if response, err := httpClient.Get("http://" + server.httpAddress + "/healthz"); err == nil {
			response.Body.Close()
			servedCount++
		} else if time.Now().After(deadline) {
			t.Fatalf("request %d after the other clients left: %v", servedCount, err)
		}
	}
}
