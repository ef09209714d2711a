package kafkaapi

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// staleLogPositionReader serves follower reads from stale until a leader read succeeds, as a gateway does.
type staleLogPositionReader struct {
	service.Reader
	stale                    service.Reader
	isPartitioned, isCurrent atomic.Bool
}

func (r *staleLogPositionReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if request.Consistency == service.ConsistencyLeader {
		if r.isPartitioned.Load() {
			return service.Page{}, problem.NoQuorum
		}
		r.isCurrent.Store(true)
	}
	if r.isCurrent.Load() {
		return r.Reader.Read(ctx, request)
	}
	return r.stale.Read(ctx, request)
}

func TestHighWatermarkMarksOnlyAConfirmedEnd(t *testing.T) {
	for _, isPartitioned := range []bool{false, true} {
		log, stale := servicetest.NewLog(), servicetest.NewLog()
		config, reader := newConfig(log), &staleLogPositionReader{Reader: log, stale: stale}
		commitEvents(t, stale, "scans", 0, 5, 1)
		commitEvents(t, log, "scans", 0, 5, 1)
		commitEvents(t, log, "scans", 1, 5, 1)
		reader.isPartitioned.Store(isPartitioned)
		config.Backend.Reader = reader
		first, second := &testPosition{topic: "scans"}, &testPosition{topic: "scans", index: 1}
		dialNewServer(t, config).fetchPartitions(1<<20, first, second)
		if len(first.recordOffsets) != 5 || second.offset < 10 && second.highWatermark <= second.offset {
			t.Errorf("isPartitioned=%t: got %+v and %+v, expected 5 records and no end before offset 10", isPartitioned, first, second)
		}
	}
}

// electingReader has no leader for its first failureCount leader reads.
type electingReader struct {
	service.Reader
	failureCount atomic.Int64
}

func (r *electingReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if request.Consistency == service.ConsistencyLeader && r.failureCount.Add(-1) >= 0 {
		return service.Page{}, problem.NoQuorum
	}
	return r.Reader.Read(ctx, request)
}

func TestHighWatermarkAwaitsAnElectionButOnlyOneWaitOfAnOutage(t *testing.T) {
	log := servicetest.NewLog()
	config, reader := newConfig(log), &electingReader{Reader: log}
	config.Backend.Reader = reader
	commitEvents(t, log, "scans", 0, 5, 1)
	conn := dialNewServer(t, config)
	fetch := func(failureCount, expected int64) (leaderReadCount int64) {
		t.Helper()
		reader.failureCount.Store(failureCount)
		position := &testPosition{topic: "scans"}
		if conn.fetchPartitions(1<<20, position); position.offset != 5 || position.highWatermark != expected {
			t.Fatalf("after %d failures the consumer has %+v, expected offset 5 and the high watermark %d", failureCount, position, expected)
		}
		return failureCount - reader.failureCount.Load()
	}
	const outage = 1 << 30
	conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: franzSoftwareName})
	fetch(1, 5)
	fetch(outage, 6)
	if readCount := fetch(outage, 6); readCount != 1 {
		t.Fatalf("a later Fetch of the outage asked the leader %d times, expected once", readCount)
	}
	fetch(0, 5)
	fetch(1, 5)
}

// interruptingReader fails every period-th read.
type interruptingReader struct {
	service.Reader
	period    int64
	readCount atomic.Int64
}

func (r *interruptingReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if r.readCount.Add(1)%r.period == 0 {
		return service.Page{}, problem.Lagging
	}
	return r.Reader.Read(ctx, request)
}

func TestInterruptedSearchFailsAndItsRetriesContinueIt(t *testing.T) {
	const gapEvents, maxAttemptCount = 50_000, 20
	log := newUncountedLog()
	config := newConfig(log)
	commitEvents(t, log, "scans", 0, 10, 1)
	commitEvents(t, log, "payments", 0, gapEvents, 0)
	commitEvents(t, log, "scans", 1, 1, 1)
	for timestamp, expected := range map[int64][]int64{latestTimestamp: {10, gapEvents + 11}, 0: {0, gapEvents + 10}} {
		config.Backend.Reader = &interruptingReader{Reader: log, period: 4}
		conn, requested := dialNewServer(t, config), []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: timestamp}, {Partition: 1, Timestamp: timestamp}}
		for attemptCount, isComplete := 1, false; !isComplete; attemptCount++ {
			response := conn.roundTrip(&kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{{Topic: "scans", Partitions: requested}}})
			isComplete = true
			for i, result := range response.(*kmsg.ListOffsetsResponse).Topics[0].Partitions {
				if result.ErrorCode == kerr.NotLeaderForPartition.Code && attemptCount < maxAttemptCount {
					isComplete = false
				} else if result.ErrorCode != 0 || result.Offset != expected[i] {
					t.Fatalf("attempt %d for timestamp %d got %+v, expected offset %d", attemptCount, timestamp, result, expected[i])
				}
			}
		}
	}
}

// trimmedReader refuses the offsets below startOffset, and begins each search by time there.
type trimmedReader struct {
	service.Reader
	startOffset atomic.Uint64
}

func (r *trimmedReader) getLogStart() event.LogPosition {
	return event.LogPosition{EndOffset: event.Offset(r.startOffset.Load())}
}

func (r *trimmedReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if !request.Since.IsZero() {
		request.From, request.Since = r.getLogStart().EndOffset, time.Time{}
	} else if request.From < r.getLogStart().EndOffset {
		return service.Page{}, problem.NewTrimmed(r.startOffset.Load())
	}
	return r.Reader.Read(ctx, request)
}

func TestInterruptedSearchForgetsATrimmedResult(t *testing.T) {
	log := newUncountedLog()
	config, reader := newConfig(log), &trimmedReader{Reader: &interruptingReader{Reader: log, period: 6}}
	config.Backend.Reader, config.Backend.GetLogStart = reader, reader.getLogStart
	commitEvents(t, log, "scans", 0, 10, 1)
	commitEvents(t, log, "payments", 0, 50_000, 0)
	conn := dialNewServer(t, config)
	request := &kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{{Topic: "scans", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{}, {Partition: 1}}}}}
	for _, startOffset := range []int64{0, 5} {
		reader.startOffset.Store(uint64(startOffset))
		if results := conn.roundTrip(request).(*kmsg.ListOffsetsResponse).Topics[0].Partitions; results[0].Offset != startOffset || startOffset == 0 && results[1].ErrorCode == 0 {
			t.Fatalf("got %+v, expected offset %d, and the first search to be interrupted", results, startOffset)
		}
	}
}

type leaderlessRegistry struct{ service.TopicRegistry }

func (leaderlessRegistry) ListTopics(context.Context) ([]service.Topic, error) {
	return nil, problem.NoQuorum
}

func TestMetadataForAllTopicsNeedsACurrentList(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	config.Backend.TopicRegistry = leaderlessRegistry{config.Backend.TopicRegistry}
	conn := dialNewServer(t, config)
	named := conn.roundTrip(&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("scans")}}}).(*kmsg.MetadataResponse)
	requireCode(t, named.Topics[0].ErrorCode, nil)
	conn.sendRequest(&kmsg.MetadataRequest{})
	if byteCount, _ := io.ReadFull(conn, make([]byte, 1)); byteCount > 0 {
		t.Error("got a list of topics, expected a closed connection")
	}
}

func TestKafkaJSLearnsOtherBrokersFromASeedWithoutAQuorum(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	config.Backend.TopicRegistry = leaderlessRegistry{config.Backend.TopicRegistry}
	config.Backend.Inspector = servicetest.Member{Members: listMembers(service.RoleGateway, 2)}
	seed, other := dialNewServer(t, config), dialNewServer(t, config)
	seed.version, other.version = kafkaJSMetadataVersion, kafkaJSMetadataVersion
	_, err := seed.Write(kmsg.NewRequestFormatter().AppendRequest(nil, &kmsg.ApiVersionsRequest{Version: 2}, 1))
	requireNoError(t, err)
	var length int32
	requireNoError(t, binary.Read(seed, binary.BigEndian, &length))
	_, err = io.CopyN(io.Discard, seed, int64(length))
	requireNoError(t, err)
	if brokers := seed.roundTrip(&kmsg.MetadataRequest{}).(*kmsg.MetadataResponse).Brokers; len(brokers) != 1 || brokers[0].Host != "gateway-2" {
		t.Errorf("got the brokers %+v, expected only gateway-2", brokers)
	}
	for _, conn := range []*testConn{seed, other} {
		conn.sendRequest(&kmsg.MetadataRequest{})
		conn.expectClose()
	}
}

// memoryCursors has at most one cursor.
type memoryCursors struct {
	service.CursorStore
	mutex  sync.Mutex
	cursor service.Cursor
}

func (m *memoryCursors) ListCursors(_ context.Context, prefix string) ([]service.CursorStatus, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cursor.Name == "" || !strings.HasPrefix(m.cursor.Name, prefix) {
		return nil, nil
	}
	return []service.CursorStatus{{Cursor: m.cursor}}, nil
}

func (m *memoryCursors) WriteCursor(_ context.Context, write service.CursorWrite) (service.Cursor, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if write.RemovesKafkaOffset {
		m.cursor.HasNoKafkaOffset = true
		return m.cursor, nil
	}
	m.cursor = service.Cursor{Name: write.Name, NextOffset: write.NextOffset, KafkaMetadata: write.KafkaMetadata}
	if write.IsDeletion {
		m.cursor = service.Cursor{}
	}
	return m.cursor, nil
}

func TestCommittedOffsetIsFromTheEarliestToTheLatest(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	config.Backend.CursorStore = &memoryCursors{}
	commitEvents(t, log, "scans", 0, 5, 1)
	_, _, err := config.Backend.CreateTopic(t.Context(), service.Topic{Name: "refunds", PartitionCount: 1})
	requireNoError(t, err)
	commitEvents(t, log, "refunds", 0, 10, 1)
	commitEvents(t, log, "scans", 0, 5, 1)
	conn := dialNewServer(t, config)
	conn.version = 5
	for committed, expected := range map[int64]int64{0: 5, 5: 5, 7: 7, 15: 15, 20: 15, earliestTimestamp: 5} {
		commit := conn.roundTrip(&kmsg.OffsetCommitRequest{Group: "billing", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: "refunds", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: committed}}},
		}}).(*kmsg.OffsetCommitResponse)
		requireCode(t, commit.Topics[0].Partitions[0].ErrorCode, nil)
		fetched := conn.roundTrip(&kmsg.OffsetFetchRequest{Group: "billing"}).(*kmsg.OffsetFetchResponse)
		if result := fetched.Topics[0].Partitions[0]; result.Offset != expected || result.ErrorCode != 0 {
			t.Errorf("after a commit of %d the group has %+v, expected offset %d", committed, result, expected)
		}
	}
}

func TestCommitOfNoOffsetDeletesTheCursor(t *testing.T) {
	for _, softwareName := range []string{"", franzSoftwareName} {
		log := servicetest.NewLog()
		config := newConfig(log)
		config.Backend.CursorStore = &memoryCursors{cursor: service.Cursor{Name: "billing@scans:0", NextOffset: 2}}
		commitEvents(t, log, "scans", 0, 5, 1)
		conn := dialNewServer(t, config)
		conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: softwareName})
		conn.version = 5
		commit := conn.roundTrip(&kmsg.OffsetCommitRequest{Group: "billing", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: "scans", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: -1}}},
		}}).(*kmsg.OffsetCommitResponse)
		requireCode(t, commit.Topics[0].Partitions[0].ErrorCode, nil)
		if fetched := conn.roundTrip(&kmsg.OffsetFetchRequest{Group: "billing"}).(*kmsg.OffsetFetchResponse); len(fetched.Topics) > 0 {
			t.Errorf("after a commit of -1 by %q the group has %+v, expected no offset", softwareName, fetched.Topics)
		}
	}
}

func TestCommitOfNoOffsetKeepsACursorThatHasAnOwner(t *testing.T) {
	for level, expectedError := range map[wire.FeatureLevel]*kerr.Error{wire.FeatureLevel2: kerr.PolicyViolation, wire.FeatureLevel3: nil} {
		log := servicetest.NewLog()
		config := newConfig(log)
		expected, expectedOffset := service.Cursor{Name: "billing@scans:0", NextOffset: 2, Owner: "billing"}, int64(2)
		config.Backend.CursorStore, config.Store.GetFeatureLevel = &memoryCursors{cursor: expected}, func() wire.FeatureLevel { return level }
		if expectedError == nil {
			expected.HasNoKafkaOffset, expectedOffset = true, noCommittedOffset
		}
		commitEvents(t, log, "scans", 0, 5, 1)
		conn := dialNewServer(t, config)
		conn.version = 5
		commit := conn.roundTrip(&kmsg.OffsetCommitRequest{Group: "billing", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: "scans", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: -1}}},
		}}).(*kmsg.OffsetCommitResponse)
		requireCode(t, commit.Topics[0].Partitions[0].ErrorCode, expectedError)
		cursors, err := config.Backend.ListCursors(t.Context(), "billing")
		requireNoError(t, err)
		if len(cursors) != 1 || cursors[0].Cursor != expected {
			t.Errorf("at level %d, after a commit of -1 the cursors are %+v, expected %+v", level, cursors, expected)
		}
		fetched := conn.roundTrip(&kmsg.OffsetFetchRequest{Group: "billing", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "scans", Partitions: []int32{0}}}})
		if offset := fetched.(*kmsg.OffsetFetchResponse).Topics[0].Partitions[0].Offset; offset != expectedOffset {
			t.Errorf("at level %d the committed offset is %d, expected %d", level, offset, expectedOffset)
		}
	}
}

func TestOffsetFetchOfACommittedRecordReadsOneStep(t *testing.T) {
	log := newUncountedLog()
	config, reader := newConfig(log), &countingReader{Reader: log}
	config.Backend.Reader = reader
	config.Backend.CursorStore = &memoryCursors{cursor: service.Cursor{Name: "billing@scans:0", NextOffset: 5}}
	commitEvents(t, log, "scans", 0, 5, 1)
	commitEvents(t, log, "payments", 0, 10_000, 0)
	conn := dialNewServer(t, config)
	conn.version = 5
	for range 2 {
		result := conn.roundTrip(&kmsg.OffsetFetchRequest{Group: "billing"}).(*kmsg.OffsetFetchResponse).Topics[0].Partitions[0]
		if eventCount := reader.eventCount.Load(); result.Offset != 5 || eventCount > firstEndSearchEvents {
			t.Errorf("got %+v after %d events, expected offset 5 after at most %d", result, eventCount, firstEndSearchEvents)
		}
	}
}

func TestOnlyItsCoordinatorListsAGroup(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	members := listMembers(service.RoleGateway, coordinatorCount)
	config.Backend.Inspector = servicetest.Member{Status: service.Status{HasQuorum: true}, Members: members}
	config.Backend.CursorStore = &memoryCursors{cursor: service.Cursor{Name: "billing"}}
	for _, holder := range members {
		entry, err := config.Store.GetGroupEntry(t.Context(), "billing")
		requireNoError(t, err)
		entry.CoordinatorName = holder.Name
		_, err = config.Store.ReplaceGroup(t.Context(), entry, kafkastate.Membership{})
		requireNoError(t, err)
		for _, member := range members {
			config.Name = member.Name
			groups := dialNewServer(t, config).roundTrip(&kmsg.ListGroupsRequest{}).(*kmsg.ListGroupsResponse).Groups
			if (len(groups) > 0) != (member.Name == holder.Name) {
				t.Errorf("%s lists %+v, and the entry names %s", member.Name, groups, holder.Name)
			}
		}
	}
}

func TestEmptyBatchSuitsEachClient(t *testing.T) {
	const controlAttribute = 0x20
	log := newUncountedLog()
	config := newConfig(log)
	commitEvents(t, log, "payments", 0, 2*endWindowEvents, 0)
	for _, test := range []struct {
		client, softwareName string
		version              int16
		leaderEpoch          int32
		logStartOffset       int64
		expectedAttributes   []int16
	}{
		{"kafka-go", "", 10, -1, 0, nil},
		{"sarama for Kafka 2.1", "", 10, 0, 0, []int16{0}},
		{"Java 2.1", "", 10, -1, -1, []int16{0}},
		{"aiokafka", "", 11, -1, -1, []int16{0}},
		{"librdkafka", "librdkafka", 11, -1, -1, []int16{controlAttribute}},
	} {
		conn := dialNewServer(t, config)
		conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: test.softwareName})
		conn.version = test.version
		response := conn.roundTrip(&kmsg.FetchRequest{MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{{Topic: "scans", Partitions: []kmsg.FetchRequestTopicPartition{
			{FetchOffset: endWindowEvents - 1, PartitionMaxBytes: 1 << 20, CurrentLeaderEpoch: test.leaderEpoch, LogStartOffset: test.logStartOffset},
		}}}})
		var attributes []int16
		if batch := new(kmsg.RecordBatch); batch.ReadFrom(response.(*kmsg.FetchResponse).Topics[0].Partitions[0].RecordBatches) == nil {
			attributes = append(attributes, batch.Attributes)
		}
		if !slices.Equal(attributes, test.expectedAttributes) {
			t.Errorf("%s got batches with the attributes %v, expected %v", test.client, attributes, test.expectedAttributes)
		}
	}
}
