package numbering

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// testLeader builds a log, which its machine applies only on request.
type testLeader struct {
	t        rapid.TB
	numberer Numberer
	machine  *logstate.Machine
	batches  []event.Batch
	end      event.LogPosition
}

func requireNoError(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestLeader(t rapid.TB, topics ...service.Topic) *testLeader {
	leader := &testLeader{t: t, machine: logstate.NewMachine(event.LogPosition{})}
	draft := event.UnencodedBatch{Term: 1, FeatureLevel: wire.FeatureLevel4}
	for i, topic := range topics {
		write := event.StateWrite{Key: logstate.TopicPrefix + topic.Name, Value: logstate.EncodeTopic(topic)}
		draft.ControlRecords = append(draft.ControlRecords, event.ControlRecord{Ticket: event.IdempotencyToken{Nonce: uint64(i + 1)}, StateWrite: write})
	}
	leader.addBatch(&draft)
	leader.applyBatches()
	return leader
}

func (l *testLeader) addBatch(draft *event.UnencodedBatch) event.Batch {
	batch, err := event.ParseBatch(draft.Encode(event.CodecNone).AttachTo(l.end))
	requireNoError(l.t, err)
	l.batches, l.end = append(l.batches, batch), batch.LogPosition()
	return batch
}

func (l *testLeader) applyBatches() {
	for _, batch := range l.batches[l.machine.LogPosition().Index:] {
		requireNoError(l.t, l.machine.Apply(batch))
	}
}

// orderAppends builds a batch without a summary, which must not matter to a topic with dense offsets.
func (l *testLeader) orderAppends(appends ...event.Append) event.Batch {
	draft, endOffset := event.UnencodedBatch{Term: 1, Appends: appends}, l.end.EndOffset
	for _, request := range appends {
		endOffset += event.Offset(request.EventCount)
	}
	l.numberer.NumberBatch(&draft, endOffset, l.machine.GetConditionView())
	return l.addBatch(&draft)
}

func newAppend(t rapid.TB, requestID string, events ...event.Event) event.Append {
	request, err := event.NewAppend(requestID, "", events...)
	requireNoError(t, err)
	return request
}

// listOffsets returns those of the events below link, and the height of its tree.
func (l *testLeader) listOffsets(name service.TopicPartition, link event.DenseLink, offsets []event.Offset) (_ []event.Offset, height int) {
	batch := l.batches[slices.IndexFunc(l.batches, func(batch event.Batch) bool { return batch.EndOffset() >= link.EndOffset })]
	node, exists, err := batch.FindDenseNode(name.Topic, name.Index)
	if !exists || node.GetLink() != link {
		l.t.Fatalf("the link %v of %v leads to %+v and %v", link, name, node, err)
	}
	for _, child := range node.Children {
		var childHeight int
		offsets, childHeight = l.listOffsets(name, child, offsets)
		height = max(height, childHeight+1)
	}
	for dense := event.DenseOffset(len(offsets)); dense < link.End; dense++ {
		offsets = append(offsets, node.FindOffset(dense))
	}
	return offsets, height
}

func TestDenseOffsetsCountTheDecodedEventsThroughElectionsAndSnapshots(t *testing.T) {
	topics := []service.Topic{{Name: "one", PartitionCount: 1, HasDenseOffsets: true}, {Name: "three", PartitionCount: 3, HasDenseOffsets: true}, {Name: "sparse", PartitionCount: 2}}
	events := rapid.Custom(func(r *rapid.T) event.Event {
		return event.Event{
			Topic:             rapid.SampledFrom([]string{"one", "three", "three", "sparse", "automatic", ""}).Draw(r, "topic"),
			Key:               rapid.SampledFrom([][]byte{nil, {}, []byte("a"), []byte("b"), []byte("c")}).Draw(r, "key"),
			ProducerPartition: event.NewProducerPartition(rapid.SampledFrom([]int32{-1, -1, 0, 1, 200}).Draw(r, "partition")),
		}
	})
	rapid.Check(t, func(r *rapid.T) {
		leader, expected := newTestLeader(r, topics...), map[service.TopicPartition][]event.Offset{}
		orderBatch := func(r *rapid.T) {
			var appends []event.Append
			for i, drawn := range rapid.SliceOfN(rapid.SliceOfN(events, 1, 6), 1, 3).Draw(r, "appends") {
				appends = append(appends, newAppend(r, fmt.Sprint(leader.end.Index, "/", i), drawn...))
			}
			batch := leader.orderAppends(appends...)
			for record, err := range batch.Records(batch.FirstOffset(), batch.EndOffset()) {
				requireNoError(r, err)
				if index := slices.IndexFunc(topics[:2], func(topic service.Topic) bool { return topic.Name == record.Topic }); index >= 0 {
					name := service.TopicPartition{Topic: record.Topic, Index: record.GetPartition(topics[index].PartitionCount)}
					expected[name] = append(expected[name], record.Offset)
				}
			}
		}
		r.Repeat(map[string]func(*rapid.T){
			"order": orderBatch, "order again": orderBatch,
			"apply": func(*rapid.T) { leader.applyBatches() },
			"elect a voter that has copied the snapshot": func(r *rapid.T) {
				leader.applyBatches()
				copied, err := logstate.Decode(leader.machine.Encode())
				requireNoError(r, err)
				leader.machine, leader.numberer = copied, Numberer{}
			},
		})
		leader.applyBatches()
		for name, offsets := range expected {
			var actual []event.Offset
			for _, root := range leader.machine.GetDenseForest(name).Roots.Links {
				actual, _ = leader.listOffsets(name, root, actual)
			}
			ends := leader.machine.GetTopicEnds(name.Topic)
			if end := (service.PartitionEnd{EventCount: uint64(len(offsets)), EndOffset: offsets[len(offsets)-1] + 1}); !slices.Equal(actual, offsets) || ends.GetPartition(name.Index) != end || ends.CountedFrom != 0 {
				r.Fatalf("%v has the offsets %v and the ends %+v, expected %v", name, actual, ends, offsets)
			}
		}
	})
}

func TestDenseTreesStayLow(t *testing.T) {
	const batchCount, maxHeight, maxRootCount = 1023, 4, 15
	leader, name := newTestLeader(t, service.Topic{Name: "scans", PartitionCount: 1, HasDenseOffsets: true}), service.TopicPartition{Topic: "scans"}
	for i := range batchCount {
		leader.orderAppends(newAppend(t, fmt.Sprint(i), event.Event{Topic: "scans"}))
	}
	leader.applyBatches()
	roots := leader.machine.GetDenseForest(name).Roots.Links
	if _, height := leader.listOffsets(name, roots[0], nil); height > maxHeight || len(roots) > maxRootCount {
		t.Errorf("%d nodes have %d roots and height %d, expected at most %d and %d", batchCount, len(roots), height, maxRootCount, maxHeight)
	}
}

func TestLargestAppendWithDenseOffsetsFitsItsBatch(t *testing.T) {
	var topics []service.Topic
	for i := range maxLargeAppendTopics + 1 {
		topics = append(topics, service.Topic{Name: fmt.Sprintf("%0249d", i), PartitionCount: event.MaxPartitionCount, HasDenseOffsets: true})
	}
	leader := newTestLeader(t, topics...)
	buildAppend := func(topicCount, dataBytes int) event.Append {
		var events []event.Event
		for i := range event.MaxAppendEvents - event.MaxAutomaticTopics {
			events = append(events, event.Event{Topic: topics[i*topicCount/event.MaxAppendEvents].Name, Key: fmt.Append(nil, i), Data: make([]byte, dataBytes)})
		}
		for i := range event.MaxAutomaticTopics {
			events = append(events, event.Event{Topic: fmt.Sprintf("x%0248d", i)})
		}
		events[0].Topic = topics[topicCount-1].Name
		return newAppend(t, strings.Repeat("r", event.MaxRequestIDBytes), events...)
	}
	largest := buildAppend(maxLargeAppendTopics, 432)
	requireNoError(t, CheckAppend(&largest, leader.machine.GetConditionView()))
	// The fourth batch has children. Versions take the most that an append may have.
	for range 4 {
		draft := event.UnencodedBatch{Term: 1, Appends: []event.Append{largest}}
		draft.StateChanges.AddCursorMove(event.CursorMove{Name: string(bytes.Repeat([]byte{'c'}, event.MaxAppendVersionBytes))})
		leader.numberer.NumberBatch(&draft, leader.end.EndOffset+event.MaxAppendEvents, leader.machine.GetConditionView())
		leader.addBatch(&draft)
	}
	leader.applyBatches()
	var events []event.Event
	for _, topic := range topics {
		events = append(events, event.Event{Topic: topic.Name, Data: make([]byte, largeAppendBytes/maxLargeAppendTopics)})
	}
	if refused := newAppend(t, "wide", events...); !errors.Is(CheckAppend(&refused, leader.machine.GetConditionView()), problem.TooLarge) {
		t.Errorf("an append of %d bytes and %d topics is permitted", len(refused.Payload), len(topics))
	}
}

// BenchmarkNumberBatch numbers 512 events of 200 bytes. The topic has 12 partitions.
func BenchmarkNumberBatch(b *testing.B) {
	for _, load := range []struct {
		name, topic       string
		eventCount        int
		hasDense, isKeyed bool
	}{{"no-dense-topic", "scans", 1, false, true}, {"other-topic", "payments", 1, true, true}, {"keyed", "scans", 1, true, true}, {"kafka", "scans", 16, true, false}} {
		b.Run(load.name, func(b *testing.B) {
			const eventCount = 512
			leader := newTestLeader(b, service.Topic{Name: "scans", PartitionCount: 12, HasDenseOffsets: load.hasDense})
			var appends []event.Append
			for i := range eventCount / load.eventCount {
				content := event.Event{Topic: load.topic, Key: fmt.Append(nil, "parcel-", rand.N(1<<20)), Data: make([]byte, 200)}
				if !load.isKeyed {
					content.ProducerPartition = event.NewProducerPartition(rand.Int32N(12))
				}
				appends = append(appends, newAppend(b, fmt.Sprint(i), slices.Repeat([]event.Event{content}, load.eventCount)...))
			}
			view, entryBytes := leader.machine.GetConditionView(), 0
			for endOffset := event.Offset(eventCount); b.Loop(); endOffset += eventCount {
				draft := event.UnencodedBatch{Appends: appends}
				leader.numberer.NumberBatch(&draft, endOffset, view)
				entryBytes += draft.DenseEntry.Len()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/eventCount, "ns/event")
			b.ReportMetric(float64(entryBytes)/float64(b.N)/eventCount, "bytes/event")
		})
	}
}
