package logstate

import (
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

var (
	deletedTopic = service.Topic{PartitionCount: 1, Generation: 1, IsDeleted: true}
	grownTopic   = service.Topic{PartitionCount: 3}.WithPartitionCount(5, 0)
)

// newMachineWithTopic has two events in the topic scans, which has 3 partitions.
func newMachineWithTopic(t *testing.T) *testMachine {
	m := newTestMachine(t)
	m.featureLevel = wire.FeatureLevel4
	m.commitRecords(nil, m.newTopicCreation("scans", 3))
	m.commitEvents("scans", "scans")
	return m
}

func (m *testMachine) newTopicChange(name string, changed service.Topic) event.ControlRecord {
	record := m.newRecord(TopicPrefix+name, EncodeTopic(changed))
	record.Condition = event.StateCondition{Key: record.Key, Version: m.entries[record.Key].Version}
	return record
}

func TestTopicChangesTakeTheOffsetOfTheirRecord(t *testing.T) {
	m := newMachineWithTopic(t)
	m.commitRecords(nil, m.newTopicChange("scans", grownTopic))
	m.expectValue(TopicPrefix+"scans", EncodeTopic(service.Topic{PartitionCount: 3}.WithPartitionCount(5, 2)))
	m.commitEvents("scans")
	index := m.commitRecords(nil, m.newTopicChange("scans", deletedTopic))
	m.expectValue(TopicPrefix+"scans", EncodeTopic(service.Topic{PartitionCount: 1, FirstOffset: 3, Generation: 1, IsDeleted: true}))
	if view := m.GetConditionView(); !view.IsDeleted("scans") || view.GetTopicChangeIndex() != index {
		t.Errorf("the view has IsDeleted=%t and the change index %d, expected true and %d", view.IsDeleted("scans"), view.GetTopicChangeIndex(), index)
	}
	if ends := m.GetTopicEnds("scans"); ends.Generation != 1 || ends.CountedFrom != 0 || len(ends.Partitions) > 0 {
		t.Errorf("the ends are %+v, expected no event in generation 1", ends)
	}
}

func TestStateRefusesAnyOtherChangeOfATopic(t *testing.T) {
	m := newMachineWithTopic(t)
	m.commitRecords(nil, m.newTopicChange("payments", service.Topic{PartitionCount: 3, IsVersioned: true}))
	m.commitRecords(problem.VersionConflict, m.newRecord(TopicPrefix+"scans", nil))
	for _, changed := range []service.Topic{{PartitionCount: 5}, grownTopic.WithPartitionCount(3, 0), grownTopic.WithPartitionCount(2, 0)} {
		m.commitRecords(problem.VersionConflict, m.newTopicChange("scans", changed))
	}
	for _, changed := range []service.Topic{deletedTopic, grownTopic} {
		m.commitRecords(problem.VersionConflict, m.newTopicChange("payments", changed))
		m.commitRecords(problem.VersionConflict, m.newTopicChange("absent", changed))
	}
	m.commitRecords(nil, m.newTopicChange("scans", deletedTopic))
	for _, changed := range []service.Topic{deletedTopic, grownTopic, {PartitionCount: 3}, {PartitionCount: 3, Generation: 1}, {PartitionCount: 1, IsVersioned: true}} {
		m.commitRecords(problem.VersionConflict, m.newTopicChange("scans", changed))
		m.commitRecords(problem.VersionConflict, m.newRecord(TopicPrefix+"scans", EncodeTopic(changed)))
	}
	m.commitRecords(problem.VersionConflict, m.newRecord(TopicPrefix+"scans", nil))
}

func TestDeletionOfATopicRemovesAndRefusesItsCommits(t *testing.T) {
	m := newMachineWithTopic(t)
	commitOffset := func(expected error, name string, value CursorValue) {
		t.Helper()
		m.commitRecords(expected, m.newRecord(CursorPrefix+name, value.Encode()))
	}
	kept := CursorValue{NextOffset: 1}
	for _, name := range []string{"billing@scans:0", "billing@scans-2:0", "billing@scans:0@other:1", "scans"} {
		commitOffset(nil, name, kept)
	}
	commitOffset(nil, "owned@scans:2", CursorValue{NextOffset: 1, Owner: "billing"})
	m.commitRecords(nil, m.newTopicChange("scans", deletedTopic))
	m.expectValue(CursorPrefix+"billing@scans:0", nil)
	m.expectValue(CursorPrefix+"owned@scans:2", CursorValue{NextOffset: 2, Owner: "billing", HasNoKafkaOffset: true}.Encode())
	for _, name := range []string{"billing@scans-2:0", "billing@scans:0@other:1", "scans"} {
		m.expectValue(CursorPrefix+name, kept.Encode())
		commitOffset(nil, name, CursorValue{NextOffset: 4})
	}
	m.commitEvents("", "")
	if passed := m.ListPassedCursors(4); len(passed) > 0 {
		t.Errorf("the cursors %+v prevent a trim", passed)
	}
	for _, offset := range []event.Offset{0, 2, 4} {
		commitOffset(problem.NotFound, "billing@scans:0", CursorValue{NextOffset: offset})
	}
}

func TestGatewayChangesATopicOnlyWithTheNoteOfAnAdmin(t *testing.T) {
	m, admin := newMachineWithTopic(t), event.Actor{TokenID: "1", IsAdmin: true}
	for _, test := range []struct {
		changed  service.Topic
		note     *event.AuditNote
		expected error
	}{
		{deletedTopic, &event.AuditNote{Actor: admin, Action: event.AuditTopicDelete, Target: "scans"}, nil},
		{grownTopic, &event.AuditNote{Actor: admin, Action: event.AuditTopicAddPartitions, Target: "scans"}, nil},
		{deletedTopic, nil, problem.Forbidden},
		{deletedTopic, &event.AuditNote{Actor: event.Actor{TokenID: "1"}, Action: event.AuditTopicDelete, Target: "scans"}, problem.Forbidden},
		{deletedTopic, &event.AuditNote{Actor: admin, Action: event.AuditTopicCreate, Target: "scans"}, problem.Forbidden},
		{deletedTopic, &event.AuditNote{Actor: admin, Action: event.AuditTopicDelete, Target: "other"}, problem.Forbidden},
	} {
		record, request := m.newTopicChange("scans", test.changed), wire.Encoder{Buffer: []byte{operationWrite}}
		record.Audit = test.note
		record.Encode(&request)
		if err := AuthorizeCall(service.RoleGateway, request.Buffer); !errors.Is(err, test.expected) {
			t.Errorf("%+v with the note %+v has the error %v, expected %v", test.changed, test.note, err, test.expected)
		}
	}
}
