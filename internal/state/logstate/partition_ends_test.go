package logstate

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func (m *testMachine) commitDraft(draft event.UnencodedBatch) event.Batch {
	batch := draft.Encode(event.CodecNone).AttachTo(m.LogPosition())
	if err := m.Apply(batch); err != nil {
		m.t.Fatal(err)
	}
	snapshot := m.Encode()
	decoded, err := Decode(snapshot)
	if err != nil || !bytes.Equal(decoded.Encode(), snapshot) {
		m.t.Fatalf("the snapshot changes in a round trip, with the error %v", err)
	}
	m.Machine = decoded
	return batch
}

func (m *testMachine) getPartitionCount(name string) int {
	registered, _ := DecodeTopic(m.entries[TopicPrefix+name])
	return registered.PartitionCount
}

func drawAppends(r *rapid.T, names []string) (appends []event.Append) {
	for range rapid.IntRange(1, 4).Draw(r, "append count") {
		events := rapid.SliceOfN(rapid.Custom(func(r *rapid.T) event.Event {
			return event.Event{
				Topic:             rapid.SampledFrom(append(names, "")).Draw(r, "topic"),
				Key:               rapid.SampledFrom([][]byte{nil, {}, {1}, {2}, {3}}).Draw(r, "key"),
				ProducerPartition: event.NewProducerPartition(rapid.SampledFrom([]int32{-1, -1, 0, 17}).Draw(r, "partition")),
			}
		}), 1, 5).Draw(r, "events")
		request, err := event.NewAppend(fmt.Sprint(rapid.IntRange(0, 99).Draw(r, "request ID")), "", events...)
		if err != nil {
			r.Fatal(err)
		}
		appends = append(appends, request)
	}
	return appends
}

// The leader may know a topic's partition count, lack it, or have a wrong one, and may not know the feature level yet.
func TestPartitionEndsAgreeWithTheDecodedEvents(t *testing.T) {
	names := []string{"scans", "payments", "refunds"}
	rapid.Check(t, func(r *rapid.T) {
		m, countedFrom := newTestMachine(t), map[string]event.Offset{}
		var records []event.Record
		commitAppends := func(r *rapid.T, findCount func(string) int, isCounted bool) {
			batch := m.commitDraft(event.UnencodedBatch{Appends: drawAppends(r, names), FindPartitionCount: findCount})
			for record, err := range batch.Records(0, batch.EndOffset()) {
				if err != nil {
					r.Fatal(err)
				}
				if records = append(records, record); !isCounted {
					countedFrom[record.Topic] = batch.EndOffset()
				}
			}
		}
		r.Repeat(map[string]func(*rapid.T){
			"known counts":   func(r *rapid.T) { commitAppends(r, m.getPartitionCount, true) },
			"unknown counts": func(r *rapid.T) { commitAppends(r, func(string) int { return 0 }, true) },
			"wrong counts":   func(r *rapid.T) { commitAppends(r, func(string) int { return 200 }, false) },
			"no summary":     func(r *rapid.T) { commitAppends(r, nil, false) },
			"create": func(r *rapid.T) {
				record := m.newTopicCreation(rapid.SampledFrom(names).Draw(r, "topic"), rapid.IntRange(1, 7).Draw(r, "partition count"))
				m.commitDraft(event.UnencodedBatch{ControlRecords: []event.ControlRecord{record}})
			},
			"raise level": func(*rapid.T) {
				for _, name := range names {
					if m.FeatureLevel() < wire.FeatureLevel4 && m.getPartitionCount(name) > 0 {
						countedFrom[name] = m.LogPosition().EndOffset
					}
				}
				m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel4})
			},
			"": func(r *rapid.T) {
				for _, name := range names {
					ends, partitionCount, expectedFrom := m.GetTopicEnds(name), m.getPartitionCount(name), countedFrom[name]
					if m.FeatureLevel() < wire.FeatureLevel4 || partitionCount == 0 {
						expectedFrom = m.LogPosition().EndOffset
					}
					expected := make([]service.PartitionEnd, partitionCount)
					for _, record := range records[expectedFrom:] {
						if record.Topic == name {
							current := &expected[record.GetPartition(partitionCount)]
							*current = service.PartitionEnd{EventCount: current.EventCount + 1, EndOffset: record.Offset + 1}
						}
					}
					for index := range expected {
						if ends.CountedFrom != expectedFrom || ends.GetPartition(event.Partition(index)) != expected[index] {
							r.Fatalf("%s has %+v, expected %+v from offset %d", name, ends, expected, expectedFrom)
						}
					}
				}
			},
		})
	})
}

func TestTopicWithEventsBeforeItsCreationIsCountedFromThere(t *testing.T) {
	m := newTestMachine(t)
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel4})
	events := make([]event.Event, event.MaxAutomaticTopics+1)
	for i := range events {
		events[i] = event.Event{Topic: fmt.Sprint(i), ProducerPartition: event.NewProducerPartition(0)}
	}
	request, _ := event.NewAppend("id", "", events...)
	draft, name := event.UnencodedBatch{Appends: []event.Append{request}, FindPartitionCount: m.getPartitionCount}, events[len(events)-1].Topic
	m.commitDraft(draft)
	m.commitRecords(nil, m.newTopicCreation(name, 1))
	m.commitDraft(draft)
	expected := service.PartitionEnd{EventCount: 1, EndOffset: event.Offset(2 * len(events))}
	if ends := m.GetTopicEnds(name); int(ends.CountedFrom) != len(events) || ends.GetPartition(0) != expected {
		t.Errorf("the topic has %+v, expected %+v from offset %d", ends, expected, len(events))
	}
	// The extension of this batch omits the topic.
	draft.FindPartitionCount = nil
	m.commitDraft(draft)
	if ends := m.GetTopicEnds(name); ends.CountedFrom != ends.LogEnd || ends.Partitions != nil {
		t.Errorf("after a batch without a summary the topic has %+v, expected no counted event", ends)
	}
}

// version3Leader refuses every call, while its log grows.
type version3Leader struct{ logEnd event.Offset }

func (l *version3Leader) ConfirmCommit(context.Context) (event.LogPosition, error) {
	return event.LogPosition{EndOffset: l.logEnd}, nil
}

func (l *version3Leader) CallState(context.Context, []byte) ([]byte, error) {
	l.logEnd++
	return nil, problem.InvalidRequest
}

func TestLeaderOfWireVersion3CountsNoEvent(t *testing.T) {
	finder := EndFinder{Uplink: &version3Leader{logEnd: 7}, GetFeatureLevel: func() wire.FeatureLevel { return wire.FeatureLevel3 }}
	if ends, err := finder.FindPartitionEnds(t.Context(), []string{"a", "b"}); err != nil || len(ends) != 2 || ends[1].CountedFrom != 7 {
		t.Errorf("got %+v and the error %v, expected two topics that are counted from offset 7", ends, err)
	}
}

// Each batch has 24 partitions.
func BenchmarkApplyPartitionSummary(b *testing.B) {
	m := newTestMachine(b)
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel4})
	var events []event.Event
	for index := range int32(24) {
		events = append(events, event.Event{Topic: fmt.Sprint("topic-", index/12), ProducerPartition: event.NewProducerPartition(index)})
	}
	request, _ := event.NewAppend("id", "", events...)
	draft := event.UnencodedBatch{Appends: []event.Append{request}, FindPartitionCount: func(string) int { return 12 }}
	for detached := draft.Encode(event.CodecNone); b.Loop(); {
		if err := m.Apply(detached.AttachTo(m.LogPosition())); err != nil {
			b.Fatal(err)
		}
	}
}

func TestEventRegistersNoReservedTopicFromLevel4(t *testing.T) {
	m := newTestMachine(t)
	m.commitEvents("__transaction_state")
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel4})
	m.commitEvents("__consumer_offsets")
	if entries := m.List(TopicPrefix); len(entries) != 1 || entries[0].Key != TopicPrefix+"__transaction_state" {
		t.Errorf("the topics are %+v, expected only the one that voters of level 3 register too", entries)
	}
}
