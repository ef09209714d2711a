package e2e

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/client"
	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
)

func newIdentifiedRecord(requestID, value string) *kgo.Record {
	return &kgo.Record{Value: []byte(value), Headers: []kgo.RecordHeader{{Key: kafkarecord.RequestIDHeader, Value: []byte(requestID)}}}
}

// Each producer sends all records again, with new timestamps, in other batches and to other partitions.
func TestKafkaRestartedProducersStoreEachRequestIDOnce(t *testing.T) {
	t.Parallel()
	const stepCount = 700
	cluster := startKafkaCluster(t, false)
	cluster.topic = kafkaTopic
	for round := 1; round <= 3; round++ {
		var records []*kgo.Record
		for number := range round * stepCount {
			records = append(records, newIdentifiedRecord(fmt.Sprint("scan/", number), strconv.Itoa(number)))
		}
		producer := cluster.newFranzClient(kgo.ProducerBatchMaxBytes(int32(round)<<12), kgo.RecordPartitioner(kgo.StickyPartitioner()))
		requireNoError(t, producer.ProduceSync(newWaitContext(t), records...).FirstErr())
		stored := readLog(t, cluster.GetMember("voter-1"))
		if len(stored) != len(records) {
			t.Fatalf("the log has %d events, expected %d", len(stored), len(records))
		}
		for _, record := range records {
			if record.Offset >= 0 && stored[record.Offset].RequestID != string(record.Headers[0].Value) {
				t.Fatalf("record %s was acknowledged at offset %d, which has %+v", record.Value, record.Offset, stored[record.Offset])
			}
		}
		requireKafkaError(t, producer.ProduceSync(newWaitContext(t), newIdentifiedRecord("scan/0", "other")).FirstErr(), kerr.InvalidRecord)
		requireNoError(t, producer.ProduceSync(newWaitContext(t), newIdentifiedRecord("scan/0", "0")).FirstErr())
	}
}

func TestKafkaAndNativeEventsOfAKeyShareAPartition(t *testing.T) {
	t.Parallel()
	const keyCount = 30
	cluster := startKafkaCluster(t, false)
	cluster.topic = kafkaTopic
	producer := cluster.newFranzClient(kgo.ProducerLinger(0))
	for number := range keyCount {
		key := fmt.Sprint("parcel-", number)
		_, err := cluster.native.Append(t.Context(), key, client.Event{Topic: kafkaTopic, Key: []byte(key)}, client.Event{Key: []byte(key)})
		requireNoError(t, errors.Join(err, producer.ProduceSync(newWaitContext(t), kgo.KeyStringRecord(key, "")).FirstErr()))
	}
	partitionsByKey := map[string]int32{}
	for _, record := range pollRecords(t, cluster.newFranzClient(kgo.ConsumeTopics(kafkaTopic)), 2*keyCount) {
		if other, isSecond := partitionsByKey[string(record.Key)]; isSecond && other != record.Partition || isSecond != (record.Offset%3 == 2) {
			t.Errorf("offset %d is in partition %d, and its key's first record in %d", record.Offset, record.Partition, other)
		}
		partitionsByKey[string(record.Key)] = record.Partition
	}
	var metrics string
	for _, name := range []string{"gateway-1", "gateway-2"} {
		response, err := httpClient.Get(cluster.GetMember(name).HTTPURL + "/metrics")
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		metrics += string(body)
	}
	if expected := fmt.Sprintf("quorlog_kafka_produced_records_total{topic=%q}", kafkaTopic); !strings.Contains(metrics, expected) {
		t.Errorf("no gateway has the metric %s", expected)
	}
}

func TestKafkaAdminRequests(t *testing.T) {
	t.Parallel()
	cluster := startKafkaCluster(t, false)
	admin, err := sarama.NewClusterAdmin([]string{cluster.seed}, saramaLibrary{isPinned: true}.newConfig(cluster))
	requireNoError(t, err)
	defer admin.Close()
	createTopic := func(replicationFactor int16, name, value string) error {
		detail := &sarama.TopicDetail{NumPartitions: 4, ReplicationFactor: replicationFactor, ConfigEntries: map[string]*string{name: &value}}
		return admin.CreateTopic(kafkaTopic, detail, false)
	}
	replicationError, retentionError := createTopic(3, "retention.ms", "-1"), createTopic(1, "retention.ms", "1000")
	requireNoError(t, createTopic(1, "cleanup.policy", "delete"))
	topics, err := admin.ListTopics()
	if err != nil || len(topics) != 2 || topics[kafkaTopic].NumPartitions != 4 {
		t.Errorf("the topics are %+v; error %v", topics, err)
	}
	described, err := (&kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{
		{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: kafkaTopic, ConfigNames: []string{"cleanup.policy", "retention.ms"}},
	}}).RequestWith(newWaitContext(t), cluster.newFranzClient())
	requireNoError(t, err)
	if configs := described.Resources[0].Configs; len(configs) != 2 || *configs[0].Value != "delete" || *configs[1].Value != "-1" {
		t.Errorf("the configs are %+v, expected the stored policy and an unlimited retention", configs)
	}
	if brokers, _, err := admin.DescribeCluster(); len(brokers) == 0 {
		t.Errorf("the cluster has no broker; error %v", err)
	}
	for expected, err := range map[sarama.KError]error{
		sarama.ErrTopicDeletionDisabled:    admin.DeleteTopic(kafkaTopic),
		sarama.ErrInvalidPartitions:        admin.CreatePartitions(kafkaTopic, 4, nil, false),
		sarama.ErrInvalidReplicationFactor: replicationError,
		sarama.ErrInvalidConfig:            retentionError,
		sarama.ErrPolicyViolation:          admin.IncrementalAlterConfig(sarama.TopicResource, kafkaTopic, nil, false),
	} {
		if !errors.Is(err, expected) {
			t.Errorf("the error is %v, expected %v", err, expected)
		}
	}
}
