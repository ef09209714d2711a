package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

func pollRecords(t *testing.T, consumer *kgo.Client, count int) (records []*kgo.Record) {
	t.Helper()
	for ctx := newWaitContext(t); len(records) < count; {
		fetches := consumer.PollRecords(ctx, count-len(records))
		requireNoError(t, fetches.Err())
		records = append(records, fetches.Records()...)
	}
	return records
}

func requireKafkaError(t *testing.T, actual error, expected *kerr.Error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("the error is %v, expected %v", actual, expected)
	}
}

func TestKafkaHTTPAndNativeEventsReadBackAlike(t *testing.T) {
	t.Parallel()
	const fields = `"data":null,"key":"","headers":[{"name":"a","value":""},{"name":"a","value":null}],"producer_time_ms":1250}`
	empty := []byte{}
	asNative := client.Event{IsDataNull: true, Key: empty, Headers: []client.Header{{Name: "a", Value: empty}, {Name: "a", IsValueNull: true}}, ProducerTime: client.NewProducerTime(1250)}
	asKafka := kgo.Record{Key: empty, Headers: []kgo.RecordHeader{{Key: "a", Value: empty}, {Key: "a"}}, Timestamp: time.UnixMilli(1250)}
	cluster := startKafkaCluster(t, false)
	gateway, kafka := cluster.GetMember("gateway-1"), cluster.newFranzClient(kgo.ConsumeTopics(event.WholeLogTopic))

	const copyCount = 4
	requireNoError(t, kafka.ProduceSync(newWaitContext(t), new(asKafka)).FirstErr())
	requireStatusCode(t, sendHTTP(t, http.MethodPost, gateway.HTTPURL+"/v1/appends", "", `{"request_id":"http","events":[{`+fields+`]}`), http.StatusOK)
	startProcess(t, []string{
		"quorlog", "append", "--servers", gateway.Address, "--null-data", "--key=", "--header=a=", "--null-header=a", "--producer-time=1970-01-01T00:00:01.25Z",
	}).waitForExit(0, "")
	_, err := cluster.native.Append(t.Context(), "native", asNative, client.Event{})
	requireNoError(t, err)
	requireStatusCode(t, postEvent(t, gateway, "~kafka/1/0/0"), http.StatusBadRequest)

	response, err := httpClient.Get(gateway.HTTPURL + "/v1/events")
	requireNoError(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	command := startProcess(t, []string{"quorlog", "read", "--servers", gateway.Address, "--format", "jsonl"})
	command.waitForExit(0, "")
	for _, text := range []string{string(page), command.readOutput()} {
		if strings.Count(text, fields) != copyCount || !strings.Contains(text, `"data":""}`) || !json.Valid(page) {
			t.Errorf("expected %d events with %s and an empty one in %s", copyCount, fields, text)
		}
	}
	records, consumed := readLog(t, gateway), pollRecords(t, kafka, copyCount+1)
	for i, record := range consumed {
		if i == copyCount {
			asNative, asKafka = client.Event{Data: empty}, kgo.Record{Value: empty, Timestamp: time.UnixMilli(records[i].Timestamp.Time().UnixMilli())}
		}
		content := kgo.Record{Key: record.Key, Value: record.Value, Headers: append([]kgo.RecordHeader(nil), record.Headers...), Timestamp: record.Timestamp}
		if !reflect.DeepEqual(records[i].Event, asNative) || !reflect.DeepEqual(content, asKafka) || record.Offset != int64(i) {
			t.Errorf("offset %d is %+v through the native protocol, and %+v through Kafka's", i, records[i], record)
		}
	}
}

func TestKafkaAcceptsADefaultSizeBatchOfTheSmallestRecords(t *testing.T) {
	t.Parallel()
	const recordCount = 150_000
	kafka := startKafkaCluster(t, false).newFranzClient(kgo.ConsumeTopics(event.WholeLogTopic), kgo.ManualFlushing(), kgo.MaxBufferedRecords(recordCount))
	var result kgo.FirstErrPromise
	for range recordCount {
		kafka.Produce(t.Context(), new(kgo.Record), result.Promise())
	}
	requireNoError(t, kafka.Flush(newWaitContext(t)))
	requireNoError(t, result.Err())
	pollRecords(t, kafka, recordCount)
}

func TestKafkaDescribesAndDeletesACursorAsAGroup(t *testing.T) {
	t.Parallel()
	cluster := startKafkaCluster(t, false)
	startProcess(t, []string{"quorlog", "cursors", "set", kafkaGroup, "0", "--servers", cluster.GetMember("gateway-1").Address}).waitForExit(0, "")
	admin := cluster.newFranzClient()
	for _, expected := range []struct {
		state      string
		deleteCode int16
	}{{"Empty", 0}, {"Dead", kerr.GroupIDNotFound.Code}} {
		described, err := (&kmsg.DescribeGroupsRequest{Groups: []string{kafkaGroup}}).RequestWith(newWaitContext(t), admin)
		requireNoError(t, err)
		deleted, err := (&kmsg.DeleteGroupsRequest{Groups: []string{kafkaGroup}}).RequestWith(newWaitContext(t), admin)
		requireNoError(t, err)
		if state, code := described.Groups[0].State, deleted.Groups[0].ErrorCode; state != expected.state || code != expected.deleteCode {
			t.Fatalf("the group has state %q and its deletion code %d, expected %+v", state, code, expected)
		}
	}
}

func TestKafkaNeedsAValidTokenWithTheScope(t *testing.T) {
	t.Parallel()
	cluster := startKafkaCluster(t, true)
	produceRecord := func(producer *kgo.Client) error {
		return producer.ProduceSync(newWaitContext(t), kgo.StringRecord("a")).FirstErr()
	}
	appender, reader := cluster.useNewToken("append", "--scope=append"), cluster.useNewToken("read", "--scope=read")
	producer, consumer := appender.newFranzClient(kgo.ConsumeTopics(event.WholeLogTopic)), reader.newFranzClient(kgo.ConsumeTopics(event.WholeLogTopic))
	requireNoError(t, produceRecord(producer))
	pollRecords(t, consumer, 1)
	requireKafkaError(t, producer.PollFetches(newWaitContext(t)).Err(), kerr.TopicAuthorizationFailed)
	requireKafkaError(t, produceRecord(consumer), kerr.ClusterAuthorizationFailed)
	requireKafkaError(t, produceRecord(reader.newFranzClient(kgo.DisableIdempotentWrite())), kerr.TopicAuthorizationFailed)
	requireKafkaError(t, appender.newFranzClient(kgo.ConsumeTopics(event.WholeLogTopic), kgo.ConsumerGroup("g")).PollFetches(newWaitContext(t)).Err(), kerr.GroupAuthorizationFailed)

	anonymous, err := kgo.NewClient(kgo.SeedBrokers(cluster.seed), kgo.DialTLSConfig(cluster.tlsConfig), kgo.RequestRetries(0))
	requireNoError(t, err)
	defer anonymous.Close()
	if anonymous.Ping(newWaitContext(t)) == nil {
		t.Error("a client without SASL got metadata")
	}
	cluster.runCommand("token", "revoke", "read")
	waitUntil(t, func() error {
		if err := consumer.Ping(t.Context()); !errors.Is(err, kerr.SaslAuthenticationFailed) {
			return fmt.Errorf("a connected client with a revoked token got the error %w", err)
		}
		return nil
	})
}

func TestKafkaConsumersDoNotContinueSilentlyAfterARestore(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.Archive.Interval = time.Hour
	cluster := startPlannedCluster(t, config)
	// Four filler events fill one object, and the one that follows is never archived.
	cluster.waitForStatus(hasArchived(cluster.appendFiller(4)))
	kafka := connectToKafka(cluster)
	running := kafka.newFranzClient(kgo.ConsumeTopics(event.WholeLogTopic), kgo.MetadataMinAge(kafkaInterval))
	requireNoError(t, running.ProduceSync(newWaitContext(t), kgo.StringRecord("lost")).FirstErr())
	pollRecords(t, running, 5)
	cluster.loseAllDisks()
	startRestore(t, config).waitForExit(0, "The archive ends at offset 4,")
	cluster = startPlannedCluster(t, config)
	cluster.appendFiller(3)

	err := running.PollFetches(newWaitContext(t)).Err()
	if loss, isLoss := errors.AsType[*kgo.ErrDataLoss](err); !isLoss || loss.ResetTo != 0 {
		t.Errorf("the running consumer got the error %v, expected the loss of the events from offset 0", err)
	}
	fromOldOffset := kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{event.WholeLogTopic: {0: kgo.NewOffset().At(5)}})
	requireKafkaError(t, kafka.newFranzClient(fromOldOffset).PollFetches(newWaitContext(t)).Err(), kerr.PolicyViolation)
	pollRecords(t, kafka.newFranzClient(fromOldOffset, kgo.ClientID("billing-"+cluster.waitForStatus(hasArchived(4)).ClusterID)), 2)

	// The predecessor of the producer's next batch is lost, so the producer takes a new epoch.
	if record, err := running.ProduceSync(newWaitContext(t), kgo.StringRecord("new")).First(); err != nil || record.Offset != 7 || record.ProducerEpoch != 1 {
		t.Errorf("the running producer stored %+v with the error %v", record, err)
	}
}
