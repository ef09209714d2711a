package logstate

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func (m *testMachine) commitEvent(topic string, level wire.FeatureLevel) event.LogPosition {
	request, _ := event.NewAppend("id", "", event.Event{Topic: topic, ProducerPartition: event.NewProducerPartition(0)})
	return m.commitDraft(event.UnencodedBatch{Appends: []event.Append{request}, FeatureLevel: level, FindPartitionCount: m.getPartitionCount}).LogPosition()
}

func (m *testMachine) commitTrim(expected error, last event.LogPosition, namedCursors ...string) {
	m.t.Helper()
	m.commitRecords(expected, m.newRecord(TrimKey, EncodeTrim(last, namedCursors)))
}

func TestTrimNeedsLevel4AndACommittedBatchAfterTheStart(t *testing.T) {
	m := newTestMachine(t)
	first := m.commitEvent("", wire.FeatureLevel3)
	m.commitTrim(problem.VersionConflict, first)
	second := m.commitEvent("", wire.FeatureLevel4)
	m.commitTrim(problem.VersionConflict, event.LogPosition{Index: 99, EndOffset: 2})
	m.commitTrim(nil, second)
	m.commitTrim(problem.VersionConflict, first)
	m.commitRecords(problem.VersionConflict, m.newRecord(TrimKey, nil))
	if m.GetTrim().Last != second {
		t.Errorf("the trim is %+v, expected it to end with %+v", m.GetTrim(), second)
	}
}

func TestTrimStopsOnlyAtCursorsThatWouldLoseEvents(t *testing.T) {
	m := newTestMachine(t)
	var last event.LogPosition
	for _, topic := range []string{"", "idle", "busy", "busy", "late"} {
		last = m.commitEvent(topic, wire.FeatureLevel4)
	}
	for name, nextOffset := range map[string]byte{"done": 5, "report": 1, "group@idle:0": 2, "group@idle:1": 0, "group@busy:0": 3, "other@late:0": 0} {
		m.commitRecords(nil, m.newRecord(CursorPrefix+name, []byte{1, nextOffset}))
	}
	expected := []service.PassedCursor{{Name: "other@late:0"}, {Name: "report", NextOffset: 1}, {Name: "group@busy:0", NextOffset: 3}}
	if actual := m.ListPassedCursors(TrimRecord{Last: last}); !slices.Equal(actual, expected) {
		t.Fatalf("the trim would pass %+v, expected %+v", actual, expected)
	}
	m.commitTrim(problem.VersionConflict, last, "report", "other")
	m.commitTrim(nil, last, "report", "other", "group@busy:0")

	// The partition that was read to its end is in range, and protects its next record. The passed cursors stop no further trim.
	last = m.commitEvent("idle", wire.FeatureLevel4)
	if actual := m.GetTopicEnds("idle").GetStartOffset(0); actual != 2 {
		t.Errorf("the idle partition starts at offset %d, expected 2", actual)
	}
	expected = []service.PassedCursor{{Name: "group@idle:0", NextOffset: 2}, {Name: "done", NextOffset: 5}}
	if actual := m.ListPassedCursors(TrimRecord{Last: last}); !slices.Equal(actual, expected) {
		t.Errorf("the next trim would pass %+v, expected %+v", actual, expected)
	}
}
