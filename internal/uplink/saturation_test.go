package uplink

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/forward"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/transport"
)

func TestFairWindowAppliesOnlyWhileTheLeaderIsSaturated(t *testing.T) {
	now := clock.Now()
	window := congestionWindow{unansweredCount: minFairWindowCopies}
	if window.getMinAttemptNumber(now) > 1 {
		t.Error("the window is full before any saturated reply")
	}
	window.fairShare.observeOverload(now)
	if window.getMinAttemptNumber(now) <= 1 {
		t.Error("the window is not full after a saturated reply")
	}
	if window.getMinAttemptNumber(now.Add(overloadTimeout)) > 1 {
		t.Errorf("the window is still full %s after a saturated reply", overloadTimeout)
	}
}

func TestOnlyASaturatedReplyMarksTheLeaderAsSaturated(t *testing.T) {
	t.Parallel()
	for kind, expected := range map[transport.Kind]bool{kindReply: false, kindSaturatedReply: true} {
		cluster := newTestCluster(t)
		client, leader := cluster.startClient(t.Context(), "gateway"), cluster.voters["a"]
		var window congestionWindow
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
			return window.lastReply != 0
		})
		if isSaturated := window.fairShare.overloadedUntil > window.lastReply; isSaturated != expected {
			t.Errorf("after a reply of kind %d, isSaturated is %t, expected %t", kind, isSaturated, expected)
		}
	}
}

func TestAppendThatWaitedInAGrowingQueueGetsASaturatedReply(t *testing.T) {
	server := NewServer(ServerConfig{})
	for index, expected := range []transport.Kind{kindReply, kindSaturatedReply} {
		for range minOverloadLength {
			server.overload.observeArrival()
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
	if length := cluster.voters["a"].server.overload.queueLength.Load(); length != 0 {
		t.Errorf("queueLength is %d, expected 0", length)
	}
}

func TestQueueThatKeepsExpiringIsAnOverload(t *testing.T) {
	const timeout = 2 * time.Second
	var detector overloadDetector
	detector.queueLength.Store(minQueueGrowth)
	for elapsed := time.Duration(0); elapsed <= timeout; elapsed += 100 * time.Millisecond {
		detector.observeArrival()
		if actual, expected := detector.observeReply(clock.Instant(elapsed), timeout, problem.Overloaded), elapsed == timeout; actual != expected {
			t.Errorf("isOverloaded is %t after %s, expected %t", actual, elapsed, expected)
		}
	}
}
