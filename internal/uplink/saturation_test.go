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
	window := congestionWindow{unansweredCount: minFairWindowCopies, fairShare: fairWindow{overloadedUntil: clock.Never}}
	if window.isFull(now) {
		t.Error("the window is full before any saturated reply")
	}
	window.leaderSaturatedUntil = now.Add(overloadDuration)
	if !window.isFull(now) {
		t.Error("the window is not full after a saturated reply")
	}
	if window.isFull(window.leaderSaturatedUntil) {
		t.Errorf("the window is still full %s after a saturated reply", overloadDuration)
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
				sendReplyAs(conn, kind, forward.CopyID{}, forward.Outcome{Problem: convertError(problem.NotFound, problem.NotFound)})
			}
			client.applyInput(func(clock.Instant) {
				if link := client.links["a"]; link != nil {
					window = link.window
				}
			})
			return window.lastReply != 0
		})
		if isSaturated := window.leaderSaturatedUntil > window.lastReply; isSaturated != expected {
			t.Errorf("after a reply of kind %d, isSaturated is %t, expected %t", kind, isSaturated, expected)
		}
	}
}

func TestAppendThatWaitedInTheLeaderGetsASaturatedReply(t *testing.T) {
	if kind := selectReplyKind(clock.Now().Add(-time.Second)); kind != kindSaturatedReply {
		t.Errorf("the reply kind is %d, expected kindSaturatedReply", kind)
	}
}
