package kafkaapi

import (
	"math"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/state/topic"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func (c *testConn) describeTopic(requested kmsg.MetadataRequestTopic, allowsCreation bool) kmsg.MetadataResponseTopic {
	return c.roundTrip(&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{requested}, AllowAutoTopicCreation: allowsCreation}).(*kmsg.MetadataResponse).Topics[0]
}

func TestMetadataCreatesATopicOnlyIfTheClientAllowsIt(t *testing.T) {
	conn, named := dialNewServer(t, newConfig(servicetest.NewLog())), kmsg.MetadataRequestTopic{Topic: new("new")}
	requireCode(t, conn.describeTopic(named, false).ErrorCode, kerr.UnknownTopicOrPartition)
	requireCode(t, conn.describeTopic(kmsg.MetadataRequestTopic{Topic: new("a b")}, true).ErrorCode, kerr.InvalidTopicException)
	requireCode(t, conn.describeTopic(kmsg.MetadataRequestTopic{TopicID: getTopicID("new")}, true).ErrorCode, kerr.UnknownTopicID)
	found := conn.describeTopic(kmsg.MetadataRequestTopic{TopicID: conn.describeTopic(named, true).TopicID}, false)
	if *found.Topic != "new" || len(found.Partitions) != service.DefaultPartitionCount || found.Partitions[5].Partition != 5 {
		t.Errorf("the new topic's ID gives %+v", found)
	}
}

func TestMetadataWithoutAQuorumListsBrokersAndDeniesNoTopic(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	config.Backend.TopicRegistry = topic.NewRegistry(logstate.NewClient(leaderlessUplink{}), leaderlessUplink{}, servicetest.GetMaxFeatureLevel)
	conn := dialNewServer(t, config)
	requireCode(t, conn.describeTopic(kmsg.MetadataRequestTopic{Topic: new("scans")}, true).ErrorCode, kerr.LeaderNotAvailable)
	conn.sendBatch(testBatch{topic: "scans"}, "a").expectProduceError(kerr.NotLeaderForPartition)
	response := conn.roundTrip(&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new(event.WholeLogTopic)}}}).(*kmsg.MetadataResponse)
	if response.Topics[0].Partitions[0].Leader != response.Brokers[0].NodeID {
		t.Errorf("the metadata of the whole log is %+v", response)
	}
}

func TestOnlyFranzGetsALeaderEpochThatOtherClientsWouldTrust(t *testing.T) {
	for softwareName, expected := range map[string]int32{"librdkafka": -1, "apache-kafka-java": -1, franzSoftwareName: 0} {
		conn := dialNewServer(t, newConfig(servicetest.NewLog()))
		conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: softwareName})
		if response, _ := conn.fetchMetadata(); response.Topics[0].Partitions[0].LeaderEpoch != expected {
			t.Errorf("%s got %+v, expected the leader epoch %d", softwareName, response.Topics[0].Partitions[0], expected)
		}
	}
}

func TestMetadataHasAuthorizedOperationsOnRequest(t *testing.T) {
	conn := dialNewServer(t, newConfig(servicetest.NewLog()))
	response := conn.roundTrip(&kmsg.MetadataRequest{IncludeTopicAuthorizedOperations: true}).(*kmsg.MetadataResponse)
	if operations := response.Topics[0].AuthorizedOperations; operations < 0 || operations&(1<<kmsg.ACLOperationWrite) == 0 || operations&(1<<kmsg.ACLOperationDelete) != 0 {
		t.Errorf("the operations are %b, expected write and not delete", operations)
	}
	if response, _ = conn.fetchMetadata(); response.Topics[0].AuthorizedOperations != math.MinInt32 {
		t.Errorf("the operations are %b without a request for them", response.Topics[0].AuthorizedOperations)
	}
}

func TestCreateTopics(t *testing.T) {
	conn := dialNewServer(t, newConfig(servicetest.NewLog()))
	for _, test := range []struct {
		name          string
		count         int32
		validatesOnly bool
		expectedError *kerr.Error
		expectedCount int
	}{
		{"a", 5, true, nil, 0},
		{"a", 0, false, kerr.InvalidPartitions, 0},
		{"a", event.MaxPartitionCount + 1, false, kerr.InvalidPartitions, 0},
		{"a", 5, false, nil, 5},
		{"a", 5, false, kerr.TopicAlreadyExists, 5},
		{"b", -1, false, nil, service.DefaultPartitionCount},
		{"c/d", 1, false, kerr.InvalidTopicException, 0},
		{event.WholeLogTopic, 4, false, kerr.TopicAlreadyExists, 1},
	} {
		body := &kmsg.CreateTopicsRequest{ValidateOnly: test.validatesOnly, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: test.name, NumPartitions: test.count}}}
		requireCode(t, conn.roundTrip(body).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode, test.expectedError)
		if found := conn.describeTopic(kmsg.MetadataRequestTopic{Topic: &test.name}, false); len(found.Partitions) != test.expectedCount {
			t.Fatalf("%+v: the topic has %d partitions", test, len(found.Partitions))
		}
	}
}
