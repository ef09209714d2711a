package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

func (c kafkaCluster) useNewToken(name string, flags ...string) kafkaCluster {
	path := filepath.Join(c.t.TempDir(), "token")
	c.runCommand(append([]string{"token", "create", "--name", name, "--output", path}, flags...)...)
	token, err := os.ReadFile(path)
	requireNoError(c.t, err)
	c.token = string(token)
	return c
}

func TestKafkaAppliesATokensLimits(t *testing.T) {
	t.Parallel()
	cluster, ctx := startKafkaCluster(t, true), newWaitContext(t)
	cluster.topic = kafkaTopic
	requireNoError(t, cluster.newFranzClient().ProduceSync(ctx, &kgo.Record{Topic: "payments"}).FirstErr())

	depot := cluster.useNewToken("depot", "--scope=append", "--topics="+kafkaTopic, "--request-id-prefix=depot/").newFranzClient(kgo.MetadataMinAge(kafkaInterval))
	for _, refused := range []*kgo.Record{{Topic: "payments"}, {Topic: event.WholeLogTopic}, newIdentifiedRecord("settle/inv-9", "")} {
		requireKafkaError(t, depot.ProduceSync(ctx, refused).FirstErr(), kerr.TopicAuthorizationFailed)
	}
	requireNoError(t, depot.ProduceSync(ctx, newIdentifiedRecord("depot/1", "scan"), kgo.StringRecord("scan")).FirstErr())
	page, err := cluster.native.Read(ctx, client.ReadRequest{From: 1, Limit: 10, Consistency: client.ConsistencyLeader})
	if err != nil || len(page.Records) != 2 || page.Records[0].Writer != "depot" || page.Records[1].Writer != "depot" {
		t.Fatalf("the log has %+v, expected two events of the writer depot; error %v", page.Records, err)
	}

	billing := cluster.useNewToken("billing", "--scope=read", "--topics="+kafkaTopic+",refunds", "--cursor-prefix="+kafkaGroup)
	consumer := billing.newFranzClient(kgo.ConsumeTopics(kafkaTopic), kgo.ConsumerGroup(kafkaGroup))
	requireNoError(t, consumer.CommitRecords(ctx, pollRecords(t, consumer, 2)...))
	requireKafkaError(t, billing.newFranzClient(kgo.ConsumeTopics(kafkaTopic), kgo.ConsumerGroup("other")).PollFetches(ctx).Err(), kerr.GroupAuthorizationFailed)
	for _, topic := range []string{"payments", event.WholeLogTopic} {
		fetch := &kmsg.FetchRequest{Topics: []kmsg.FetchRequestTopic{{TopicID: cluster.fetchTopicID(topic), Partitions: make([]kmsg.FetchRequestTopicPartition, 1)}}}
		fetched, err := fetch.RequestWith(ctx, consumer.SeedBrokers()[0])
		requireNoError(t, err)
		requireKafkaError(t, kerr.ErrorForCode(fetched.Topics[0].Partitions[0].ErrorCode), kerr.TopicAuthorizationFailed)
	}
	_, err = (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("refunds")}}, AllowAutoTopicCreation: true}).RequestWith(ctx, consumer)
	requireNoError(t, err)
	if listed, err := new(kmsg.MetadataRequest).RequestWith(ctx, consumer); err != nil || len(listed.Topics) != 1 {
		t.Errorf("the reader sees %+v, expected only the permitted topic that a producer has created; error %v", listed, err)
	}

	// A group consumer would repeat its JoinGroup, and could take the group's name between the last two deletions.
	analytics := cluster.useNewToken("analytics", "--scope=read").newFranzClient()
	joinGroup := func() error {
		protocols := []kmsg.JoinGroupRequestProtocol{{Name: "cooperative-sticky"}}
		request := &kmsg.JoinGroupRequest{Group: kafkaGroup, SessionTimeoutMillis: 60_000, ProtocolType: "consumer", Protocols: protocols}
		joined, err := request.RequestWith(ctx, analytics)
		requireNoError(t, err)
		return kerr.ErrorForCode(joined.ErrorCode)
	}
	requireKafkaError(t, joinGroup(), kerr.GroupAuthorizationFailed)
	memberID, _ := consumer.GroupMetadata()
	left, err := (&kmsg.LeaveGroupRequest{Group: kafkaGroup, Members: []kmsg.LeaveGroupRequestMember{{MemberID: memberID}}}).RequestWith(ctx, analytics)
	requireNoError(t, err)
	requireKafkaError(t, kerr.ErrorForCode(left.ErrorCode), kerr.GroupAuthorizationFailed)
	consumer.LeaveGroup()
	for i, expected := range []int16{kerr.GroupAuthorizationFailed.Code, 0, kerr.GroupIDNotFound.Code} {
		deleted, err := (&kmsg.DeleteGroupsRequest{Groups: []string{kafkaGroup}}).RequestWith(ctx, []*kgo.Client{analytics, consumer, consumer}[i])
		if err != nil || deleted.Groups[0].ErrorCode != expected {
			t.Fatalf("deletion %d of the group gave %+v, expected the code %d; error %v", i, deleted, expected, err)
		}
	}
	requireNoError(t, joinGroup())
}
