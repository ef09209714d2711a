package kafkaapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const denseTopic = "orders"

// newDenseConfig adds denseTopic, with two partitions, to newConfig.
func newDenseConfig(t testing.TB, log *servicetest.Log) Config {
	config := newConfig(log)
	config.Backend.CursorStore = &memoryCursors{}
	_, _, err := config.Backend.CreateTopic(t.Context(), service.Topic{Name: denseTopic, PartitionCount: 2, HasDenseOffsets: true})
	requireNoError(t, err)
	return config
}

func (c *testConn) commitDenseOffset(index int32, offset int64) (errorCode int16) {
	return c.roundTrip(&kmsg.OffsetCommitRequest{Group: "billing", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: denseTopic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: index, Offset: offset}}},
	}}).(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
}

// fetchCommittedOffset takes a group with one cursor.
func (c *testConn) fetchCommittedOffset() int64 {
	result := c.roundTrip(&kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{{Group: "billing"}}}).(*kmsg.OffsetFetchResponse).Groups[0].Topics[0].Partitions[0]
	requireCode(c.t, result.ErrorCode, nil)
	return result.Offset
}

// Each event's value is its log offset, and each batch is one second after the previous.
func TestDenseOffsetsAgreeWithAListOfEachPartitionsRecords(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		log, positions := servicetest.NewLog(), []*testPosition{{topic: denseTopic}, {topic: denseTopic, index: 1}}
		log.PageBytes = 2000
		config := newDenseConfig(t, log)
		conn, partitions := dialNewServer(t, config), rapid.SampledFrom(positions)
		defer conn.Close()
		// logOffsets has each partition's records by their dense offsets, and batchStarts the first offset of each batch.
		var logOffsets [2][]int64
		var batchStarts []int64
		var logEnd int64
		countBefore := func(p *testPosition, logOffset int64) int64 {
			count, _ := slices.BinarySearch(logOffsets[p.index], logOffset)
			return int64(count)
		}
		// addRecords takes -1 for a record of another topic.
		addRecords := func(indexes ...int32) (values []string) {
			batchStarts = append(batchStarts, logEnd)
			for _, index := range indexes {
				if values = append(values, fmt.Sprint(logEnd)); index >= 0 {
					logOffsets[index] = append(logOffsets[index], logEnd)
				}
				logEnd++
			}
			return values
		}
		fetchAndCheck := func(maxBytes int32, selected []*testPosition) {
			starts := mapSlice(selected, func(p *testPosition) int64 { return p.offset })
			conn.fetchPartitions(maxBytes, selected...)
			for i, p := range selected {
				stored := logOffsets[p.index]
				if end := int64(len(stored)); starts[i] > end && errors.Is(p.err, kerr.OffsetOutOfRange) {
					p.offset = end
					continue
				} else if p.err != nil || p.offset != starts[i]+int64(len(p.recordOffsets)) || p.highWatermark < p.offset || p.highWatermark > end || (p.highWatermark == p.offset) != (p.offset == end) {
					r.Fatalf("the fetch from %d gave %+v, and the partition ends at %d", starts[i], *p, end)
				}
				for j, offset := range p.recordOffsets {
					if offset != starts[i]+int64(j) || p.recordValues[j] != fmt.Sprint(stored[offset]) {
						r.Fatalf("the fetch from %d gave %+v, and the partition has the log offsets %v", starts[i], *p, stored)
					}
				}
			}
		}
		var resends []func()
		r.Repeat(map[string]func(*rapid.T){
			"append": func(r *rapid.T) {
				indexes := rapid.SliceOfN(rapid.Int32Range(-1, 1), 1, 12).Draw(r, "partitions")
				var appends []event.Append
				for i, value := range addRecords(indexes...) {
					content := event.Event{Topic: denseTopic, ProducerPartition: event.NewProducerPartition(indexes[i]), Data: []byte(value)}
					if indexes[i] < 0 {
						content.Topic = "scans"
					}
					request, err := event.NewAppend(value, "", content)
					requireNoError(t, err)
					appends = append(appends, request)
				}
				log.CommitBatch(appends...)
			},
			"produce": func(r *rapid.T) {
				p := partitions.Draw(r, "partition")
				batch, expected := testBatch{topic: denseTopic, partition: p.index, producerID: logEnd}, countBefore(p, logEnd)
				batch.unixMilli = servicetest.StartTime.UnixMilli() + 1000*int64(len(batchStarts))
				values := addRecords(slices.Repeat([]int32{p.index}, rapid.IntRange(1, 5).Draw(r, "record count"))...)
				resends = append(resends, func() { conn.sendBatch(batch, values...).expectOffset(expected) })
				resends[len(resends)-1]()
			},
			"resend": func(r *rapid.T) {
				if len(resends) > 0 {
					rapid.SampledFrom(resends).Draw(r, "batch")()
				}
			},
			"seek": func(r *rapid.T) {
				p := partitions.Draw(r, "partition")
				p.offset = rapid.Int64Range(0, countBefore(p, logEnd)+1).Draw(r, "offset")
			},
			"fetch": func(r *rapid.T) {
				selected := rapid.SliceOfNDistinct(partitions, 1, -1, rapid.ID).Draw(r, "partitions")
				fetchAndCheck(rapid.SampledFrom([]int32{150, 150, 1, 1 << 20}).Draw(r, "max bytes"), selected)
			},
			"commit": func(r *rapid.T) {
				p := partitions.Draw(r, "partition")
				offset := rapid.Int64Range(0, countBefore(p, logEnd)).Draw(r, "offset")
				requireCode(t, conn.commitDenseOffset(p.index, countBefore(p, logEnd)+1), kerr.OffsetOutOfRange)
				requireCode(t, conn.commitDenseOffset(p.index, offset), nil)
				cursors, _ := config.Backend.ListCursors(t.Context(), "") // They are in memory.
				if fetched := conn.fetchCommittedOffset(); fetched != offset || countBefore(p, int64(cursors[0].NextOffset)) != offset {
					r.Fatalf("the commit of %d gave %+v and offset %d, and the partition has the log offsets %v", offset, cursors, fetched, logOffsets[p.index])
				}
			},
			"move the cursor": func(r *rapid.T) {
				p, offset := partitions.Draw(r, "partition"), rapid.Int64Range(0, logEnd).Draw(r, "log offset")
				_, err := config.Backend.WriteCursor(t.Context(), service.CursorWrite{Name: fmt.Sprint("billing@", denseTopic, ":", p.index), NextOffset: event.Offset(offset)})
				if fetched := conn.fetchCommittedOffset(); fetched != countBefore(p, offset) || err != nil {
					r.Fatalf("a cursor at %d has offset %d, and the partition has the log offsets %v", offset, fetched, logOffsets[p.index])
				}
			},
			"list offsets": func(r *rapid.T) {
				batchIndex := rapid.IntRange(0, len(batchStarts)).Draw(r, "batch")
				unixMilli, start := servicetest.StartTime.UnixMilli()+1000*int64(batchIndex), append(batchStarts, logEnd)[batchIndex]
				for _, p := range positions {
					expected := []int64{0, countBefore(p, logEnd), countBefore(p, start)}
					if expected[2] == expected[1] {
						expected[2] = -1
					}
					actual := mapSlice([]int64{earliestTimestamp, latestTimestamp, unixMilli}, func(timestamp int64) int64 { return conn.listOffsets(denseTopic, 2, timestamp)[p.index].Offset })
					if !slices.Equal(actual, expected) {
						r.Fatalf("partition %d has the earliest, latest and timed offsets %v, expected %v", p.index, actual, expected)
					}
				}
			},
		})
		for fetchCount := int64(0); slices.ContainsFunc(positions, func(p *testPosition) bool { return p.offset != countBefore(p, logEnd) }); fetchCount++ {
			if fetchAndCheck(500, positions); fetchCount > 10+logEnd {
				r.Fatalf("the consumer has not reached the end after %d fetches", fetchCount)
			}
		}
	})
}

func TestRecordsWithRequestIDsGetADenseOffsetOnlyIfTheyAreConsecutive(t *testing.T) {
	log := servicetest.NewLog()
	conn := dialNewServer(t, newDenseConfig(t, log))
	first, second := testBatch{topic: denseTopic, producerID: -1}, testBatch{topic: denseTopic, producerID: -1, partition: 1}
	conn.sendBatch(second, "x=1").expectOffset(0)
	conn.sendBatch(first, "a=1", "b=2").expectOffset(0)
	conn.sendBatch(second, "y=2").expectOffset(1)
	// The next batches have other timestamps, and the originals have left the leader's memory.
	for first.unixMilli = 1; first.unixMilli < 10; first.unixMilli++ {
		commitEvents(t, log, "scans", 0, 1, 1)
	}
	conn.sendBatch(first, "b=2", "c=3").expectOffset(1)
	conn.sendBatch(first, "a=1", "c=3").expectOffset(unknownBaseOffset)
	conn.sendBatch(first, "b=2", "y=2").expectOffset(unknownBaseOffset)
	conn.sendBatch(first, "x=1").expectOffset(unknownBaseOffset)
}

// failingFinder stands for a cluster without a leader.
type failingFinder struct {
	service.DenseOffsetFinder
	isFailing atomic.Bool
}

func (f *failingFinder) FindDenseForests(ctx context.Context, partitions []service.TopicPartition) ([]service.DenseForest, error) {
	if f.isFailing.Load() {
		return nil, problem.NoQuorum
	}
	return f.DenseOffsetFinder.FindDenseForests(ctx, partitions)
}

func (*failingFinder) AnswerRecentQueries(context.Context, []*service.DenseQuery) error {
	return problem.NoQuorum
}

func TestOnlyASeekAmongDenseOffsetsNeedsTheLeader(t *testing.T) {
	log := servicetest.NewLog()
	config, finder := newDenseConfig(t, log), &failingFinder{DenseOffsetFinder: log}
	config.Backend.DenseOffsetFinder = finder
	conn, p := dialNewServer(t, config), &testPosition{topic: denseTopic}
	commitEvents(t, log, "scans", 0, 5, 1)
	conn.sendBatch(testBatch{topic: denseTopic}, "a", "b", "c").expectOffset(0)
	conn.fetchPartitions(1, p)
	finder.isFailing.Store(true)
	if conn.fetchPartitions(1<<20, p); !slices.Equal(p.recordOffsets, []int64{1, 2}) {
		t.Errorf("the consumer that reads on got %+v", *p)
	}
	p.offset = 2
	if conn.fetchPartitions(1<<20, p); !errors.Is(p.err, kerr.NotLeaderForPartition) {
		t.Errorf("the seek got %+v", *p)
	}
	requireCode(t, conn.commitDenseOffset(0, 1), kerr.CoordinatorNotAvailable)
}

func TestConsumerOfARareDensePartitionDoesNotScanTheLog(t *testing.T) {
	const recordCount = 5
	log := servicetest.NewLog()
	config, reader := newDenseConfig(t, log), &countingReader{Reader: log}
	config.Backend.Reader = reader
	for range recordCount {
		commitEvents(t, log, "scans", 0, 2*minDenseJumpEvents, 0)
		commitEvents(t, log, denseTopic, 0, 1, 1)
	}
	conn, p := dialNewServer(t, config), &testPosition{topic: denseTopic}
	for p.offset < recordCount && p.err == nil {
		conn.fetchPartitions(1<<20, p)
	}
	if eventCount := reader.eventCount.Load(); p.err != nil || eventCount > recordCount*minDenseJumpEvents {
		t.Errorf("the consumer got %+v, and the member read %d events", *p, eventCount)
	}
}

func TestCreateTopicsChoosesDenseOffsetsFromLevel4(t *testing.T) {
	for _, test := range []struct {
		level                       wire.FeatureLevel
		requested, expected, policy string
	}{{wire.FeatureLevel4, "", "true", "delete"}, {wire.FeatureLevel4, "false", "false", "compact"}, {wire.FeatureLevel3, "", "false", "compact"}} {
		config, requested := newConfig(servicetest.NewLog()), kmsg.CreateTopicsRequestTopic{Topic: denseTopic, NumPartitions: 1, ReplicationFactor: -1}
		if config.Store.GetFeatureLevel = func() wire.FeatureLevel { return test.level }; test.requested != "" {
			requested.Configs = []kmsg.CreateTopicsRequestTopicConfig{{Name: denseOffsetsConfig, Value: &test.requested}}
		}
		conn := dialNewServer(t, config)
		requireCode(t, conn.roundTrip(&kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{requested}}).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode, nil)
		configs := conn.roundTrip(&kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{
			{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: denseTopic, ConfigNames: []string{cleanupPolicyConfig, denseOffsetsConfig}},
		}}).(*kmsg.DescribeConfigsResponse).Resources[0].Configs
		if *configs[0].Value != test.policy || *configs[1].Value != test.expected {
			t.Errorf("%+v gave the policy %s and %s=%s", test, *configs[0].Value, denseOffsetsConfig, *configs[1].Value)
		}
	}
}

// trimmedLog hides the events before start, which no partition's end precedes.
type trimmedLog struct {
	*servicetest.Log
	start atomic.Uint64
}

func (l *trimmedLog) getStart() event.Offset { return event.Offset(l.start.Load()) }

func (l *trimmedLog) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if request.From < l.getStart() {
		return service.Page{}, problem.NewTrimmed(uint64(l.getStart()))
	}
	return l.Log.Read(ctx, request)
}

func (l *trimmedLog) FindPartitionEnds(ctx context.Context, topics []string) ([]service.TopicEnds, error) {
	results, err := l.Log.FindPartitionEnds(ctx, topics)
	for i := range results {
		results[i].LogStart = l.getStart()
		for j := range results[i].Partitions {
			results[i].Partitions[j].StartOffset = l.getStart()
		}
	}
	return results, err
}

func (l *trimmedLog) FindDenseForests(ctx context.Context, partitions []service.TopicPartition) ([]service.DenseForest, error) {
	forests, err := l.Log.FindDenseForests(ctx, partitions)
	for i := range forests {
		forests[i].LogStart = l.getStart()
	}
	return forests, err
}

func TestTrimPutsAConsumerOfDenseOffsetsOutOfRangeOnlyIfItHasLostARecord(t *testing.T) {
	log := &trimmedLog{Log: servicetest.NewLog()}
	config := newDenseConfig(t, log.Log)
	config.Backend.Reader, config.Backend.PartitionEndFinder, config.Backend.DenseOffsetFinder = log, log, log
	conn, spared, passed := dialNewServer(t, config), &testPosition{topic: denseTopic}, &testPosition{topic: denseTopic, index: 1}
	commitEvents(t, log.Log, denseTopic, 0, 2, 1)
	commitEvents(t, log.Log, denseTopic, 1, 2, 1)
	conn.fetchPartitions(1<<20, spared, passed)
	for _, index := range []int32{1, 0, 1} {
		commitEvents(t, log.Log, denseTopic, index, 2, 1)
	}
	log.start.Store(6)
	for conn.fetchPartitions(1<<20, spared, passed); len(spared.recordOffsets) == 0 && spared.err == nil; {
		conn.fetchPartitions(1<<20, spared)
	}
	if !slices.Equal(spared.recordOffsets, []int64{2, 3}) || !errors.Is(passed.err, kerr.OffsetOutOfRange) || passed.offset != 2 {
		t.Errorf("the consumers got %+v and %+v", *spared, *passed)
	}
	if results := conn.listOffsets(denseTopic, 2, earliestTimestamp); results[0].Offset != 2 || results[1].Offset != 4 {
		t.Errorf("the earliest offsets are %+v, expected 2 and 4", results)
	}
	for committed := range int64(7) {
		requireCode(t, conn.commitDenseOffset(1, committed), nil)
		if fetched := conn.fetchCommittedOffset(); fetched > committed || fetched < committed && committed >= 4 {
			t.Errorf("the commit of %d gave offset %d", committed, fetched)
		}
	}
}

func TestRestoredClusterSharesNoDenseOffsetWithAnotherEpoch(t *testing.T) {
	log, clusterID := servicetest.NewLog(), event.NewClusterID([16]byte{9}, event.LogPosition{Index: 1})
	commitEvents(t, log, "scans", 0, 5, 1)
	config := newDenseConfig(t, log)
	config.Backend.HistoryGuard.GetClusterID = func() event.ClusterID { return clusterID }
	commitEvents(t, log, denseTopic, 0, 3, 1)
	conn := dialNewServer(t, config)
	for epoch, expected := range map[int32]int64{getLeaderEpoch(clusterID): 3, 0: 0} {
		response := conn.roundTrip(&kmsg.OffsetForLeaderEpochRequest{Topics: []kmsg.OffsetForLeaderEpochRequestTopic{
			{Topic: denseTopic, Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{CurrentLeaderEpoch: -1, LeaderEpoch: epoch}}},
		}}).(*kmsg.OffsetForLeaderEpochResponse)
		if result := response.Topics[0].Partitions[0]; result.EndOffset != expected || result.ErrorCode != 0 {
			t.Errorf("epoch %d got %+v, expected the end offset %d", epoch, result, expected)
		}
	}
	requireCode(t, conn.commitDenseOffset(0, 0), nil)
	requireCode(t, conn.commitDenseOffset(0, 1), kerr.PolicyViolation)
}
