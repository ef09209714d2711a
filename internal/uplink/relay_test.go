package uplink

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/forward"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
)

func TestAppendsGoThroughRelayUntilItStops(t *testing.T) {
	const dataBytes = 4096
	c := newTestCluster(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	gateways := []service.Endpoint{{Name: "g1", Address: listener.Addr().String()}, {Name: "g2", Address: listener.Addr().String()}}
	gatewayName, relayName := "g1", "g2"
	if forward.SelectRelay(gatewayName, gateways).Name == "" {
		gatewayName, relayName = relayName, gatewayName
	}
	relayContext, stopRelay := context.WithCancel(t.Context())
	gateway, relay := c.startClient(t.Context(), gatewayName, gateways...), c.startClient(relayContext, relayName, gateways...)
	var relayConn atomic.Pointer[transport.Conn]
	c.goroutines.Go(func() {
		transport.Serve(relayContext, listener, relay.config.Dialer.Identity, transport.Handlers{transport.ChannelRelay: func(conn *transport.Conn) {
			relayConn.Store(conn)
			relay.ServeRelay(conn)
		}})
	})
	var offset event.Offset
	waitUntil(t, "the relay has received an append", func() bool {
		requireOffset(t, startSizedAppend(gateway, fmt.Sprint(offset), dataBytes), offset)
		offset++
		return relayConn.Load() != nil && relayConn.Load().GetStreamProgress().ReceivedBytes > dataBytes
	})
	// A rejected tag would cause a second copy, and so a duplicate. So can a slow relay, hence the retries.
	waitUntil(t, "a relayed receipt is accepted", func() bool {
		receivedBytes := relayConn.Load().GetStreamProgress().ReceivedBytes
		result := <-startSizedAppend(gateway, fmt.Sprint(offset), dataBytes)
		offset++
		return result.err == nil && !result.receipt.Duplicate && relayConn.Load().GetStreamProgress().ReceivedBytes > receivedBytes+dataBytes
	})
	c.voters["a"].pause.Lock()
	pending := startAppend(gateway, "pending")
	stopRelay()
	c.voters["a"].pause.Unlock()
	requireOffset(t, pending, offset)
}

func FuzzDecodeRelayPing(f *testing.F) { fuzzCodec(f, encodeRelayPing, decodeRelayPing, 7) }

func FuzzDecodePong(f *testing.F) {
	fuzzCodec(f, encodePong, decodePong, forward.Pong{PingTime: 7, HasRoute: true})
}
