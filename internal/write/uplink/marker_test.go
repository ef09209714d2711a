package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/admission"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// fillBacklog returns the number of arrivals that made a backlog.
func fillBacklog(marker *admission.Marker) (arrivalCount int) {
	for ; !marker.HasBacklog(); arrivalCount++ {
		marker.ObserveArrival()
	}
	return arrivalCount
}

// markAllReplies reports late replies in the future, which mark all replies until then.
func markAllReplies(marker *admission.Marker) {
	fillBacklog(marker)
	for _, delay := range []time.Duration{time.Hour, 2 * time.Hour} {
		marker.ObserveArrival()
		marker.ObserveReply(clock.Now().Add(delay), delay, true)
	}
}

func TestAppendThatWaitedInAStandingQueueGetsAMarkedReply(t *testing.T) {
	server := NewServer(ServerConfig{})
	fillBacklog(&server.marker)
	for index, expected := range []transport.Kind{kindReply, kindReply, kindMarkedReply} {
		server.marker.ObserveArrival()
		delay := time.Duration(index) * 300 * time.Millisecond
		if kind := server.selectReplyKind(clock.Instant(delay), 0, true); kind != expected {
			t.Errorf("the reply's kind is %d after %s, expected %d", kind, delay, expected)
		}
	}
}

func TestAnsweredAppendLeavesTheMarkersQueue(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startGateway(t.Context())
	if length := fillBacklog(new(admission.Marker)) - fillBacklog(&cluster.voters["a"].server.marker); length != 0 {
		t.Errorf("the queue's length is %d, expected 0", length)
	}
}

func TestKindOfAReplyCarriesItsMark(t *testing.T) {
	var encoder wire.Encoder
	encodeReply(&encoder, forward.Reply{})
	for kind, expected := range map[transport.Kind]bool{kindReply: false, kindMarkedReply: true} {
		if reply, err := decodeReplyFrame(transport.Frame{Kind: kind, Payload: encoder.Buffer}); err != nil || reply.IsMarked != expected {
			t.Errorf("a reply of kind %d has IsMarked %t and error %v, expected %t", kind, reply.IsMarked, err, expected)
		}
	}
}

func TestOnlyAMarkedReplyTellsTheGatewayOfCongestion(t *testing.T) {
	t.Parallel()
	for _, isMarked := range []bool{false, true} {
		cluster := newTestCluster(t)
		if isMarked {
			markAllReplies(&cluster.voters["a"].server.marker)
		}
		startTime := clock.Now()
		client := cluster.startGateway(t.Context())
		client.applyInput(func(clock.Instant) {
			if isCongested := client.forwarder.IsLeaderCongested(startTime); isCongested != isMarked {
				t.Errorf("isCongested is %t, expected %t", isCongested, isMarked)
			}
		})
	}
}

func TestRelayPassesMarksOn(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	markAllReplies(&cluster.voters["a"].server.marker)
	gateway, _ := cluster.startRelayedGateway(t.Context(), cluster)
	var offset event.Offset
	// Each direct reply is marked too, so the last mark must come from an append that took only the relay.
	waitUntil(t, "a relayed append has prolonged the mark", func() (isProlonged bool) {
		var wasUsable bool
		var before service.RelayStatistics
		gateway.applyInput(func(clock.Instant) {
			wasUsable, before = gateway.forwarder.IsRelayUsable(), gateway.forwarder.GetRelayStatistics()
		})
		sentAt := clock.Now()
		requireOffset(t, startAppend(gateway, fmt.Sprint(offset)), offset)
		offset++
		gateway.applyInput(func(clock.Instant) {
			isProlonged = wasUsable && gateway.forwarder.GetRelayStatistics() == before && gateway.forwarder.IsLeaderMarking(sentAt.Add(2*time.Second))
		})
		return isProlonged
	})
}
