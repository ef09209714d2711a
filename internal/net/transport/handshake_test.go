package transport

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func newIdentity(name string, clusterID event.ClusterID) *Identity {
	identity := &Identity{Name: name}
	_ = identity.AdoptClusterID(clusterID)
	return identity
}

// startServer serves ChannelClient in cluster 1. It answers each frame with the peer's name.
func startServer(t *testing.T) (address string, stop func()) {
	listener := listenLoopback(t)
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() {
		Serve(ctx, listener, newIdentity("server", event.ClusterID{1}), Handlers{ChannelClient: func(conn *Conn) {
			for _, err := conn.Receive(); err == nil; _, err = conn.Receive() {
				_ = conn.Send(1, []byte(conn.Peer().Name))
			}
		}})
	})
	stop = func() { cancel(); server.Wait() }
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}

func TestHandshakeExchangesIdentitiesAndShutdownClosesEverything(t *testing.T) {
	address, stopServer := startServer(t)
	dialer := Dialer{Identity: &Identity{Name: "gateway"}}
	conn, err := dialer.Dial(t.Context(), address, ChannelClient)
	requireError(t, err, nil)
	defer conn.Close()
	if expected := (Hello{Channel: ChannelClient, ClusterID: event.ClusterID{1}, Name: "server"}); conn.Peer() != expected {
		t.Errorf("peer is %+v, expected %+v", conn.Peer(), expected)
	}
	requireError(t, conn.Send(1, make([]byte, 2*maxHelloBytes)), nil)
	if frame, err := conn.Receive(); err != nil || string(frame.Payload) != "gateway" {
		t.Errorf("reply is %q with error %v, expected gateway", frame.Payload, err)
	}
	stopServer()
	_, err = conn.Receive()
	requireError(t, err, io.EOF)
	_, err = dialer.Dial(t.Context(), address, ChannelClient)
	requireError(t, err, syscall.ECONNREFUSED)
}

func TestUplinkCarriesLargerFrames(t *testing.T) {
	listener := listenLoopback(t)
	go Serve(t.Context(), listener, newIdentity("server", event.ClusterID{1}), Handlers{ChannelUplink: func(conn *Conn) {
		if conn.Send(1, make([]byte, MaxUplinkPayloadBytes)) == nil {
			_, _ = conn.Receive()
		}
	}})
	conn, err := Dialer{Identity: &Identity{Name: "voter"}}.Dial(t.Context(), listener.Addr().String(), ChannelUplink)
	requireError(t, err, nil)
	defer conn.Close()
	if frame, err := conn.Receive(); err != nil || len(frame.Payload) != MaxUplinkPayloadBytes {
		t.Errorf("the frame has %d bytes with error %v, expected %d", len(frame.Payload), err, MaxUplinkPayloadBytes)
	}
}

func TestDialRejectsAnotherCluster(t *testing.T) {
	address, _ := startServer(t)
	identity := newIdentity("gateway", event.ClusterID{2})
	_, err := Dialer{Identity: identity}.Dial(t.Context(), address, ChannelClient)
	requireError(t, err, ErrClusterMismatch)
	requireError(t, identity.AdoptClusterID(event.ClusterID{1}), ErrClusterMismatch)
}

func TestServerAnswersAnInvalidHandshakeOnlyWithItsOwn(t *testing.T) {
	address, _ := startServer(t)
	otherVersion := helloMessage{versions: futureVersions, Hello: Hello{Channel: ChannelClient}}.encode()
	for name, hello := range map[string][]byte{
		"other cluster":   helloMessage{versions: wire.SupportedVersions, Hello: Hello{Channel: ChannelClient, ClusterID: event.ClusterID{2}}}.encode(),
		"unknown channel": helloMessage{versions: wire.SupportedVersions, Hello: Hello{Channel: 99}}.encode(),
		"oversized":       helloMessage{versions: wire.SupportedVersions, Hello: Hello{Channel: ChannelClient, Name: strings.Repeat("x", maxHelloBytes)}}.encode(),
		"other version":   otherVersion,
	} {
		socket, err := net.Dial("tcp", address)
		requireError(t, err, nil)
		requireError(t, socket.SetDeadline(time.Now().Add(handshakeTimeout/2)), nil)
		_, err = socket.Write(append(encodeFrame(helloKind, hello), encodeFrame(1, nil)...))
		requireError(t, err, nil)
		if reply, err := io.ReadAll(socket); err != nil || len(reply) != getFrameLength(reply) {
			t.Errorf("%s: reply is %q with error %v, expected one frame", name, reply, err)
		}
		socket.Close()
	}
}

func TestDialExplainsAnHTTPPort(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := Dialer{Identity: &Identity{}}.Dial(ctx, server.Listener.Addr().String(), ChannelClient)
	if err == nil || !strings.Contains(err.Error(), "HTTP port") {
		t.Errorf("Dial returned %v, expected an error that mentions an HTTP port", err)
	}
}

func TestContextBoundsTheHandshake(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := Dialer{Identity: &Identity{}}.Dial(ctx, listenLoopback(t).Addr().String(), ChannelClient)
	requireError(t, err, context.DeadlineExceeded)
}

func TestSourceIPReservesNoPortAtBind(t *testing.T) {
	address, _ := startServer(t)
	dialer := Dialer{Identity: &Identity{}, SourceIP: net.IPv4(127, 0, 0, 2)}
	conn, err := dialer.Dial(t.Context(), address, ChannelClient)
	requireError(t, err, nil)
	defer conn.Close()
	var option int
	requireError(t, conn.SyscallConn().Control(func(descriptor uintptr) {
		option, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT)
	}), nil)
	if ip := conn.socket.LocalAddr().(*net.TCPAddr).IP; err != nil || option != 1 || !ip.Equal(dialer.SourceIP) {
		t.Errorf("local IP is %v and IP_BIND_ADDRESS_NO_PORT is %d (%v), expected %v and 1", ip, option, err, dialer.SourceIP)
	}
}

func FuzzDecodeHello(f *testing.F) {
	f.Add(helloMessage{versions: wire.SupportedVersions, Hello: Hello{Channel: ChannelRaft, ClusterID: event.ClusterID{1}, Name: "voter-1"}}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		hello, err := decodeHello(Frame{Kind: helloKind, Payload: payload})
		if err != nil {
			return
		}
		if decoded, err := decodeHello(Frame{Kind: helloKind, Payload: hello.encode()}); err != nil || !reflect.DeepEqual(decoded, hello) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, hello)
		}
	})
}
