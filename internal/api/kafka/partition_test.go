package kafkaapi

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"pgregory.net/rapid"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// commitEvents stores eventCount events in one partition.
func commitEvents(t testing.TB, log *servicetest.Log, topic string, index int32, eventCount, eventBytes int) {
	page, err := log.Read(t.Context(), service.ReadRequest{Limit: 1})
	requireNoError(t, err)
	content := event.Event{Topic: topic, ProducerPartition: event.NewProducerPartition(index), Data: make([]byte, eventBytes)}
	request, err := event.NewReservedAppend(fmt.Sprint(event.KafkaIDPrefix, page.EndOffset), "", slices.Repeat([]event.Event{content}, eventCount)...)
	requireNoError(t, err)
	log.CommitBatch(request)
}

// testPosition is a consumer's state in one partition.
type testPosition struct {
	topic                 string
	index                 int32
	offset, highWatermark int64
	// recordOffsets and err are from the last response.
	recordOffsets []int64
	err           error
}

// fetchPartitions advances the positions as franz-go does.
func (c *testConn) fetchPartitions(maxBytes int32, positions ...*testPosition) {
	body := &kmsg.FetchRequest{MaxBytes: 2 * maxBytes, Topics: mapSlice(positions, func(p *testPosition) kmsg.FetchRequestTopic {
		requested := kmsg.FetchRequestTopicPartition{Partition: p.index, FetchOffset: p.offset, PartitionMaxBytes: maxBytes, HighWatermark: math.MaxInt64}
		return kmsg.FetchRequestTopic{TopicID: getTopicID(p.topic), Partitions: []kmsg.FetchRequestTopicPartition{requested}}
	})}
	for i, topic := range c.roundTrip(body).(*kmsg.FetchResponse).Topics {
		p := positions[i]
		fetched, nextOffset := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: p.offset}, &topic.Partitions[0], kgo.DefaultDecompressor(), nil)
		p.offset, p.highWatermark, p.err = nextOffset, fetched.HighWatermark, fetched.Err
		p.recordOffsets = mapSlice(fetched.Records, func(record *kgo.Record) int64 { return record.Offset })
	}
}

func (c *testConn) listOffsets(topic string, partitionCount int, unixMilli int64) []offsetResult {
	requested := kmsg.ListOffsetsRequestTopic{Topic: topic}
	for index := range int32(partitionCount) {
		requested.Partitions = append(requested.Partitions, kmsg.ListOffsetsRequestTopicPartition{Partition: index, Timestamp: unixMilli})
	}
	results := c.roundTrip(&kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{requested}}).(*kmsg.ListOffsetsResponse).Topics[0].Partitions
	for _, result := range results {
		requireCode(c.t, result.ErrorCode, nil)
	}
	return results
}

// The consumer fetches changing subsets of partitions with changing limits, and seeks, while the log grows.
func TestFetchesAgreeWithAListOfEachPartitionsOffsets(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		log, positions := servicetest.NewLog(), []*testPosition{{topic: event.WholeLogTopic}, {topic: "payments"}, {topic: "scans"}, {topic: "scans", index: 1}, {topic: "scans", index: 2}}
		log.PageBytes, log.CountedFrom = 2000, rapid.SampledFrom([]event.Offset{0, 0, 40, math.MaxInt64}).Draw(r, "counted from")
		conn, storedOffsets := dialNewServer(t, newConfig(log)), map[*testPosition][]int64{}
		defer conn.Close()
		listUnread := func(p *testPosition) []int64 {
			index, _ := slices.BinarySearch(storedOffsets[p], p.offset)
			return storedOffsets[p][index:]
		}
		fetchAndCheck := func(maxBytes int32, selected []*testPosition) {
			unread := mapSlice(selected, listUnread)
			conn.fetchPartitions(maxBytes, selected...)
			for i, p := range selected {
				if p.err != nil || !slices.Equal(slices.Concat(p.recordOffsets, listUnread(p)), unread[i]) || p.highWatermark < p.offset || (p.highWatermark == p.offset) != (len(listUnread(p)) == 0) {
					r.Fatalf("the fetch gave %+v, and the unread offsets were %v", *p, unread[i])
				}
				if remaining := listUnread(p); len(remaining) > 0 && p.highWatermark > remaining[len(remaining)-1]+1 {
					r.Fatalf("the fetch gave %+v, expected no high watermark beyond the last of %v", *p, remaining)
				}
			}
		}
		r.Repeat(map[string]func(*rapid.T){
			"append": func(r *rapid.T) {
				p, eventCount := rapid.SampledFrom(positions[1:]).Draw(r, "partition"), rapid.IntRange(1, 20).Draw(r, "event count")
				commitEvents(t, log, p.topic, p.index, eventCount, 100)
				for range eventCount {
					offset := int64(len(storedOffsets[positions[0]]))
					storedOffsets[p], storedOffsets[positions[0]] = append(storedOffsets[p], offset), append(storedOffsets[positions[0]], offset)
				}
			},
			"seek": func(r *rapid.T) {
				rapid.SampledFrom(positions).Draw(r, "partition").offset = rapid.Int64Range(0, int64(len(storedOffsets[positions[0]]))).Draw(r, "offset")
			},
			"fetch": func(r *rapid.T) {
				selected := rapid.SliceOfNDistinct(rapid.SampledFrom(positions), 1, -1, rapid.ID).Draw(r, "partitions")
				fetchAndCheck(rapid.SampledFrom([]int32{500, 500, 1, 1 << 20}).Draw(r, "max bytes"), selected)
			},
		})
		for fetchCount := 0; slices.ContainsFunc(positions, func(p *testPosition) bool { return len(listUnread(p)) > 0 }); fetchCount++ {
			if fetchAndCheck(500, positions); fetchCount > 10+len(storedOffsets[positions[0]]) {
				r.Fatalf("the consumer has not reached the end after %d fetches", fetchCount)
			}
		}
	})
}

func TestConsumerOfAnIdlePartitionReachesItsEndOffset(t *testing.T) {
	log := newUncountedLog()
	conn := dialNewServer(t, newConfig(log))
	requireEndOffsets := func(expected ...int64) {
		t.Helper()
		conn.requireEndOffsets(expected...)
		dialNewServer(t, newConfig(log)).requireEndOffsets(expected...)
	}
	requireEndOffsets(0, 0, 0)
	commitEvents(t, log, "scans", 0, 5, 1)
	commitEvents(t, log, "payments", 0, endWindowEvents, 0)
	requireEndOffsets(5, 0, 0)
	commitEvents(t, log, "scans", 1, 1, 1)
	commitEvents(t, log, "payments", 0, endWindowEvents, 0)
	requireEndOffsets(endWindowEvents, endWindowEvents+6, endWindowEvents)
}

func TestOldClientGetsNoEmptyBatch(t *testing.T) {
	log := newUncountedLog()
	conn := dialNewServer(t, newConfig(log))
	commitEvents(t, log, "payments", 0, 2*endWindowEvents, 0)
	for version, expectedBytes := range map[int16]int{4: 0, minEmptyBatchVersion: kafkarecord.HeaderBytes} {
		requested := []kmsg.FetchRequestTopicPartition{{FetchOffset: endWindowEvents - 1, PartitionMaxBytes: 1 << 20}}
		conn.version = version
		response := conn.roundTrip(&kmsg.FetchRequest{MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{{Topic: "scans", Partitions: requested}}})
		if result := response.(*kmsg.FetchResponse).Topics[0].Partitions[0]; result.ErrorCode != 0 || len(result.RecordBatches) != expectedBytes {
			t.Errorf("version %d got %+v, expected %d bytes", version, result, expectedBytes)
		}
	}
}

// kafkajs ignores an empty batch, and so repeats its offset.
func TestRepeatedOffsetDoesNotScanAGapAgain(t *testing.T) {
	const gapEvents = 20_000
	log := newUncountedLog()
	commitEvents(t, log, "payments", 0, gapEvents, 0)
	config, reader := newConfig(log), &countingReader{Reader: log}
	config.Backend.Reader = reader
	conn, p := dialNewServer(t, config), &testPosition{topic: "scans"}
	for range 10 {
		conn.fetchPartitions(1<<20, p)
	}
	for commitEvents(t, log, "scans", 0, 1, 1); len(p.recordOffsets) == 0; {
		conn.fetchPartitions(1<<20, p)
	}
	// A slow machine adds one search for the high watermark.
	if eventCount := reader.eventCount.Load(); p.recordOffsets[0] != gapEvents || eventCount > 2*(gapEvents+1) {
		t.Errorf("the consumer got the offsets %v, and the member read %d events", p.recordOffsets, eventCount)
	}
}

func TestReplayOfOnePartitionDoesNotBlockTheOthers(t *testing.T) {
	log := servicetest.NewLog()
	for range 40 {
		commitEvents(t, log, "scans", 0, 1000, 1000)
	}
	commitEvents(t, log, "scans", 1, 1, 1)
	conn := dialNewServer(t, newConfig(log))
	replaying, live, invalid := &testPosition{topic: "scans"}, &testPosition{topic: "scans", index: 1, offset: 40_000}, &testPosition{topic: "scans", index: 2, offset: 40_002}
	for live.offset == 40_000 || invalid.err == nil {
		conn.fetchPartitions(1<<20, replaying, live, invalid)
	}
	if replaying.offset > 30_000 || !errors.Is(invalid.err, kerr.OffsetOutOfRange) {
		t.Errorf("the replay had reached offset %d, and the offset beyond the end got the error %v", replaying.offset, invalid.err)
	}
}

func TestEachPartitionHasItsOwnSequencesAndEpoch(t *testing.T) {
	log := servicetest.NewLog()
	config, batches := newConfig(log), []testBatch{{}, {topic: "payments"}, {topic: "scans"}, {topic: "scans", partition: 1, epoch: 1}}
	for range 2 {
		body := &kmsg.ProduceRequest{Acks: -1, Topics: mapSlice(batches, func(batch testBatch) kmsg.ProduceRequestTopic { return batch.buildRequest("a").Topics[0] })}
		for i, topic := range dialNewServer(t, config).roundTrip(body).(*kmsg.ProduceResponse).Topics {
			for j, result := range topic.Partitions {
				if result.ErrorCode != 0 || result.BaseOffset != int64(i+j) {
					t.Fatalf("%s got %+v, expected offset %d", topic.Topic, result, i+j)
				}
			}
		}
	}
	conn := dialNewServer(t, config)
	conn.sendBatch(testBatch{topic: "scans", sequence: 1}, "b").expectOffset(4)
	conn.sendBatch(testBatch{topic: "scans", partition: 1}, "old epoch").expectProduceError(kerr.InvalidProducerEpoch)
	conn.sendBatch(testBatch{topic: "scans", partition: 2, sequence: 1}, "after a gap").expectProduceError(kerr.OutOfOrderSequenceNumber)
	conn.sendBatch(testBatch{topic: "scans", partition: 3}, "no such partition").expectProduceError(kerr.UnknownTopicOrPartition)
	requireValues(t, log, "a", "a", "a", "a", "b")
	if requestID := log.ListRequestIDs()[0]; requestID != "~kafka/v1/0/0/0" {
		t.Errorf("the batch for the whole log has the request ID %q, which differs from that of v0.1.0", requestID)
	}
}

func TestOversizedBatchDoesNotFailTheOthersOfALargeRequest(t *testing.T) {
	values := slices.Repeat([]string{string(make([]byte, 1_000_000))}, 10)
	body := &kmsg.ProduceRequest{Acks: -1}
	for index, recordCount := range []int{4, 10, 4} {
		body.Topics = append(body.Topics, testBatch{topic: "scans", partition: int32(index)}.buildRequest(values[:recordCount]...).Topics...)
	}
	results := dialNewServer(t, newConfig(servicetest.NewLog())).roundTrip(body).(*kmsg.ProduceResponse).Topics[0].Partitions
	for i, expected := range []*kerr.Error{nil, kerr.MessageTooLarge, nil} {
		requireCode(t, results[i].ErrorCode, expected)
	}
}
