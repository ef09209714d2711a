package e2e

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const (
	changingTopic = "orders"
	// maxRacedPartitions exceeds every partition count of changingTopic.
	maxRacedPartitions = 6
	// noPartition marks a record of the native protocol, whose offset is the log's.
	noPartition = -1
)

// recordPosition is where a client was told that the record with value is.
type recordPosition struct {
	value     string
	partition int32
	offset    int64
}

// getRacedName returns the name of the topic that follows number deletions.
func getRacedName(number uint64) string { return fmt.Sprint(changingTopic, "-", number) }

// topicAnswer is an acknowledgement or a read. deletionCount deletions were acknowledged before its request.
type topicAnswer struct {
	source                     string
	topicNumber, deletionCount uint64
	records                    []recordPosition
}

// topicTrace records the answers of clients that stay with one member, and never load metadata.
type topicTrace struct {
	// topicNumber is that of the topic that was created last.
	topicNumber, deletionCount atomic.Uint64
	mutex                      sync.Mutex
	answers                    []topicAnswer
	answerCounts               map[string]int
}

// repeatRequest records each result of sendRequest that has records, until ctx ends. Some requests name the previous topic.
func (h *topicTrace) repeatRequest(ctx context.Context, source string, sendRequest func(ctx context.Context, topic, value string) []recordPosition) {
	for number := 0; notify.Sleep(ctx, rand.N(40*time.Millisecond)); number++ {
		answer := topicAnswer{source: source, topicNumber: h.topicNumber.Load(), deletionCount: h.deletionCount.Load()}
		if answer.topicNumber > 0 && rand.N(4) == 0 {
			answer.topicNumber--
		}
		if answer.records = sendRequest(ctx, getRacedName(answer.topicNumber), fmt.Sprint(source, " ", number)); len(answer.records) > 0 {
			h.mutex.Lock()
			h.answers = append(h.answers, answer)
			h.answerCounts[source]++
			h.mutex.Unlock()
		}
	}
}

// waitForAnswers waits for a few more answers of each client of members.
func (h *topicTrace) waitForAnswers(t *testing.T, members ...string) {
	t.Helper()
	h.mutex.Lock()
	clear(h.answerCounts)
	h.mutex.Unlock()
	waitUntil(t, func() error {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		for _, member := range members {
			for _, action := range []string{"produce", "append", "fetch", "read"} {
				if source := member + " " + action; h.answerCounts[source] < 3 {
					return fmt.Errorf("%q has had %d answers, expected 3", source, h.answerCounts[source])
				}
			}
		}
		return nil
	})
}

func fetchJSON(ctx context.Context, url string, document any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(document)
}

func connectToBroker(t *testing.T, member localcluster.Member) *kgo.Broker {
	// These versions name topics, and a gateway serves their fetches itself.
	connected, err := kgo.NewClient(kgo.SeedBrokers(member.KafkaAddress), kgo.MaxVersions(kversion.V2_1_0()))
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected.SeedBrokers()[0]
}

func produceValue(ctx context.Context, broker *kgo.Broker, topic string, partition int32, value string) []recordPosition {
	record := kmsg.Record{Value: []byte(value)}
	record.Length = int32(len(record.AppendTo(nil)) - 1)
	encoded := (&kmsg.RecordBatch{Magic: 2, ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1, NumRecords: 1, Records: record.AppendTo(nil)}).AppendTo(nil)
	binary.BigEndian.PutUint32(encoded[8:], uint32(len(encoded)-12))
	binary.BigEndian.PutUint32(encoded[17:], crc32.Checksum(encoded[21:], crc32.MakeTable(crc32.Castagnoli)))
	response, err := (&kmsg.ProduceRequest{Topics: []kmsg.ProduceRequestTopic{
		{Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: partition, Records: encoded}}},
	}}).RequestWith(ctx, broker)
	if err != nil || response.Topics[0].Partitions[0].ErrorCode != 0 {
		return nil
	}
	return []recordPosition{{value, partition, response.Topics[0].Partitions[0].BaseOffset}}
}

// fetchPositions returns the records of each partition from offsets on, and advances those. It resets the offset of a partition with an error.
func fetchPositions(ctx context.Context, broker *kgo.Broker, topic string, offsets []int64) (records []recordPosition) {
	requested := kmsg.FetchRequestTopic{Topic: topic}
	for index, offset := range offsets {
		requested.Partitions = append(requested.Partitions, kmsg.FetchRequestTopicPartition{Partition: int32(index), CurrentLeaderEpoch: -1, FetchOffset: offset, PartitionMaxBytes: 1 << 20})
	}
	response, err := (&kmsg.FetchRequest{ReplicaID: -1, MaxWaitMillis: 200, MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{requested}}).RequestWith(ctx, broker)
	if err != nil {
		return nil
	}
	for index, result := range response.Topics[0].Partitions {
		options := kgo.ProcessFetchPartitionOpts{Offset: offsets[index], Topic: topic, Partition: result.Partition}
		fetched, nextOffset := kgo.ProcessFetchPartition(options, &result, kgo.DefaultDecompressor(), nil)
		if offsets[index] = nextOffset; fetched.Err != nil {
			offsets[index] = 0
		}
		for _, record := range fetched.Records {
			records = append(records, recordPosition{string(record.Value), result.Partition, record.Offset})
		}
	}
	return records
}

func (h *topicTrace) startClients(ctx context.Context, t *testing.T, clients *sync.WaitGroup, member localcluster.Member) {
	startClient := func(action string, sendRequest func(context.Context, string, string) []recordPosition) {
		clients.Go(func() { h.repeatRequest(ctx, member.Name+" "+action, sendRequest) })
	}
	producer, replayer, consumer, offsets := connectToBroker(t, member), connectToBroker(t, member), connectToBroker(t, member), map[string][]int64{}
	startClient("fetch", func(ctx context.Context, topic, _ string) []recordPosition {
		return fetchPositions(ctx, replayer, topic, make([]int64, 1+rand.N(maxRacedPartitions)))
	})
	// With only partitions that always exist, this consumer waits at the end of the log.
	startClient("consume", func(ctx context.Context, topic, _ string) []recordPosition {
		if offsets[topic] == nil {
			offsets[topic] = make([]int64, 2)
		}
		return fetchPositions(ctx, consumer, topic, offsets[topic])
	})
	startClient("read", func(_ context.Context, topic, _ string) (records []recordPosition) {
		var page struct{ Events []struct{ Offset int64 } }
		if fetchJSON(ctx, member.HTTPURL+"/v1/events?limit=1000&topic="+topic, &page) == nil {
			for _, record := range page.Events {
				records = append(records, recordPosition{partition: noPartition, offset: record.Offset})
			}
		}
		return records
	})
	if member.Role == "follower" {
		return
	}
	startClient("produce", func(ctx context.Context, topic, value string) []recordPosition {
		return produceValue(ctx, producer, topic, rand.Int32N(maxRacedPartitions), value)
	})
	native := connectClient(t, client.Config{Servers: []string{member.Address}})
	startClient("append", func(ctx context.Context, topic, value string) []recordPosition {
		// The event without a topic also commits while the topic is deleted.
		_, _ = native.Append(ctx, value+" other", client.Event{})
		receipt, err := native.Append(ctx, value, client.Event{Topic: topic, Key: []byte(value), Data: []byte(value)})
		if err != nil {
			return nil
		}
		return []recordPosition{{value, noPartition, int64(receipt.Offset)}}
	})
}

// storedPosition is what the log and the answers to the admin say about a record.
type storedPosition struct {
	recordPosition
	logOffset int64
	topic     string
}

// locateRecords takes the topic after each creation and each addition of partitions, in order.
func locateRecords(t *testing.T, log []client.Record, topics []client.Topic) (byValue map[string]storedPosition, byLogOffset map[int64]storedPosition) {
	byValue, byLogOffset = map[string]storedPosition{}, map[int64]storedPosition{}
	counts := map[service.TopicPartition]int64{}
	for _, record := range log {
		if record.Topic == "" {
			continue
		}
		var topic client.Topic
		for _, candidate := range topics {
			if candidate.Name == record.Topic && record.Offset >= max(candidate.FirstOffset, candidate.PartitionCountOffset) {
				topic = candidate
			}
		}
		partition := record.GetPartition(topic.PartitionCount)
		stored := storedPosition{recordPosition{string(record.Data), int32(partition), int64(record.Offset)}, int64(record.Offset), topic.Name}
		if key := (service.TopicPartition{Topic: topic.Name, Index: partition}); topic.HasDenseOffsets {
			stored.offset, counts[key] = counts[key], counts[key]+1
		}
		if _, isRepeated := byValue[stored.value]; isRepeated {
			t.Errorf("the log has %q twice", stored.value)
		}
		byValue[stored.value], byLogOffset[stored.logOffset] = stored, stored
	}
	return byValue, byLogOffset
}

func (h *topicTrace) checkAnswers(t *testing.T, log []client.Record, topics []client.Topic) {
	byValue, byLogOffset := locateRecords(t, log, topics)
	for _, answer := range h.answers {
		for _, record := range answer.records {
			stored, exists := byValue[record.value]
			if record.value == "" {
				stored, exists = byLogOffset[record.offset]
			}
			// A Produce states a negative offset if it finds no dense one in time.
			isPositionRight := record.partition == stored.partition && (record.offset == stored.offset || record.offset < 0) || record.partition == noPartition && record.offset == stored.logOffset
			if !exists || !isPositionRight || stored.topic != getRacedName(answer.topicNumber) || answer.topicNumber < answer.deletionCount {
				t.Fatalf("%q got %+v after %d deletions, and the log has %+v; the topics were %+v", answer.source, record, answer.deletionCount, stored, topics)
			}
		}
	}
	t.Logf("%d answers about %d records", len(h.answers), len(byValue))
}

func TestTopicChangesRaceWithClientsUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 2}))
	admin := connectClient(t, client.Config{Servers: []string{cluster.GetMember("voter-1").Address, cluster.GetMember("voter-2").Address}})
	recorded, topics := &topicTrace{answerCounts: map[string]int{}}, []client.Topic(nil)
	recordTopic := func(changeTopic func() (client.Topic, error)) {
		waitUntil(t, func() error {
			changed, err := changeTopic()
			if err == nil {
				topics = append(topics, changed)
				recorded.topicNumber.Store(recorded.deletionCount.Load())
			}
			return err
		})
	}
	createTopic := func(partitionCount int, isDense bool) {
		recordTopic(func() (client.Topic, error) {
			return admin.CreateTopicWithOptions(t.Context(), client.Topic{Name: getRacedName(recorded.deletionCount.Load()), PartitionCount: partitionCount, HasDenseOffsets: isDense})
		})
	}
	replaceTopic := func(partitionCount int, isDense bool) func() {
		return func() {
			name := getRacedName(recorded.topicNumber.Load())
			waitUntil(t, func() error {
				_, err := admin.DeleteTopic(t.Context(), name)
				return err
			})
			recorded.deletionCount.Add(1)
			waitUntil(t, func() error {
				_, err := admin.CreateTopic(t.Context(), name, partitionCount)
				if err == nil {
					t.Errorf("the deleted topic %s was created again", name)
				} else if errors.Is(err, client.ErrInvalidRequest) {
					return nil
				}
				return err
			})
			createTopic(partitionCount, isDense)
		}
	}
	growTopic := func(partitionCount int) func() {
		return func() {
			recordTopic(func() (client.Topic, error) {
				return admin.AddPartitions(t.Context(), getRacedName(recorded.topicNumber.Load()), partitionCount)
			})
		}
	}
	createTopic(4, false)

	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	for _, name := range []string{"gateway-1", "gateway-2", "follower-1"} {
		recorded.startClients(ctx, t, &clients, cluster.GetMember(name))
	}
	recorded.waitForAnswers(t, "gateway-1", "gateway-2")
	for _, step := range []struct {
		changeTopic  func()
		pausesLeader bool
		killsLeader  bool
		killsGateway bool
	}{
		{changeTopic: replaceTopic(2, true)},
		{changeTopic: growTopic(5), killsLeader: true},
		{changeTopic: replaceTopic(2, false), pausesLeader: true},
		{changeTopic: growTopic(3), pausesLeader: true, killsGateway: true},
		{changeTopic: replaceTopic(5, true), killsLeader: true},
	} {
		// gateway-1 keeps its view and its requests in progress from before the change.
		leader, _ := cluster.findLeader()
		pausedNames, faultError := []string{"gateway-1"}, make(chan error, 1)
		if step.pausesLeader {
			pausedNames = append(pausedNames, leader)
		}
		requireNoError(t, cluster.Pause("gateway-1"))
		go func() {
			time.Sleep(rand.N(20 * time.Millisecond))
			var err error
			if step.killsLeader {
				err = cluster.Restart(leader)
			} else if step.pausesLeader {
				err = cluster.Pause(leader)
			}
			if step.killsGateway {
				err = errors.Join(err, cluster.Restart("gateway-2"))
			}
			faultError <- err
		}()
		step.changeTopic()
		requireNoError(t, <-faultError)
		recorded.waitForAnswers(t, "gateway-2")
		requireNoError(t, cluster.Resume(pausedNames...))
		cluster.waitUntilReady()
		recorded.waitForAnswers(t, "gateway-1", "gateway-2")
	}
	stopClients()
	clients.Wait()
	recorded.checkAnswers(t, readLog(t, cluster.GetMember("voter-1")), topics)
}
