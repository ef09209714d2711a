package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
)

type kafkaRecord struct {
	offset    int64
	hash      uint64
	partition int32
}

// kafkaView is what one consumer, or all consumers of a group, got from one topic.
type kafkaView struct {
	name, topic string
	isGroup     bool
	mutex       sync.Mutex
	records     []kafkaRecord
	positions   map[int32]int64
}

var kafkaViews []*kafkaView

type kafkaResult struct {
	*attempt
	producer  int
	partition int32
	topic     string
	offset    int64
}

var kafkaResults []kafkaResult

func newKafkaClient(name string, options ...kgo.Opt) *kgo.Client {
	var seeds []string
	for range 3 {
		seeds = append(seeds, pickMember("g").IP+":7402")
	}
	options = append(options, kgo.SeedBrokers(seeds...), kgo.ClientID(name), kgo.MetadataMinAge(500*time.Millisecond), kgo.RequestTimeoutOverhead(3*time.Second), kgo.DialTimeout(2*time.Second))
	if tlsConfig != nil {
		options = append(options, kgo.DialTLSConfig(tlsConfig), kgo.SASL(plain.Auth{User: "load", Pass: adminToken}.AsMechanism()))
	}
	created, err := kgo.NewClient(options...)
	if err != nil {
		panic(err)
	}
	return created
}

func runKafkaProducer(index int) {
	hasIDs := index%2 == 1
	producer := newKafkaClient(fmt.Sprint("producer-", index, rand.Int()), kgo.ProducerLinger(pickOne(0, 5*time.Millisecond)), kgo.ProduceRequestTimeout(5*time.Second))
	for number := 0; waitForTurn(30 * time.Millisecond); {
		for range 1 + rand.IntN(10) {
			number++
			id := fmt.Sprintf("k%d/%09d", index, number)
			event := generateEvents(id, 0)[0]
			record := &kgo.Record{Topic: event.Topic, Key: event.Key, Value: event.Data}
			for _, header := range event.Headers {
				record.Headers = append(record.Headers, kgo.RecordHeader{Key: header.Name, Value: header.Value})
			}
			source := "kafka"
			if hasIDs {
				source, record.Headers = "kid", append(record.Headers, kgo.RecordHeader{Key: requestIDHeader, Value: []byte(id)})
			}
			begun := beginAttempt(source, id, 0, "")
			begun.hasNoDuplicateFlag = true
			producer.Produce(context.Background(), record, func(record *kgo.Record, err error) {
				if err != nil {
					reportNote("kafka produce error", "%s: %v", id, err)
					begun.finish("unknown", "error")
					return
				}
				begun.finish("acknowledged", "")
				if record.Offset >= 0 {
					raiseTo(&knownEnd, record.Offset+1)
				}
				recordMutex.Lock()
				kafkaResults = append(kafkaResults, kafkaResult{begun, index, record.Partition, record.Topic, record.Offset})
				recordMutex.Unlock()
			})
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), 50*time.Second)
	defer cancel()
	for producer.Flush(ctx) != nil {
		reportViolation("recovery: Kafka producer is stuck", "producer %d has %d records", index, producer.BufferedProduceRecords())
		break
	}
}

func runKafkaConsumer(view *kafkaView) {
	options := []kgo.Opt{kgo.ConsumeTopics(view.topic), kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), kgo.FetchMaxWait(500 * time.Millisecond)}
	name := fmt.Sprint(view.name, rand.Int())
	if view.isGroup {
		trace := newGroupTrace(name)
		options = append(options, kgo.WithLogger(trace), kgo.WithHooks(trace))
		options = append(options, kgo.ConsumerGroup(view.name), kgo.SessionTimeout(6*time.Second), kgo.RebalanceTimeout(6*time.Second), kgo.HeartbeatInterval(time.Second), kgo.AutoCommitInterval(time.Second))
	}
	consumer := newKafkaClient(name, options...)
	for readerContext.Err() == nil {
		fetches := consumer.PollFetches(readerContext)
		fetches.EachError(func(topic string, partition int32, err error) {
			if readerContext.Err() == nil {
				reportNote(fmt.Sprintf("kafka fetch error %.40s", err), "%s %s/%d: %v", view.name, topic, partition, err)
			}
		})
		view.mutex.Lock()
		fetches.EachRecord(func(record *kgo.Record) {
			event := client.Event{Data: record.Value, Key: record.Key}
			for _, header := range record.Headers {
				event.Headers = append(event.Headers, client.Header{Name: header.Key, Value: header.Value})
			}
			if !view.isGroup && record.Offset < view.positions[record.Partition] {
				reportViolation("consumer moves backward", "%s/%d: %d after %d", view.name, record.Partition, record.Offset, view.positions[record.Partition])
			}
			view.positions[record.Partition] = max(view.positions[record.Partition], record.Offset+1)
			view.records = append(view.records, kafkaRecord{record.Offset, hashEvent(&event), record.Partition})
			raiseTo(&knownEnd, record.Offset+1)
		})
		view.mutex.Unlock()
	}
}

func (v *kafkaView) findPartition(stored *entry) (int32, bool) {
	if v.topic == "events" {
		return 0, true
	}
	return int32(stored.partitionHash % uint32(topicCounts[v.topic])), stored.topic == v.topic && stored.hasPartitionHash
}

func startKafkaClients() {
	startAll(&writers, 4, runKafkaProducer)
	for index, topic := range []string{"events", "scans", "rare", "routes", "scans"} {
		view := &kafkaView{name: fmt.Sprint("consumer-", index), topic: topic, isGroup: index >= 3, positions: map[int32]int64{}}
		kafkaViews = append(kafkaViews, view)
		startAll(&readers, map[bool]int{false: 1, true: 2}[view.isGroup], func(int) { runKafkaConsumer(view) })
		tailPositions.Store("kafka "+view.name+" "+topic, func(end int64) (bool, string) {
			view.mutex.Lock()
			defer view.mutex.Unlock()
			logMutex.Lock()
			defer logMutex.Unlock()
			for offset := range entries[:min(int(end), len(entries))] {
				if partition, isMatch := view.findPartition(&entries[offset]); isMatch && view.positions[partition] <= int64(offset) {
					return false, fmt.Sprint(view.positions)
				}
			}
			return true, ""
		})
	}
}

func checkKafka(locations map[string]location) {
	for _, view := range kafkaViews {
		seen := make([]bool, len(entries))
		for _, record := range view.records {
			if record.offset >= int64(len(entries)) {
				reportViolation("record beyond the log", "%s: %+v", view.name, record)
				continue
			}
			seen[record.offset] = true
			if partition, isMatch := view.findPartition(&entries[record.offset]); !isMatch || partition != record.partition || entries[record.offset].hash != record.hash {
				reportViolation("record differs", "%s: %+v and %+v", view.name, record, entries[record.offset])
			}
		}
		for offset := range entries {
			if partition, isMatch := view.findPartition(&entries[offset]); isMatch && int64(offset) < view.positions[partition] && !seen[offset] {
				reportViolation("consumer skipped a record", "%s %s/%d: offset %d", view.name, view.topic, partition, offset)
			}
		}
		addCount("kafka records consumed", len(view.records))
	}
	type stream struct {
		producer  int
		topic     string
		partition int32
	}
	last := map[stream]kafkaResult{}
	for _, result := range kafkaResults {
		stored, isStored := locations[result.id]
		if !isStored {
			continue
		}
		if result.offset >= 0 && result.offset != stored.offset {
			reportViolation("acknowledged offset", "%+v at %d, stored at %d", *result.attempt, result.offset, stored.offset)
		}
		if int32(entries[stored.offset].partitionHash%uint32(topicCounts[result.topic])) != result.partition {
			reportViolation("partition", "%+v", *result.attempt)
		}
		key := stream{result.producer, result.topic, result.partition}
		if previous, exists := last[key]; exists && (previous.id < result.id) != (locations[previous.id].offset < stored.offset) {
			reportViolation("order", "%+v: %+v at %d and %+v at %d", key, *previous.attempt, locations[previous.id].offset, *result.attempt, stored.offset)
		}
		last[key] = result
	}
}
