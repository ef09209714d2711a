package kafkaapi

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestRunningConsumerDetectsARestoreThatLowersTheLeaderEpoch(t *testing.T) {
	first, second := event.NewClusterID([16]byte{9}, event.LogPosition{Index: 1}), event.ClusterID{1, 15: 4 + 1}
	if getLeaderEpoch(second) >= getLeaderEpoch(first) {
		t.Fatalf("the second epoch is %d, expected below %d", getLeaderEpoch(second), getLeaderEpoch(first))
	}
	var clusterID atomic.Pointer[event.ClusterID]
	clusterID.Store(&first)
	config, listener, members := newConfig(servicetest.FillLog(t, 1, 10, 1)), openListener(t), listMembers(service.RoleGateway, 1)
	members[0].KafkaAddress = listener.Addr().String()
	config.Backend.Inspector = servicetest.Member{Members: members}
	config.Backend.HistoryGuard = service.HistoryGuard{GetClusterID: func() event.ClusterID { return *clusterID.Load() }, AllowsUnpinnedReads: true}
	startServer(t, listener, config)
	consumer, err := kgo.NewClient(kgo.SeedBrokers(members[0].KafkaAddress), kgo.ConsumeTopics(event.WholeLogTopic), kgo.MetadataMinAge(10*time.Millisecond), kgo.FetchMaxWait(50*time.Millisecond))
	requireNoError(t, err)
	defer consumer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	requireNoError(t, consumer.PollFetches(ctx).Err())
	clusterID.Store(&second)
	err = consumer.PollFetches(ctx).Err()
	if loss, isLoss := errors.AsType[*kgo.ErrDataLoss](err); !isLoss || loss.ResetTo != 4 {
		t.Errorf("the consumer got the error %v, expected the loss of the events from offset 4", err)
	}
}

func TestRestoredClusterFencesEpochZeroOnlyForClientsThatTrackEpochs(t *testing.T) {
	const topicNameFetchVersion = 11
	clusterID := event.ClusterID{1, 15: 4 + 1}
	config := newConfig(servicetest.FillLog(t, 1, 10, 1))
	config.Backend.HistoryGuard = service.HistoryGuard{GetClusterID: func() event.ClusterID { return clusterID }}
	for _, test := range []struct {
		softwareName, clientID string
		offset                 int64
		expected               *kerr.Error
	}{
		{"librdkafka", "billing", 3, nil},
		{"confluent-kafka-python", "billing", 5, kerr.PolicyViolation},
		{"confluent-kafka-python", "billing-" + clusterID.String(), 5, nil},
		{franzSoftwareName, "billing", 3, kerr.FencedLeaderEpoch},
		{kafkaPythonSoftwareName, "billing", 3, kerr.FencedLeaderEpoch},
		{"", "billing", 3, kerr.FencedLeaderEpoch},
	} {
		conn := dialNewServer(t, config)
		conn.clientID, conn.version = test.clientID, topicNameFetchVersion
		conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: test.softwareName})
		response := conn.roundTrip(&kmsg.FetchRequest{MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{{
			Topic: event.WholeLogTopic, Partitions: []kmsg.FetchRequestTopicPartition{{CurrentLeaderEpoch: 0, FetchOffset: test.offset, PartitionMaxBytes: 1 << 20}},
		}}}).(*kmsg.FetchResponse)
		if actual := kerr.TypedErrorForCode(response.Topics[0].Partitions[0].ErrorCode); actual != test.expected {
			t.Errorf("%q with the client ID %q got the error %v at offset %d, expected %v", test.softwareName, test.clientID, actual, test.offset, test.expected)
		}
	}
}

func TestRestoredClusterNeedsItsIDForAnExpectedVersion(t *testing.T) {
	clusterID, log := event.NewClusterID([16]byte{9}, event.LogPosition{Index: 1}), servicetest.NewLog()
	config := newConfig(log)
	config.Backend.HistoryGuard = service.HistoryGuard{GetClusterID: func() event.ClusterID { return clusterID }}
	var producerID int64
	sendRecord := func(clientID, expectedVersion, record string) *testConn {
		conn := dialNewServer(t, config)
		conn.clientID, producerID = clientID, producerID+1
		conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: franzSoftwareName, ClientSoftwareVersion: "1"})
		conn.sendBatch(testBatch{topic: "payments", producerID: producerID, headers: []kmsg.Header{{Key: kafkarecord.ExpectedVersionHeader, Value: []byte(expectedVersion)}}}, record)
		return conn
	}
	sendRecord("worker", "0", "payment=a").expectOffset(0)
	sendRecord("worker", "1", "stale=b").expectProduceError(kerr.InvalidRecord)
	sendRecord("worker-"+clusterID.String(), "1", "refund=c").expectOffset(1)
	sendRecord("worker", "1", "refund=c").expectOffset(1)
	requireValues(t, log, "a", "c")
}
