package e2e

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// connectMovingClient returns a client that can get past a paused member only by a move.
func (c testCluster) connectMovingClient(names ...string) *client.Client {
	config := client.Config{SilenceTimeout: time.Hour, DisableDiscovery: true}
	for _, name := range names {
		config.Servers = append(config.Servers, c.GetMember(name).Address)
	}
	return connectClient(c.t, config)
}

func (c testCluster) pauseMember(name string) {
	requireNoError(c.t, c.Pause(name))
	requireNoError(c.t, c.WaitUntilPaused(newWaitContext(c.t), name))
}

func TestHedgedAppendsKeepTheirOrderAndTheirDuplicateFlag(t *testing.T) {
	t.Parallel()
	const appendsPerPause = 2000
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 3, GatewayCount: 2}))
	writer, other := cluster.connectMovingClient("gateway-1", "gateway-2"), cluster.connectMovingClient("gateway-1", "gateway-2")
	_, err := writer.Append(t.Context(), "old", client.Event{Data: []byte("old")})
	requireNoError(t, err)
	expected := []string{"old"}

	// The copies that a paused gateway holds reach the leader when it resumes, amid later appends.
	producer := writer.NewProducer(client.ProducerConfig{MaxPendingBytes: 256 << 10})
	for round, name := range []string{"gateway-1", "gateway-2", "gateway-1", "gateway-2"} {
		for i := range appendsPerPause {
			if i == appendsPerPause/4 {
				cluster.pauseMember(name)
			}
			requestID, offset := "old", client.Offset(0)
			if i%7 != 3 {
				requestID, offset = strconv.Itoa(round*appendsPerPause+i), client.Offset(len(expected))
				expected = append(expected, requestID)
			}
			requireNoError(t, producer.Append(t.Context(), requestID, func(receipt client.Receipt, err error) {
				if err != nil || receipt.Offset != offset || requestID == "old" && !receipt.Duplicate {
					t.Errorf("append %q has receipt %+v and error %v, expected offset %d", requestID, receipt, err, offset)
				}
			}, client.Event{Data: []byte(requestID)}))
		}
		requireNoError(t, cluster.Resume(name))
	}
	requireNoError(t, producer.Close(t.Context()))
	if statistics := writer.GetStatistics(); statistics.HedgeCount == 0 || statistics.MoveCount < 3 {
		t.Errorf("the statistics are %+v, expected hedges and at least 3 moves", statistics)
	}

	for requestID, isDuplicate := range map[string]bool{"old": true, "new": false} {
		_, err = other.Append(t.Context(), "old", client.Event{Data: []byte("old")})
		requireNoError(t, err)
		cluster.pauseMember("gateway-1")
		receipt, err := other.Append(t.Context(), requestID, client.Event{Data: []byte(requestID)})
		if err != nil || receipt.Duplicate != isDuplicate {
			t.Errorf("the hedged append %q has receipt %+v and error %v, expected Duplicate to be %t", requestID, receipt, err, isDuplicate)
		}
		requireNoError(t, cluster.Resume("gateway-1"))
		other = cluster.connectMovingClient("gateway-1", "gateway-2")
	}
	requireLogData(t, cluster.GetMember("gateway-1"), append(expected, "new")...)
}

func TestReadersLeaveAPausedFollower(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1, FollowerCount: 2}))
	writer, reader := cluster.connectMovingClient("voter-1"), cluster.connectMovingClient("follower-1", "follower-2")
	appendEvent := func(offset client.Offset) {
		_, err := writer.Append(t.Context(), strconv.Itoa(int(offset)), client.Event{})
		requireNoError(t, err)
	}
	ctx, cancel := context.WithCancel(newWaitContext(t))
	defer cancel()
	appendEvent(0)
	var nextOffset client.Offset
	for record, err := range reader.Tail(ctx, 0) {
		if requireNoError(t, err); record.Offset != nextOffset {
			t.Fatalf("the tail yielded offset %d, expected %d", record.Offset, nextOffset)
		}
		if nextOffset++; nextOffset == 3 {
			break
		}
		if nextOffset == 1 {
			_, err := reader.Read(ctx, client.ReadRequest{}) // This leaves an idle connection to follower-1.
			requireNoError(t, err)
			cluster.pauseMember("follower-1")
		}
		appendEvent(nextOffset)
	}
	requireNoError(t, cluster.Resume("follower-1"))
	for _, name := range []string{"", "follower-2"} {
		if name != "" {
			cluster.pauseMember(name)
			defer func() { requireNoError(t, cluster.Resume(name)) }()
		}
		if page, err := reader.Read(ctx, client.ReadRequest{}); err != nil || page.NextOffset != nextOffset {
			t.Fatalf("the page ends at %d, expected %d, error %v", page.NextOffset, nextOffset, err)
		}
	}
}
