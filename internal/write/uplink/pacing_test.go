package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/write/forward"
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
