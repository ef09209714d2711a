package kafkaapi

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/servicetest"
)

func (c *testConn) fetchFrom(offset int64, maxBytes int32) kmsg.FetchResponseTopicPartition {
	partition := kmsg.FetchRequestTopicPartition{FetchOffset: offset, PartitionMaxBytes: maxBytes}
	body := &kmsg.FetchRequest{MaxBytes: maxBytes, Topics: []kmsg.FetchRequestTopic{{Topic: Topic, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}}
	return c.roundTrip(body).(*kmsg.FetchResponse).Topics[0].Partitions[0]
}

func TestReplayHonorsSeeksAndSizeLimits(t *testing.T) {
	const eventCount = 6000
	conn := dialNewServer(t, newConfig(servicetest.FillLog(t, eventCount/100, 100, 1000)))
	for _, test := range []struct {
		from, end int64
		maxBytes  int32
	}{{0, 3000, 100_000}, {17, 30, 1}, {5, eventCount, 1 << 20}, {0, eventCount, 50 << 20}} {
		for next := test.from; next < test.end; {
			result := conn.fetchFrom(next, test.maxBytes)
			var batch kmsg.RecordBatch
			requireNoError(t, batch.ReadFrom(result.RecordBatches))
			if batch.FirstOffset != next || result.HighWatermark != eventCount || batch.NumRecords > 1 && len(result.RecordBatches) > int(test.maxBytes) {
				t.Fatalf("%+v: the fetch from %d got %d bytes from %d, and the end offset %d", test, next, len(result.RecordBatches), batch.FirstOffset, result.HighWatermark)
			}
			next += int64(batch.NumRecords)
		}
	}
	requireCode(t, conn.fetchFrom(eventCount, 1000).ErrorCode, nil)
	requireCode(t, conn.fetchFrom(eventCount+1, 1000).ErrorCode, kerr.OffsetOutOfRange)
}

func TestListOffsets(t *testing.T) {
	conn, start := dialNewServer(t, newConfig(servicetest.FillLog(t, 3, 10, 1))), servicetest.StartTime.UnixMilli()
	for timestamp, expected := range map[int64]int64{earliestTimestamp: 0, latestTimestamp: 30, 0: 0, start + 1: 10, start + 9000: -1} {
		body := &kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{{Topic: Topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: timestamp}}}}}
		if result := conn.roundTrip(body).(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0]; result.Offset != expected || result.ErrorCode != 0 {
			t.Errorf("timestamp %d got %+v, expected offset %d", timestamp, result, expected)
		}
	}
}

type laggingReader struct{ service.Reader }

func (laggingReader) Read(context.Context, service.ReadRequest) (service.Page, error) {
	return service.Page{}, problem.Lagging
}

func (c *testConn) fetchMetadata() (*kmsg.MetadataResponse, int32) {
	response := c.roundTrip(&kmsg.MetadataRequest{}).(*kmsg.MetadataResponse)
	return response, response.Topics[0].Partitions[0].Leader
}

func TestGatewayServesAConsumerThatItsLaggingFollowerSendsBack(t *testing.T) {
	config := newConfig(servicetest.FillLog(t, 1, 10, 1))
	config.Backend.Inspector = servicetest.Member{Members: append(listMembers(service.RoleGateway, 2), listMembers(service.RoleFollower, 1)...)}
	gateway := dialNewServer(t, config)
	config.Role, config.Backend.Reader = service.RoleFollower, laggingReader{}
	follower := dialNewServer(t, config)
	_, leader := gateway.fetchMetadata()
	for i, expected := range []int32{FollowerNodeID, leader, -1} {
		result := []*testConn{gateway, follower, gateway}[i].fetchFrom(5, 1000)
		if result.ErrorCode != 0 || result.PreferredReadReplica != expected || (len(result.RecordBatches) > 0) != (expected < 0) {
			t.Fatalf("fetch %d got %+v, expected the preferred replica %d", i, result, expected)
		}
	}
	follower.sendBatch(testBatch{}, "a").expectProduceError(kerr.NotLeaderForPartition)
}

func TestClientsSpreadOverALargeClusterAndMoveOnlyWithTheirGateway(t *testing.T) {
	config, members := newConfig(servicetest.NewLog()), append(listMembers(service.RoleGateway, 600), listMembers(service.RoleFollower, 30)...)
	config.Backend.Inspector = servicetest.Member{Members: slices.Clone(members)}
	before := dialNewServer(t, config)
	members[0].State = service.Suspect
	config.Backend.Inspector = servicetest.Member{Members: members}
	after := dialNewServer(t, config)
	clientCounts := map[string]int{}
	for index := range 3000 {
		before.clientID, after.clientID = fmt.Sprint(index), fmt.Sprint(index)
		response, leader := before.fetchMetadata()
		if _, nextLeader := after.fetchMetadata(); (nextLeader != leader) != (response.Brokers[0].Host == members[0].Name) || len(response.Brokers) > 6 {
			t.Fatalf("a client with the brokers %+v moved from %d to %d", response.Brokers, leader, nextLeader)
		}
		for _, listed := range response.Brokers {
			if listed.NodeID == leader || listed.NodeID == FollowerNodeID {
				clientCounts[listed.Host]++
			}
		}
	}
	for _, member := range members {
		if limit := map[service.Role]int{service.RoleGateway: 20, service.RoleFollower: 150}[member.Role]; clientCounts[member.Name] > limit {
			t.Errorf("%s has %d clients, expected at most %d", member.Name, clientCounts[member.Name], limit)
		}
	}
}
