package uplink

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/forward"
	"github.com/quorlog/quorlog/internal/overload"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/transport"
)

func TestOnlyASaturatedReplyMarksTheLeaderAsSaturated(t *testing.T) {
	t.Parallel()
	for kind, expected := range map[transport.Kind]bool{kindReply: false, kindSaturatedReply: true} {
		cluster := newTestCluster(t)
		client, leader := cluster.startClient(t.Context(), "gateway"), cluster.voters["a"]
		var window overload.Window
		waitUntil(t, "the gateway has received a reply", func() bool {
			if conn := leader.gatewayConn.Load(); conn != nil {
				queueMessage(conn, kind, encodeReply, forward.Reply{Outcome: forward.Outcome{Problem: convertError(problem.NotFound, problem.NotFound)}})
				conn.FlushAsync()
			}
			client.applyInput(func(clock.Instant) {
				if link := client.links["a"]; link != nil {
					window = link.window
				}
			})
			return window.GetLastReplyTime() != 0
		})
		if isSaturated := window.IsLeaderOverloaded(window.GetLastReplyTime()); isSaturated != expected {
			t.Errorf("after a reply of kind %d, isSaturated is %t, expected %t", kind, isSaturated, expected)
		}
	}
}

func TestAppendThatWaitedInAGrowingQueueGetsASaturatedReply(t *testing.T) {
	server := NewServer(ServerConfig{})
	for index, expected := range []transport.Kind{kindReply, kindSaturatedReply} {
		for range overload.MinQueueLength {
			server.overload.ObserveArrival()
		}
		if kind := server.selectReplyKind(clock.Instant(index+1)*clock.Instant(300*time.Millisecond), 0, nil); kind != expected {
			t.Errorf("the kind of reply %d is %d, expected %d", index, kind, expected)
		}
	}
}

func TestAnsweredAppendLeavesTheDetectorsQueue(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startGateway(t.Context())
	if length := cluster.voters["a"].server.overload.GetQueueLength(); length != 0 {
		t.Errorf("queueLength is %d, expected 0", length)
	}
}
