package e2e

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

func TestReadersThatMissedTwoRestoresCannotContinue(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.Archive.Interval = time.Hour
	cluster := startPlannedCluster(t, config)
	// Four filler events fill one object, and the first cluster never archives the two that follow.
	// The restores are thus at offsets 4 and 8, and a reader of the first cluster stopped at 6.
	config.Archive.Interval = 200 * time.Millisecond
	for _, lostRequestIDs := range [][]string{{"lost-4", "lost-5"}, nil} {
		sourceID := cluster.waitForStatus(hasArchived(cluster.appendFiller(4))).ClusterID
		for _, requestID := range lostRequestIDs {
			requireStatusCode(t, postEvent(t, cluster.GetMember("gateway-1"), requestID), http.StatusCreated)
		}
		cluster.loseAllDisks()
		startRestore(t, config, "--cluster-id", sourceID).waitForExit(0, "The archive ends at offset")
		cluster = startPlannedCluster(t, config)
	}
	newID, follower := cluster.waitForStatus(hasArchived(8)).ClusterID, cluster.GetMember("follower-1")

	reader := connectClient(t, client.Config{Servers: []string{follower.Address}, DisableDiscovery: true})
	_, readError := reader.Read(t.Context(), client.ReadRequest{From: 6})
	if _, err := reader.SaveCursor(t.Context(), "billing", 6); !errors.Is(readError, client.ErrHistoryMismatch) || !errors.Is(err, client.ErrHistoryMismatch) {
		t.Errorf("Read returned %v and SaveCursor %v, expected ErrHistoryMismatch", readError, err)
	}
	for path, expected := range map[string]int{
		"/v1/events?from=0": http.StatusOK, "/v1/events/0": http.StatusOK, "/v1/events/1": http.StatusConflict, "/v1/events/6?cluster_id=" + newID: http.StatusOK,
		"/v1/events?from=6": http.StatusConflict, "/v1/tail?from=6": http.StatusConflict,
		"/v1/events/6": http.StatusConflict, "/v1/events/99?wait=1s": http.StatusConflict,
	} {
		reply, err := httpClient.Head(follower.HTTPURL + path)
		requireNoError(t, err)
		if reply.Body.Close(); reply.StatusCode != expected {
			t.Errorf("%s has status %d, expected %d", path, reply.StatusCode, expected)
		}
	}
	checkKafkaRestoreOffset(t, follower.KafkaAddress, 0)
	read := []string{"quorlog", "read", "--servers", follower.Address, "--from", "6", "--limit", "1", "--key-prefix", "absent"}
	startProcess(t, read).waitForExit(1, "this log was restored")
	startProcess(t, append(read, "--cluster-id", newID)).waitForExit(0, "")
}

// checkKafkaRestoreOffset checks that leader epoch 0 ends at expected, and that a fetch beyond it is refused.
func checkKafkaRestoreOffset(t *testing.T, address string, expected int64) {
	consumer, err := kgo.NewClient(kgo.SeedBrokers(address), kgo.MaxVersions(kversion.V2_8_0()))
	requireNoError(t, err)
	defer consumer.Close()
	epochRequest := kmsg.OffsetForLeaderEpochRequest{ReplicaID: -1, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{{
		Topic: event.WholeLogTopic, Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{CurrentLeaderEpoch: -1}},
	}}}
	epochs, err := epochRequest.RequestWith(t.Context(), consumer.SeedBrokers()[0])
	requireNoError(t, err)
	if result := epochs.Topics[0].Partitions[0]; result.EndOffset != expected {
		t.Errorf("epoch 0 has the result %+v, expected the end offset %d", result, expected)
	}
	fetchRequest := kmsg.FetchRequest{ReplicaID: -1, MaxBytes: 1, Topics: []kmsg.FetchRequestTopic{{
		Topic: event.WholeLogTopic, Partitions: []kmsg.FetchRequestTopicPartition{{CurrentLeaderEpoch: -1, FetchOffset: expected + 1, PartitionMaxBytes: 1}},
	}}}
	fetched, err := fetchRequest.RequestWith(t.Context(), consumer.SeedBrokers()[0])
	requireNoError(t, err)
	if code := fetched.Topics[0].Partitions[0].ErrorCode; code != kerr.PolicyViolation.Code {
		t.Errorf("the fetch has the error code %d, expected POLICY_VIOLATION", code)
	}
}
