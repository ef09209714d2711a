package logstate

import (
	"errors"
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// commitEvents applies a batch with one event for each of topics.
func (m *testMachine) commitEvents(topics ...string) {
	var events []event.Event
	for _, topic := range topics {
		events = append(events, event.Event{Topic: topic})
	}
	request, appendErr := event.NewAppend("id", "", events...)
	applyErr := m.Apply(event.BuildBatch(m.LogPosition(), 1, 0, 0, []event.Append{request}))
	decoded, err := Decode(m.Encode())
	if err = errors.Join(appendErr, applyErr, err); err != nil {
		m.t.Fatal(err)
	}
	m.Machine = decoded
}

func (m *testMachine) newTopicCreation(name string, partitionCount int) event.ControlRecord {
	record := m.newRecord(TopicPrefix+name, EncodeTopic(service.Topic{PartitionCount: partitionCount}))
	record.Condition.Key = record.Key
	return record
}

func TestFirstOfCreationAndEventFixesThePartitionCount(t *testing.T) {
	m := newTestMachine(t)
	m.commitRecords(nil, m.newTopicCreation("created", 3))
	m.commitEvents("", "created")
	delayed := m.newTopicCreation("automatic", 3)
	m.commitEvents("created", "automatic")
	m.commitRecords(problem.VersionConflict, delayed)
	m.commitEvents("automatic")
	m.expectValue(TopicPrefix+"created", EncodeTopic(service.Topic{PartitionCount: 3}))
	m.expectValue(TopicPrefix+"automatic", EncodeTopic(service.Topic{PartitionCount: service.DefaultPartitionCount, FirstOffset: 2}))
}

func TestEventsLeavePartOfTheTopicQuotaToAdmins(t *testing.T) {
	m := newTestMachine(t)
	var names []string
	for number := range event.MaxAutomaticTopics + 1 {
		names = append(names, fmt.Sprintf("%0*d", event.MaxTopicBytes, number))
	}
	m.commitEvents(names...)
	m.commitEvents("late")
	if count := len(m.List(TopicPrefix)); count != event.MaxAutomaticTopics {
		t.Errorf("%d topics exist, expected %d", count, event.MaxAutomaticTopics)
	}
	m.commitRecords(nil, m.newTopicCreation("late", event.MaxPartitionCount))
}

func TestGatewayMayCreateButNotChangeATopic(t *testing.T) {
	m := newTestMachine(t)
	for expected, record := range map[error]event.ControlRecord{nil: m.newTopicCreation("scans", 3), problem.Forbidden: m.newRecord(TopicPrefix+"scans", nil)} {
		request := wire.Encoder{Buffer: []byte{operationWrite}}
		record.Encode(&request)
		if err := AuthorizeCall(service.RoleGateway, request.Buffer); !errors.Is(err, expected) {
			t.Errorf("%+v has the error %v, expected %v", record, err, expected)
		}
	}
}

func FuzzDecodeTopic(f *testing.F) {
	f.Add(EncodeTopic(service.Topic{PartitionCount: 12, FirstOffset: 1 << 40}))
	f.Add([]byte{1, 0, 0})
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := DecodeTopic(service.StateEntry{Value: value}); err == nil && (decoded.PartitionCount < 1 || string(EncodeTopic(decoded)) != string(value)) {
			t.Fatalf("%q decodes to %+v", value, decoded)
		}
	})
}

func TestTopicWithEventsFromBeforeLevel4CannotBecomeVersioned(t *testing.T) {
	for otherCount, expected := range map[int]error{event.MaxAutomaticTopics: problem.VersionConflict, event.MaxAutomaticTopics - 2: nil} {
		m := newTestMachine(t)
		var names []string
		for number := range otherCount {
			names = append(names, fmt.Sprint("scans-", number))
		}
		m.commitEvents(names...)
		if expected != nil {
			m.commitEvents("payments")
		}
		draft := event.UnencodedBatch{Term: 1, FeatureLevel: wire.FeatureLevel4}
		if err := m.Apply(draft.Encode(event.CodecNone).AttachTo(m.LogPosition())); err != nil {
			t.Fatal(err)
		}
		m.commitRecords(nil, m.newTopicCreation("unversioned", 1))
		m.commitRecords(expected, m.newRecord(TopicPrefix+"payments", EncodeTopic(service.Topic{PartitionCount: 1, IsVersioned: true})))
	}
}

// commitWideBatch applies a batch whose list of topics is full with firstTopic and others, and so omits "payments".
func (m *testMachine) commitWideBatch(firstTopic string) {
	names := []string{firstTopic}
	for number := range event.MaxAutomaticTopics - 1 {
		names = append(names, fmt.Sprint("scans-", number))
	}
	m.commitEvents(append(names, "payments")...)
}

func TestTopicThatABatchDoesNotListKeepsItsEvents(t *testing.T) {
	for _, firstTopic := range []string{"first", "__consumer_offsets"} {
		for _, level := range []wire.FeatureLevel{wire.FeatureLevel4, wire.FeatureLevel5} {
			for _, isCreatedByEvent := range []bool{false, true} {
				m := newTestMachine(t)
				m.raiseLevel(level)
				m.commitWideBatch(firstTopic)
				if _, exists := m.Get(TopicPrefix + "payments"); exists && level == wire.FeatureLevel4 {
					t.Fatal("level 4 has registered the topic, which v0.4.0 does not")
				}
				m.raiseLevel(wire.FeatureLevel5)
				createTopic := func(expected error, created service.Topic) {
					record := m.newRecord(TopicPrefix+"payments", EncodeTopic(created))
					record.Condition.Key = record.Key
					m.commitRecords(expected, record)
				}
				createTopic(problem.VersionConflict, service.Topic{PartitionCount: 1, IsVersioned: true})
				if isCreatedByEvent {
					m.commitEvents("payments")
				}
				if _, exists := m.Get(TopicPrefix + "payments"); !exists {
					createTopic(nil, service.Topic{PartitionCount: 1, FirstOffset: m.LogPosition().EndOffset})
				}
				entry, _ := m.Get(TopicPrefix + "payments")
				if registered, err := DecodeTopic(entry); err != nil || registered.FirstOffset != 0 {
					t.Errorf("after %q at level %d, the topic is %+v with the error %v, expected the first offset 0", firstTopic, level, registered, err)
				}
			}
		}
	}
}

func TestWideBatchLeavesOtherNamesForVersionedTopics(t *testing.T) {
	m := newTestMachine(t)
	m.raiseLevel(wire.FeatureLevel5)
	m.commitWideBatch("first")
	m.commitRecords(nil, m.newRecord(TopicPrefix+"ledger", EncodeTopic(service.Topic{PartitionCount: 1, IsVersioned: true})))
}
