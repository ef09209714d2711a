package kafkaapi

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func (c *testConn) fetchFrom(offset int64, maxBytes int32) kmsg.FetchResponseTopicPartition {
	partition := kmsg.FetchRequestTopicPartition{FetchOffset: offset, PartitionMaxBytes: maxBytes}
	body := &kmsg.FetchRequest{MaxBytes: maxBytes, Topics: []kmsg.FetchRequestTopic{{Topic: event.WholeLogTopic, TopicID: getTopicID(event.WholeLogTopic), Partitions: []kmsg.FetchRequestTopicPartition{partition}}}}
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
	for timestamp, expected := range map[int64]int64{earliestTimestamp: 0, latestTimestamp: 30, 0: 0, start + 1: 10, start + 9000: -1, math.MaxInt64: -1} {
		body := &kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{{Topic: event.WholeLogTopic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: timestamp}}}}}
		if result := conn.roundTrip(body).(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0]; result.Offset != expected || result.ErrorCode != 0 {
			t.Errorf("timestamp %d got %+v, expected offset %d", timestamp, result, expected)
		}
	}
}

type laggingReader struct{ service.Reader }

func (laggingReader) Read(context.Context, service.ReadRequest) (service.Page, error) {
	return service.Page{}, problem.Lagging
}

func TestGatewayServesAConsumerThatItsLaggingFollowerSendsBack(t *testing.T) {
	config := newConfig(servicetest.FillLog(t, 1, 10, 1))
	config.Backend.Inspector = servicetest.Member{Status: service.Status{HasQuorum: true}, Members: append(listMembers(service.RoleGateway, 2), listMembers(service.RoleFollower, 1)...)}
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

func TestGatewayDoesNotRedirectKafkaJSToAFollower(t *testing.T) {
	config := newConfig(servicetest.FillLog(t, 1, 10, 1))
	config.Backend.Inspector = servicetest.Member{Status: service.Status{HasQuorum: true}, Members: append(listMembers(service.RoleGateway, 2), listMembers(service.RoleFollower, 1)...)}
	for softwareName, expected := range map[string]int32{"": -1, "sarama": FollowerNodeID} {
		conn := dialNewServer(t, config)
		if conn.version = 11; softwareName != "" {
			conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: softwareName})
		}
		if result := conn.fetchFrom(5, 1000); result.ErrorCode != 0 || result.PreferredReadReplica != expected || (len(result.RecordBatches) > 0) != (expected < 0) {
			t.Errorf("the software %q got %+v, expected the preferred replica %d", softwareName, result, expected)
		}
	}
}

// starvedSearchReader makes the first step of a search for end offsets wait for memory that is never granted.
type starvedSearchReader struct {
	service.Reader
	memory       *budget.Budget
	searchErrors chan error
}

func (r *starvedSearchReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if request.Limit != firstEndSearchEvents {
		return r.Reader.Read(ctx, request)
	}
	waiter := r.memory.NewReservation(nil)
	defer waiter.Release()
	waiter.Enqueue(budget.ClassRead, r.memory.Limit)
	<-ctx.Done()
	r.searchErrors <- ctx.Err()
	return service.Page{}, ctx.Err()
}

func TestFetchEndsItsSearchWhenAReaderWaitsForMemory(t *testing.T) {
	const eventCount = 2000
	log := newUncountedLog()
	config := newConfig(log)
	commitEvents(t, log, "scans", 0, eventCount, 100)
	reader := &starvedSearchReader{Reader: log, memory: config.Backend.Resources.ClientMemory, searchErrors: make(chan error, 1)}
	config.Backend.Reader, reader.memory.EvictionAge = reader, time.Hour
	position := &testPosition{topic: "scans"}
	dialNewServer(t, config).fetchPartitions(1000, position)
	if len(position.recordOffsets) == 0 || position.highWatermark != eventCount || len(reader.searchErrors) == 0 {
		t.Fatalf("got %+v after %d searches, expected records and the high watermark %d after one", position, len(reader.searchErrors), eventCount)
	}
	if err := <-reader.searchErrors; !errors.Is(err, context.Canceled) {
		t.Errorf("the search ended with %v, expected a cancellation before maxSearchDuration", err)
	}
}
