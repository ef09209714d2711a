package kafkaapi

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// createTopic takes each config as NAME=VALUE.
func (c *testConn) createTopic(requested kmsg.CreateTopicsRequestTopic, configs ...string) int16 {
	for _, config := range configs {
		name, value, _ := strings.Cut(config, "=")
		requested.Configs = append(requested.Configs, kmsg.CreateTopicsRequestTopicConfig{Name: name, Value: &value})
	}
	return c.roundTrip(&kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{requested}}).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode
}

func TestTopicConfigIsReportedByEveryMemberOrRefused(t *testing.T) {
	for _, test := range []struct {
		topic, configs string
		expected       *kerr.Error
	}{
		{"connect-offsets", "cleanup.policy=compact min.insync.replicas=2", nil},
		{"app-repartition", "cleanup.policy=delete segment.bytes=52428800 retention.ms=-1 message.timestamp.type=CreateTime", nil},
		{"app-changelog", "cleanup.policy=compact,delete retention.ms=86460000", nil},
		{"schema-history", "retention.ms=9223372036854775807 retention.bytes=-1", nil},
		{"a", "retention.ms=86460000", kerr.InvalidConfig},
		{"a", "retention.bytes=1000", kerr.InvalidConfig},
		{"a", "min.insync.replicas=3", kerr.InvalidConfig},
		{"a", "message.timestamp.type=LogAppendTime", kerr.InvalidConfig},
		{"a", "max.compaction.lag.ms=1000", kerr.InvalidConfig},
		{"a", "segment.ms=1\nretention.ms=1", kerr.InvalidConfig},
		{"a", "no.such.config=1", kerr.InvalidConfig},
	} {
		config, configs := newConfig(servicetest.NewLog()), strings.Split(test.configs, " ")
		requireCode(t, dialNewServer(t, config).createTopic(kmsg.CreateTopicsRequestTopic{Topic: test.topic, NumPartitions: 1}, configs...), test.expected)
		body := &kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: test.topic}}}
		result, isReported := dialNewServer(t, config).roundTrip(body).(*kmsg.DescribeConfigsResponse).Resources[0], map[string]bool{}
		for _, described := range result.Configs {
			isReported[described.Name+"="+*described.Value] = true
		}
		for _, requested := range configs {
			if isReported[requested] != (test.expected == nil) || (result.ErrorCode == 0) != (test.expected == nil) {
				t.Errorf("after %+v the topic has the error code %d and the configs %v", test, result.ErrorCode, isReported)
			}
		}
	}
}

func TestDefaultConfigsAreAccepted(t *testing.T) {
	for _, rule := range topicConfigRules {
		if remedy := rule.checkValue(rule.defaultValue, configTarget{voterCount: 1}); remedy != "" {
			t.Errorf("the default of %s is refused: %s", rule.name, remedy)
		}
	}
}

func TestMaxMessageBytesRefusesALargerBatch(t *testing.T) {
	conn := dialNewServer(t, newConfig(servicetest.NewLog()))
	requireCode(t, conn.createTopic(kmsg.CreateTopicsRequestTopic{Topic: "small", NumPartitions: 2}, "max.message.bytes=100"), nil)
	conn.sendBatch(testBatch{topic: "small"}, strings.Repeat("a", 100)).expectProduceError(kerr.MessageTooLarge)
	conn.sendBatch(testBatch{topic: "small", partition: 1}, "a").expectOffset(0)
}

func TestCreateTopicsRefusesReplicasThatDoNotExist(t *testing.T) {
	conn := dialNewServer(t, newConfig(servicetest.NewLog()))
	assignment := []kmsg.CreateTopicsRequestTopicReplicaAssignment{{Replicas: []int32{1}}}
	requireCode(t, conn.createTopic(kmsg.CreateTopicsRequestTopic{Topic: "a", NumPartitions: -1, ReplicaAssignment: assignment}), kerr.InvalidReplicaAssignment)
	requireCode(t, conn.createTopic(kmsg.CreateTopicsRequestTopic{Topic: "a", NumPartitions: 1, ReplicationFactor: 4}), kerr.InvalidReplicationFactor)
	requireCode(t, conn.createTopic(kmsg.CreateTopicsRequestTopic{Topic: "a", NumPartitions: 1, ReplicationFactor: 3}), nil)
}

func TestCreatePartitionsSaysAlreadyDoneOnlyIfItIs(t *testing.T) {
	body := &kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "scans", Count: 3}, {Topic: "payments", Count: 4}, {Topic: "a", Count: 1}}}
	results := dialNewServer(t, newConfig(servicetest.NewLog())).roundTrip(body).(*kmsg.CreatePartitionsResponse).Topics
	for i, expected := range []*kerr.Error{kerr.InvalidPartitions, kerr.PolicyViolation, kerr.UnknownTopicOrPartition} {
		requireCode(t, results[i].ErrorCode, expected)
	}
}

func TestInternalAndReservedTopics(t *testing.T) {
	conn := dialNewServer(t, newConfig(servicetest.NewLog()))
	for name, expected := range map[string]bool{event.WholeLogTopic: true, "scans": false} {
		if found := conn.describeTopic(kmsg.MetadataRequestTopic{Topic: &name}, false); found.IsInternal != expected {
			t.Errorf("%s has IsInternal=%t, expected %t", name, found.IsInternal, expected)
		}
	}
	for _, name := range []string{"__consumer_offsets", "__transaction_state"} {
		requireCode(t, conn.createTopic(kmsg.CreateTopicsRequestTopic{Topic: name, NumPartitions: 1}), kerr.InvalidTopicException)
		requireCode(t, conn.describeTopic(kmsg.MetadataRequestTopic{Topic: &name}, true).ErrorCode, kerr.UnknownTopicOrPartition)
	}
}
