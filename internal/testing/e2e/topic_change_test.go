package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func (c kafkaCluster) newSaramaAdmin() sarama.ClusterAdmin {
	admin, err := sarama.NewClusterAdmin([]string{c.seed}, saramaLibrary{isPinned: true}.newConfig(c))
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = admin.Close() })
	return admin
}

func requireErrorIs(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("the error is %v, expected %v", actual, expected)
	}
}

// appendValues stores an event with its own key for each of values, and returns the offset after them.
func (c kafkaCluster) appendValues(topic string, values ...string) (endOffset client.Offset) {
	c.t.Helper()
	for _, value := range values {
		receipt, err := c.native.Append(c.t.Context(), topic+value, client.Event{Topic: topic, Key: []byte(value), Data: []byte(value)})
		requireNoError(c.t, err)
		endOffset = receipt.Offset + 1
	}
	return endOffset
}

// requireTopicValues reads kafkaTopic in every way on every member.
func (c kafkaCluster) requireTopicValues(expected ...string) {
	c.t.Helper()
	for _, member := range c.ListMembers() {
		reader, filter := connectClient(c.t, client.Config{Servers: []string{member.Address}, Credentials: c.credentials}), client.Filter{Topic: kafkaTopic}
		for _, request := range []client.ReadRequest{{}, {Since: time.Unix(1, 0)}} {
			request.Filter, request.Consistency = filter, client.ConsistencyLeader
			page, err := reader.Read(c.t.Context(), request)
			var actual []string
			for _, record := range page.Records {
				actual = append(actual, string(record.Data))
			}
			if err != nil || !slices.Equal(actual, expected) {
				c.t.Fatalf("%+v on %s returned %q and %v, expected %q", request, member.Name, actual, err, expected)
			}
		}
	}
}

func TestDeletedTopicLosesItsCommitsAndIsNotCreatedAgain(t *testing.T) {
	t.Parallel()
	cluster := startKafkaCluster(t, true)
	cluster.topic = kafkaTopic
	admin, cursorName := cluster.newSaramaAdmin(), kafkaGroup+"@"+kafkaTopic+":0"
	requireNoError(t, admin.CreateTopic(kafkaTopic, &sarama.TopicDetail{NumPartitions: 1, ReplicationFactor: -1}, false))
	cluster.runCommand("topics", "create", versionedTopic, "--versioned")
	requireNoError(t, cluster.newFranzClient().ProduceSync(newWaitContext(t), newIdentifiedRecord("import/1", "imported")).FirstErr())
	_, err := cluster.native.SaveCursor(t.Context(), cursorName, cluster.appendValues(kafkaTopic, "old")-1)
	requireNoError(t, err)
	cluster.requireTopicValues("imported", "old")

	producerAdmin := cluster.useNewToken("producer", "--scope", "append,read").newSaramaAdmin()
	requireErrorIs(t, producerAdmin.DeleteTopic(kafkaTopic), sarama.ErrTopicAuthorizationFailed)
	requireErrorIs(t, producerAdmin.CreatePartitions(kafkaTopic, 2, nil, false), sarama.ErrTopicAuthorizationFailed)
	cluster.expectCommand(cluster.createToken("append"), "topics delete "+kafkaTopic, 1, "forbidden")
	for name, reason := range map[string]string{versionedTopic: "is versioned, and cannot be deleted", "events": "is the whole log"} {
		requireErrorIs(t, admin.DeleteTopic(name), sarama.ErrPolicyViolation)
		cluster.expectCommand(cluster.credentials.TokenFile, "topics delete "+name, 1, reason)
	}

	requireNoError(t, admin.CreatePartitions(kafkaTopic, 2, nil, false))
	requireNoError(t, admin.DeleteTopic(kafkaTopic))
	cluster.requireTopicValues()
	_, appendError := cluster.native.Append(t.Context(), "refused", client.Event{Topic: kafkaTopic})
	_, lastError := cluster.native.ReadLast(t.Context(), kafkaTopic, []byte("old"))
	_, commitError := cluster.native.SaveCursor(t.Context(), cursorName, 1)
	for _, err := range []error{appendError, lastError, commitError} {
		requireErrorIs(t, err, client.ErrNotFound)
	}
	if output := cluster.runCommand("read"); output != "imported\nold\n" {
		t.Errorf("the whole log has %q, expected the deleted topic's events", output)
	}

	requireErrorIs(t, admin.CreateTopic(kafkaTopic, &sarama.TopicDetail{NumPartitions: 1, ReplicationFactor: -1}, false), sarama.ErrPolicyViolation)
	_, err = cluster.native.CreateTopic(t.Context(), kafkaTopic, 1)
	requireErrorIs(t, err, client.ErrInvalidRequest)
	cluster.expectCommand(cluster.credentials.TokenFile, "topics create "+kafkaTopic, 1, "cannot be used again")
	// This client asks for automatic creation.
	producer := cluster.newFranzClient(kgo.UnknownTopicRetries(0))
	for _, record := range []*kgo.Record{newIdentifiedRecord("import/1", "imported"), kgo.StringRecord("new")} {
		requireKafkaError(t, producer.ProduceSync(newWaitContext(t), record).FirstErr(), kerr.UnknownTopicOrPartition)
	}
	cluster.requireTopicValues()
	offsets, err := admin.ListConsumerGroupOffsets(kafkaGroup, map[string][]int32{kafkaTopic: {0}})
	if requireNoError(t, err); offsets.GetBlock(kafkaTopic, 0).Offset != -1 {
		t.Errorf("the deleted topic has the commit %+v", offsets.GetBlock(kafkaTopic, 0))
	}
	var actions []string
	for _, entry := range cluster.readAuditTrail() {
		if entry.Target == kafkaTopic {
			actions = append(actions, fmt.Sprint(entry.TokenName, " ", entry.Action))
		}
	}
	if expected := []string{"admin topic.create", "admin topic.add-partitions", "admin topic.delete"}; !slices.Equal(actions, expected) {
		t.Errorf("the audit trail has %q, expected %q", actions, expected)
	}
}

func TestDeletedTopicRefusesHTTPRequests(t *testing.T) {
	t.Parallel()
	cluster := connectToKafka(startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1, GatewayCount: 1})))
	url := cluster.GetMember("gateway-1").HTTPURL + "/v1/topics/" + kafkaTopic
	cluster.appendValues(kafkaTopic, "old")
	requireHTTPText(t, http.MethodPost, url, `{"partition_count": 11}`, http.StatusPreconditionFailed, "cannot lose any")
	requireHTTPText(t, http.MethodPost, url, `{"partition_count": 257}`, http.StatusBadRequest, "use 1 to 256")
	for range 2 {
		requireHTTPText(t, http.MethodDelete, url, "", http.StatusOK, "not erased")
	}
	requireHTTPText(t, http.MethodDelete, url+"-absent", "", http.StatusNotFound, "does not exist")
	for _, body := range []string{"", `{"versioned": true}`, `{"dense_offsets": true}`} {
		requireHTTPText(t, http.MethodPut, url, body, http.StatusBadRequest, "cannot be used again")
	}
	requireHTTPText(t, http.MethodPost, url, `{"partition_count": 13}`, http.StatusNotFound, "does not exist")
	requireHTTPText(t, http.MethodGet, url, "", http.StatusNotFound, "does not exist")
	cluster.requireTopicValues()
}

func TestTopicChangesSurviveATrimARestoreAndAFork(t *testing.T) {
	t.Parallel()
	const deletedTopic, keptTopic, grownTopic = "deleted", "kept", "grown"
	config := planArchiveCluster(t, newArchiveDirectory(t))
	cluster := connectToKafka(startPlannedCluster(t, config))
	cluster.appendValues(deletedTopic, "trimmed")
	startOffset := cluster.appendValues(keptTopic, "trimmed")
	cluster.runCommand("topics", "create", grownTopic, "--partitions", "1", "--dense-offsets")
	values := strings.Fields("a b c d e f g h i j k l")
	cluster.appendValues(grownTopic, values[:6]...)
	cluster.appendValues(deletedTopic, "old")
	if output := cluster.runCommand("topics", "delete", deletedTopic); !strings.Contains(output, service.TopicDeletionNotice) {
		t.Errorf("the deletion printed %q", output)
	}
	cluster.runCommand("topics", "add-partitions", grownTopic, "--total", "3")
	cluster.appendValues(grownTopic, values[6:]...)
	cluster.waitForStatus(hasArchived(cluster.appendValues(keptTopic, "new")))
	cluster.runTrim("--before", fmt.Sprint(startOffset))
	cluster.waitForStatus(hasArchived(cluster.appendValues("other", "last")))

	var expectedPositions []string
	counts := map[client.Partition]int{}
	for index, value := range values {
		partition := (&client.Record{Event: client.Event{Key: []byte(value)}}).GetPartition(1 + index/6*2)
		expectedPositions = append(expectedPositions, fmt.Sprint(value, partition, counts[partition]))
		counts[partition]++
	}
	expectedTopics := cluster.runCommand("topics", "--json")
	requireSameTopics := func(cluster kafkaCluster) {
		t.Helper()
		var page struct {
			Events []struct{ Data json.RawMessage }
		}
		clusterID, member := cluster.GetClusterID(), cluster.GetMember("follower-1")
		for topic, expectedCount := range map[string]int{deletedTopic: 0, keptTopic: 1} {
			from := map[string]client.Offset{keptTopic: startOffset}[topic] // The trim removed only deleted events of deletedTopic.
			requireNoError(t, fetchJSON(t.Context(), member.HTTPURL+"/v1/events?from="+fmt.Sprint(from)+"&consistency=leader&cluster_id="+clusterID+"&topic="+topic, &page))
			if len(page.Events) != expectedCount {
				t.Errorf("topic %s has the events %s, expected %d", topic, page.Events, expectedCount)
			}
		}
		var positions []string
		for _, record := range pollRecords(t, cluster.newFranzClient(kgo.ConsumeTopics(grownTopic), kgo.ClientID(clusterID)), len(values)) {
			positions = append(positions, fmt.Sprint(string(record.Value), record.Partition, record.Offset))
		}
		if slices.Sort(positions); !slices.Equal(positions, expectedPositions) || len(counts) < 2 {
			t.Errorf("the records are at %q, expected %q in several partitions", positions, expectedPositions)
		}
		_, err := cluster.native.CreateTopic(t.Context(), deletedTopic, 1)
		requireErrorIs(t, err, client.ErrInvalidRequest)
		_, err = cluster.native.Append(t.Context(), "refused", client.Event{Topic: deletedTopic})
		if requireErrorIs(t, err, client.ErrNotFound); cluster.runCommand("topics", "--json") != expectedTopics {
			t.Errorf("the topics are %s, expected %s", cluster.runCommand("topics", "--json"), expectedTopics)
		}
	}
	requireSameTopics(cluster)

	cluster.loseAllDisks()
	startRestore(t, config, "--accept-loss").waitForExit(0, "The archive ends at offset")
	restored := connectToKafka(startPlannedCluster(t, config))
	requireSameTopics(restored)

	requireNoError(t, restored.Stop())
	forkConfig := planArchiveCluster(t, config.Archive.Config)
	copyDataDirectories(t, config, forkConfig)
	requireSameTopics(connectToKafka(startPlannedCluster(t, forkConfig)))
}

// The gateway and the follower hear of no change, because they get no request about topics meanwhile.
func TestIdleMembersDoNotTrustTheirViewOfATopic(t *testing.T) {
	t.Parallel()
	cluster := connectToKafka(startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1, FollowerCount: 1, GatewayCount: 1})))
	voterURL, followerURL := cluster.GetMember("voter-1").HTTPURL, cluster.GetMember("follower-1").HTTPURL
	topicURL, broker := voterURL+"/v1/topics/"+changingTopic, connectToBroker(t, cluster.GetMember("gateway-1"))
	requireHTTPText(t, http.MethodPut, topicURL, "", http.StatusCreated, "")
	waitUntil(t, func() error {
		if len(produceValue(t.Context(), broker, changingTopic, 0, "record")) == 0 {
			return errors.New("the record was not acknowledged")
		}
		return nil
	})
	readURL := followerURL + "/v1/events?from=0&limit=1&min_end_offset=1&topic=" + changingTopic
	requireHTTPText(t, http.MethodGet, readURL, "", http.StatusOK, `"offset":0`)
	requireHTTPText(t, http.MethodDelete, topicURL, "", http.StatusOK, "")
	requireHTTPText(t, http.MethodPut, topicURL, `{"dense_offsets": true}`, http.StatusBadRequest, "cannot be used again")
	if acknowledged := produceValue(t.Context(), broker, changingTopic, 0, "refused"); len(acknowledged) > 0 {
		t.Errorf("the deleted topic has acknowledged %+v", acknowledged)
	}

	requireHTTPText(t, http.MethodGet, fmt.Sprint(followerURL, "/v1/events?from=0&limit=1&min_end_offset=", cluster.appendValues("other", "last")), "", http.StatusOK, "")
	requireNoError(t, cluster.Kill("voter-1"))
	requireHTTPText(t, http.MethodGet, readURL, "", http.StatusServiceUnavailable, "a topic was deleted or has changed")
}
