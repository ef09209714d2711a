package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/forward"
	"github.com/quorlog/quorlog/internal/transport"
)

func TestPacedAppendsArriveInOrderAcrossLeaderChange(t *testing.T) {
	cluster := newTestCluster(t)
	client := cluster.startGateway(t.Context())
	// A leader on the same host announces that it is busy only if it has few threads.
	busy := forward.Announcement{Leadership: client.GetLeadership(), IsBusy: true}
	var offset event.Offset
	for _, leader := range []string{"a", "b", "c"} {
		cluster.electLeader(leader)
		waitUntil(t, "the client knows the leader", func() bool { return client.GetLeadership().Leader == leader })
		busy.Leadership = client.GetLeadership()
		cluster.voters[leader].pause.Lock()
		var results []<-chan appendResult
		for i := range 20 {
			results = append(results, startAppend(client, fmt.Sprint(leader, i)))
		}
		client.applyInput(func(now clock.Instant) { _ = client.deliverAnnouncement(now, leader, announcement{Announcement: busy}) })
		time.Sleep(20 * time.Millisecond) // This latency sets the next round's flush interval.
		cluster.voters[leader].pause.Unlock()
		for _, result := range results {
			offset++
			requireOffset(t, result, offset)
		}
	}
}

func TestOnlySmallWritesWaitForTheLongerInterval(t *testing.T) {
	const interval, smallWriteInterval = 2 * time.Millisecond, 8 * time.Millisecond
	var pacer flushPacer
	var work deferredWork
	var now clock.Instant
	conn := new(transport.Conn)
	for _, step := range []struct {
		requestCount  int
		expectedDelay time.Duration
	}{{1, 0}, {maxSmallWriteRequestCount, smallWriteInterval}, {maxSmallWriteRequestCount + 1, interval}, {1, smallWriteInterval}} {
		for range step.requestCount {
			pacer.addRequest(conn, &work)
		}
		if delay := pacer.getDeadline().Sub(now); delay != step.expectedDelay {
			t.Fatalf("%+v: the write is due after %v", step, delay)
		}
		now, work = pacer.getDeadline(), deferredWork{}
		if pacer.flushIfDue(now-1, interval, smallWriteInterval, &work); len(work.flushes) != 0 {
			t.Fatalf("%+v: the write preceded its deadline", step)
		}
		if pacer.flushIfDue(now, interval, smallWriteInterval, &work); len(work.flushes) != 1 {
			t.Fatalf("%+v: no write at the deadline", step)
		}
	}
}
