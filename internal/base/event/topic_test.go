package event

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func newTopicAppend(t testing.TB, writer string, topics ...string) Append {
	var events []Event
	for _, topic := range topics {
		events = append(events, Event{Data: []byte("data"), Topic: topic, ProducerPartition: NewProducerPartition(3)})
	}
	request, err := NewAppend("id", "", events...)
	if err != nil {
		t.Fatal(err)
	}
	request.Writer = writer
	return request
}

func TestInvalidTopicsAreRefusedByClientsAndMembers(t *testing.T) {
	for _, invalid := range []Event{
		{Topic: "."}, {Topic: ".."}, {Topic: "a b"}, {Topic: "a/b"}, {Topic: "é"}, {Topic: strings.Repeat("a", MaxTopicBytes+1)},
		{Topic: "a", ProducerPartition: NewProducerPartition(MaxPartitionCount)}, {Topic: "a", ProducerPartition: NewProducerPartition(math.MaxInt32)},
	} {
		_, clientErr := NewAppend("id", "", Event{}, invalid)
		memberErr := Append{RequestID: "id", EventCount: 2, Payload: AppendPayload(nil, []Event{{}, invalid})}.Validate()
		if !errors.Is(clientErr, problem.InvalidRequest) || !errors.Is(memberErr, problem.InvalidRequest) {
			t.Errorf("%+v has the errors %v and %v, expected invalid_request", invalid, clientErr, memberErr)
		}
	}
}

func TestContentHashCoversTheTopicButNotTheWriter(t *testing.T) {
	original := newTopicAppend(t, "depot-1", "scans")
	if original.HashContent() != newTopicAppend(t, "depot-2", "scans").HashContent() {
		t.Error("the writer changes the content hash")
	}
	if original.HashContent() == newTopicAppend(t, "depot-1", "payments").HashContent() {
		t.Error("the topic does not change the content hash")
	}
	// An append from before an upgrade must stay a duplicate after it.
	if payload := newTopicAppend(t, "", WholeLogTopic).Payload; string(payload) != "\x00\x04data" {
		t.Errorf("an append to the whole log has the payload %q, expected that of v0.1.0", payload)
	}
}

func TestEncodedAppendHasNoWriter(t *testing.T) {
	if decoded, err := DecodeAppend(wire.NewDecoder(encodeAppend(newTopicAppend(t, "forged", "scans")))); err != nil || decoded.Writer != "" {
		t.Errorf("the writer is %q with error %v, expected none", decoded.Writer, err)
	}
}

func TestValidatingTopicsAllocatesNothing(t *testing.T) {
	request := newTopicAppend(t, "", "", "scans", "payments")
	if count := testing.AllocsPerRun(10, func() {
		if request.Validate() != nil || !request.HasTopic() {
			t.Error("the append is invalid or has no topic")
		}
	}); count != 0 {
		t.Errorf("%v allocations, expected 0", count)
	}
}

func TestPayloadBuilderEqualsAppendPayload(t *testing.T) {
	var builder PayloadBuilder
	rapid.Check(t, func(t *rapid.T) {
		events := rapid.SliceOf(rapid.Custom(drawEvent)).Draw(t, "events")
		builder.Reset(nil)
		for i := range events {
			builder.AddEvent(&events[i])
		}
		if actual, expected := builder.FinishPayload(), AppendPayload(nil, events); !bytes.Equal(actual, expected) {
			t.Fatalf("the payload is %q, expected %q", actual, expected)
		}
	})
}

func TestBatchListsEachTopicOnce(t *testing.T) {
	batch := BuildBatch(LogPosition{}, 1, 0, 1, []Append{newTopicAppend(t, "", "a", "", "b", "a"), newTopicAppend(t, "depot", "c", "b")})
	if topics := slices.Collect(batch.IterateTopics); !slices.Equal(topics, []string{"a", "b", "c"}) || batch.MayHaveTopic("d") || !batch.MayHaveTopic("c") {
		t.Errorf("the batch lists %q, expected a, b and c", topics)
	}
}

func TestLargestAppendWithDistinctTopicsFitsABatch(t *testing.T) {
	events := make([]Event, MaxAppendEvents)
	for i := range events {
		events[i] = Event{Topic: fmt.Sprintf("%0*d", MaxTopicBytes, i), Data: make([]byte, MaxPayloadBytes/MaxAppendEvents-MaxTopicBytes-7)}
	}
	request, err := NewAppend("id", "", events...)
	if err != nil {
		t.Fatal(err)
	}
	batch, err := ParseBatch(BuildBatch(LogPosition{}, 1, 0, 1, []Append{request}))
	if err != nil || !batch.MayHaveTopic(events[len(events)-1].Topic) {
		t.Errorf("the batch is invalid or excludes a topic that it does not list, error %v", err)
	}
}

func TestKeysHaveKafkasDefaultPartition(t *testing.T) {
	partitioner := kgo.StickyKeyPartitioner(nil).ForTopic("scans")
	rapid.Check(t, func(t *rapid.T) {
		key, count := rapid.SliceOf(rapid.Byte()).Draw(t, "key"), rapid.IntRange(1, MaxPartitionCount).Draw(t, "count")
		record := Record{Event: Event{Key: key}, RequestID: rapid.String().Draw(t, "requestID")}
		if actual, expected := record.GetPartition(count), partitioner.Partition(&kgo.Record{Key: key}, count); int(actual) != expected {
			t.Fatalf("the partition is %d, expected %d", actual, expected)
		}
		if record.ProducerPartition = NewProducerPartition(7); int(record.GetPartition(count)) != 7%count {
			t.Fatalf("the partition is %d, expected the producer's", record.GetPartition(count))
		}
	})
}

func TestEventsWithoutAKeyAreSpreadEvenly(t *testing.T) {
	counts := make([]int, 12)
	for number := range 12_000 {
		counts[(&Record{RequestID: fmt.Sprint("scan-", number)}).GetPartition(len(counts))]++
	}
	if slices.Min(counts) < 900 || slices.Max(counts) > 1100 {
		t.Errorf("the partitions have %v events, expected about 1000 each", counts)
	}
}
