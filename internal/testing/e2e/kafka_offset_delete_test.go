package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// waitForOffsetDeletion repeats an OffsetDelete of partition 0 of topics until it has the expected codes: the group's, and then one for each topic.
func waitForOffsetDeletion(t *testing.T, kafka *kgo.Client, topics []string, expected ...int16) {
	t.Helper()
	request := &kmsg.OffsetDeleteRequest{Group: kafkaGroup}
	for _, topic := range topics {
		request.Topics = append(request.Topics, kmsg.OffsetDeleteRequestTopic{Topic: topic, Partitions: make([]kmsg.OffsetDeleteRequestTopicPartition, 1)})
	}
	waitUntil(t, func() error {
		response, err := request.RequestWith(newWaitContext(t), kafka)
		if err != nil {
			return err
		}
		codes := []int16{response.ErrorCode}
		for _, topic := range response.Topics {
			codes = append(codes, topic.Partitions[0].ErrorCode)
		}
		if fmt.Sprint(codes) != fmt.Sprint(expected) {
			return fmt.Errorf("OffsetDelete of %q returned the codes %v, expected %v", topics, codes, expected)
		}
		return nil
	})
}

func TestKafkaDeletesOnlyTheOffsetsOfTopicsWithoutASubscriber(t *testing.T) {
	t.Parallel()
	cluster := startKafkaCluster(t, false)
	admin := cluster.newFranzClient()
	waitForOffsetDeletion(t, admin, []string{"scans"}, kerr.GroupIDNotFound.Code)
	for _, topic := range []string{"scans", "retired"} {
		cluster.runCommand("topics", "create", topic, "--partitions", "1")
		cluster.runCommand("cursors", "set", kafkaGroup+"@"+topic+":0", "0")
	}
	cluster.runCommand("append", "--topic", "scans", "first")
	consumer := cluster.newFranzClient(kgo.ConsumerGroup(kafkaGroup), kgo.ConsumeTopics("scans"), kgo.DisableAutoCommit())
	pollRecords(t, consumer, 1)

	waitForOffsetDeletion(t, admin, []string{"scans", "retired", "missing"}, 0, kerr.GroupSubscribedToTopic.Code, 0, kerr.UnknownTopicOrPartition.Code)
	if cursors := cluster.runCommand("cursors"); !strings.Contains(cursors, "@scans:0") || strings.Contains(cursors, "@retired:0") {
		t.Fatalf("the cursors are:\n%s", cursors)
	}
	cluster.runCommand("cursors", "set", kafkaGroup+"@retired:0", "1")
	consumer.Close()
	waitForOffsetDeletion(t, admin, []string{"scans"}, 0, 0)
	if cursors := cluster.runCommand("cursors"); strings.Contains(cursors, "@scans:0") || !strings.Contains(cursors, "@retired:0") {
		t.Fatalf("after the consumer has left, the cursors are:\n%s", cursors)
	}
}
