package uplink

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// startRelayedGateway starts a gateway of c, and its relay in relayCluster. relayConn holds the relay's end of their connection.
func (c *testCluster) startRelayedGateway(relayContext context.Context, relayCluster *testCluster) (gateway *Client, relayConn *atomic.Pointer[transport.Conn]) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	gateways := []service.Endpoint{{Name: "g1", Address: listener.Addr().String()}, {Name: "g2", Address: listener.Addr().String()}}
	gatewayName, relayName := "g1", "g2"
	if forward.SelectRelay(gatewayName, gateways, nil).Name == "" {
		gatewayName, relayName = relayName, gatewayName
	}
	relay := relayCluster.startClient(relayContext, relayName, gateways...)
	waitUntil(c.t, "the relay has a leader", func() bool { return relay.GetLeadership().HasQuorum })
	relayConn = new(atomic.Pointer[transport.Conn])
	c.goroutines.Go(func() {
		transport.Serve(relayContext, listener, relay.config.Dialer.Identity, transport.Handlers{transport.ChannelRelay: func(conn *transport.Conn) {
			relayConn.Store(conn)
			relay.ServeRelay(conn)
		}})
	})
	return c.startClient(c.t.Context(), gatewayName, gateways...), relayConn
}

// The copy has the same cluster ID, term and leader's name.
func TestRelayInACopyOfTheClusterGetsNoAppend(t *testing.T) {
	t.Parallel()
	c, duplicate := newTestCluster(t), newTestCluster(t)
	gateway, relayConn := c.startRelayedGateway(t.Context(), duplicate)
	var offset event.Offset
	waitUntil(t, "the gateway has closed the connection to the relay", func() bool {
		requireOffset(t, startAppend(gateway, fmt.Sprint(offset)), offset)
		offset++
		return relayConn.Load() != nil && relayConn.Load().Context().Err() != nil
	})
	if copyCount := duplicate.voters["a"].copyCount.Load(); copyCount > 0 {
		t.Errorf("the copy's leader received %d appends, expected none", copyCount)
	}
}

func TestAppendsGoThroughRelayUntilItStops(t *testing.T) {
	const dataBytes = 4096
	c := newTestCluster(t)
	relayContext, stopRelay := context.WithCancel(t.Context())
	gateway, relayConn := c.startRelayedGateway(relayContext, c)
	var offset event.Offset
	waitUntil(t, "the relay has received an append", func() bool {
		requireOffset(t, startSizedAppend(gateway, fmt.Sprint(offset), dataBytes), offset)
		offset++
		return relayConn.Load() != nil && relayConn.Load().GetStreamProgress().ReceivedBytes > dataBytes
	})
	// A rejected tag would cause a second copy, and so a duplicate. So can a slow relay, hence the retries.
	waitUntil(t, "a relayed receipt is accepted", func() bool {
		receivedBytes := relayConn.Load().GetStreamProgress().ReceivedBytes
		request, isStored := makeAppend(fmt.Sprint(offset), dataBytes), make(chan bool, 1)
		request.Writer = "depot"
		gateway.Append(request, time.Now().Add(time.Minute), func(receipt event.Receipt, err error) { isStored <- err == nil && !receipt.Duplicate })
		offset++
		return <-isStored && relayConn.Load().GetStreamProgress().ReceivedBytes > receivedBytes+dataBytes
	})
	if writer := c.voters["a"].lastWriter.Load(); writer != "depot" {
		t.Errorf("the relayed append has the writer %q, expected depot", writer)
	}
	c.voters["a"].pause.Lock()
	pending := startAppend(gateway, "pending")
	stopRelay()
	c.voters["a"].pause.Unlock()
	requireOffset(t, pending, offset)
}

func FuzzDecodeRelayPing(f *testing.F) { fuzzCodec(f, encodeInstant, decodeInstant, 7) }

func FuzzDecodePong(f *testing.F) {
	fuzzCodec(f, encodePong, decodePong, relayPong{forward.Pong{PingTime: 7, HasRoute: true}, 9})
}
