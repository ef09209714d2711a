package logstate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// trimModel keeps every event, and so knows what each trim removes.
type trimModel struct {
	*testMachine
	batches []event.Batch
	events  []event.Record
	// cursors has the readers' offsets, and isPassed those from which a trim has removed events.
	cursors  map[string]event.Offset
	isPassed map[string]bool
	// passEnds has the end of the log at which a trim passed a group's partition, and resumedFrom those whose group has saved a cursor since.
	passEnds, resumedFrom map[string]event.Offset
	// isExact holds while each search has been complete.
	isExact bool
}

func newTrimModel(t testing.TB) *trimModel {
	return &trimModel{testMachine: newTestMachine(t), cursors: map[string]event.Offset{}, isPassed: map[string]bool{}, isExact: true,
		passEnds: map[string]event.Offset{}, resumedFrom: map[string]event.Offset{}}
}

func (m *trimModel) appendEvents(topic string, partition int32, count int) {
	added := event.Event{Topic: topic, ProducerPartition: event.NewProducerPartition(partition)}
	request, _ := event.NewAppend("id", "", slices.Repeat([]event.Event{added}, count)...)
	draft := event.UnencodedBatch{Appends: []event.Append{request}}
	if m.featureLevel >= wire.FeatureLevel4 {
		draft.FindPartitionCount = m.getPartitionCount
	}
	batch := m.commitDraft(draft)
	m.batches = append(m.batches, batch)
	m.events, _ = batch.AppendRecords(m.events, batch.FirstOffset(), batch.EndOffset())
}

func (m *trimModel) setCursor(name string, nextOffset event.Offset) {
	m.commitRecords(nil, m.newRecord(CursorPrefix+name, CursorValue{NextOffset: nextOffset}.Encode()))
	m.cursors[name], m.isPassed[name] = nextOffset, false
	delete(m.passEnds, name)
	delete(m.resumedFrom, name)
	group, _, _ := ParseCursorName(name)
	for _, passedName := range ListGroupNames(slices.Collect(maps.Keys(m.passEnds)), group) {
		m.isPassed[passedName], m.resumedFrom[passedName] = false, m.passEnds[passedName]
	}
}

// planTrim cannot read the events before firstReadable.
func (m *trimModel) planTrim(draft TrimRecord, firstReadable event.Offset) TrimRecord {
	return m.NewStartSearch(draft).CompleteRecord(context.Background(), func(_ context.Context, from, _ event.Offset) ([]event.Batch, func(), error) {
		if from < firstReadable {
			return nil, nil, errors.New("the object is lost")
		}
		index := slices.IndexFunc(m.batches, func(batch event.Batch) bool { return batch.EndOffset() > from })
		return m.batches[index:min(index+2, len(m.batches))], func() {}, nil
	}, time.Hour)
}

// findEnd returns the offset after the partition's last event in [from, end), or 0.
func (m *trimModel) findEnd(topic string, partition int32, from, end event.Offset) event.Offset {
	for offset := end; offset > from; offset-- {
		if record := &m.events[offset-1]; topic == event.WholeLogTopic || record.Topic == topic && record.GetPartition(service.DefaultPartitionCount) == event.Partition(partition) {
			return offset
		}
	}
	return 0
}

func (m *trimModel) listLosingReaders(startOffset event.Offset) (names []string) {
	readers := map[string]event.Offset{}
	for name := range m.cursors {
		if group, topic, _ := ParseCursorName(name); topic != event.WholeLogTopic {
			for partition := range int32(service.DefaultPartitionCount) {
				readers[FormatCursorName(group, topic, partition)] = 0
			}
		}
	}
	maps.Copy(readers, m.cursors)
	for name, offset := range m.resumedFrom {
		readers[name] = max(offset, m.cursors[name])
	}
	for name, nextOffset := range readers {
		if _, topic, partition := ParseCursorName(name); !m.isPassed[name] && m.findEnd(topic, partition, max(nextOffset, m.trim.Last.EndOffset), startOffset) > 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func listPassedNames(m *Machine, record TrimRecord) (names []string) {
	for _, passed := range m.ListPassedCursors(record) {
		names = append(names, passed.Name)
	}
	slices.Sort(names)
	return names
}

func TestTrimsOfLevel5KnowWhatEachReaderLoses(t *testing.T) {
	topics := []string{"scans", "claims"}
	rapid.Check(t, func(r *rapid.T) {
		m := newTrimModel(t)
		appendEvents := func(r *rapid.T) {
			m.appendEvents(rapid.SampledFrom(append(topics, "other")).Draw(r, "topic"), rapid.Int32Range(0, 2).Draw(r, "partition"), rapid.SampledFrom([]int{1, 1, 2, 2, 300}).Draw(r, "count"))
		}
		m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel3})
		for range rapid.IntRange(0, 5).Draw(r, "uncounted batches") {
			appendEvents(r)
		}
		m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel5})
		for _, topic := range topics {
			m.appendEvents(topic, 0, 1)
		}
		r.Repeat(map[string]func(*rapid.T){
			"append": appendEvents,
			"save": func(r *rapid.T) {
				name := rapid.SampledFrom([]string{"report", "group@scans:0", "group@scans:1", "group@claims:2", "other@claims:0"}).Draw(r, "cursor")
				m.setCursor(name, rapid.SampledFrom(m.batches).Draw(r, "batch").EndOffset()*event.Offset(rapid.IntRange(0, 1).Draw(r, "factor")))
			},
			"trim": func(r *rapid.T) {
				last := rapid.SampledFrom(m.batches).Draw(r, "last").LogPosition()
				if last.Index <= m.trim.Last.Index {
					r.Skip()
				}
				firstReadable := rapid.SampledFrom([]event.Offset{0, 0, 0, 0, last.EndOffset / 2}).Draw(r, "first readable")
				record := m.planTrim(TrimRecord{Last: last, NamedCursors: rapid.SliceOfN(rapid.SampledFrom([]string{"report", "group", "other"}), 0, 5).Draw(r, "named")}, firstReadable)
				if appendEvents(r); firstReadable > 0 {
					m.isExact = false
				}
				expected, actual := m.listLosingReaders(last.EndOffset), listPassedNames(m.Machine, record)
				if m.isExact && !slices.Equal(actual, expected) || slices.ContainsFunc(expected, func(name string) bool { return !slices.Contains(actual, name) }) {
					r.Fatalf("the trim lists %q, and %q lose events", actual, expected)
				}
				if slices.ContainsFunc(actual, func(name string) bool { return !IsCursorNamed(name, record.NamedCursors) }) {
					m.commitRecords(problem.VersionConflict, m.newRecord(TrimKey, record.Encode()))
					return
				}
				m.commitRecords(nil, m.newRecord(TrimKey, record.Encode()))
				for _, name := range actual {
					m.isPassed[name] = true
					if _, hasOffset := m.cursors[name]; !hasOffset || strings.Contains(name, "@") {
						m.passEnds[name] = m.logPosition.EndOffset
					}
				}
				for _, topic := range topics {
					for partition := range int32(4) {
						expected, actual := m.findEnd(topic, partition, 0, last.EndOffset), m.GetTopicEnds(topic).GetStartOffset(event.Partition(partition))
						if actual < expected || actual > last.EndOffset || m.isExact && actual != expected {
							r.Fatalf("partition %d of %s starts at offset %d, and its removed events end at %d", partition, topic, actual, expected)
						}
					}
				}
			},
		})
	})
}

func TestTrimInALongGapNeedsNoSearch(t *testing.T) {
	m := newTrimModel(t)
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel5})
	var lastBatches []event.Batch
	var expectedStarts []event.Offset
	// The second gap is the shortest, and is dropped.
	for _, batchCount := range []int{3, 2, 3, 3, 3, 0} {
		m.appendEvents("scans", 1, 1)
		expectedStarts = append(expectedStarts, m.logPosition.EndOffset)
		for range batchCount {
			m.appendEvents("", 0, minGapEvents/2)
		}
		lastBatches = append(lastBatches, m.batches[len(m.batches)-1])
	}
	expectedStarts[1] = lastBatches[1].EndOffset()
	for i, last := range lastBatches {
		m.commitRecords(nil, m.newRecord(TrimKey, m.planTrim(TrimRecord{Last: last.LogPosition()}, m.logPosition.EndOffset).Encode()))
		if actual := m.GetTopicEnds("scans").GetStartOffset(1); actual != expectedStarts[i] {
			t.Errorf("after trim %d the partition starts at offset %d, expected %d", i, actual, expectedStarts[i])
		}
	}
	if gaps := m.topicEnds["scans"].getGaps(1); len(gaps) > 0 {
		t.Errorf("the trimmed gaps %v remain", gaps)
	}
}

func TestRiseToLevel5ProtectsCursorsBelowTheStart(t *testing.T) {
	m := newTrimModel(t)
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel4})
	m.appendEvents("scans", 0, 2)
	m.setCursor("passed", 0)
	last := m.batches[0].LogPosition()
	m.commitRecords(problem.VersionConflict, m.newRecord(TrimKey, TrimRecord{Last: last, NamedCursors: []string{"passed"}, PlanIndex: 1}.Encode()))
	m.commitTrim(nil, last, "passed", "recreated")
	for _, name := range []string{"created", "recreated", "group@scans:0"} {
		m.setCursor(name, 0)
	}
	m.appendEvents("scans", 0, 2)
	record := TrimRecord{Last: m.batches[1].LogPosition()}
	if actual := listPassedNames(m.Machine, record); len(actual) > 0 {
		t.Errorf("level 4 stops at %q, unlike release v0.4.0", actual)
	}
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel5})
	if actual, expected := listPassedNames(m.Machine, record), []string{"created", "group@scans:0", "recreated"}; !slices.Equal(actual, expected) {
		t.Errorf("level 5 stops at %q, expected %q", actual, expected)
	}
}

func TestTrimProtectsSubscriptionsAndIgnoresRemovedKafkaOffsets(t *testing.T) {
	m := newTrimModel(t)
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel5})
	m.appendEvents("scans", 3, 2)
	for _, name := range []string{"reset", "reset@scans:3", "running@claims:0"} {
		m.commitRecords(nil, m.newRecord(CursorPrefix+name, CursorValue{Owner: "app", HasNoKafkaOffset: true}.Encode()))
	}
	record := m.planTrim(TrimRecord{Last: m.batches[0].LogPosition(), Subscriptions: []Subscription{{"running", "scans"}}, NamedCursors: []string{"running"}}, 0)
	if actual := listPassedNames(m.Machine, record); !slices.Equal(actual, []string{"running@scans:3"}) {
		t.Errorf("the trim lists %q, expected only the running group", actual)
	}
	m.commitRecords(nil, m.newRecord(TrimKey, record.Encode()))
	m.expectValue(CursorPrefix+"running@scans:3", CursorValue{Owner: "app", HasNoKafkaOffset: true, IsPassed: true, PassEndOffset: 2, PassIndex: 6}.Encode())
}

func TestTrimRecordOmitsTheTopicsThatDoNotFit(t *testing.T) {
	m := newTrimModel(t)
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel5})
	formatTopic := func(number int) string { return fmt.Sprintf("%s%03d", strings.Repeat("t", 240), number) }
	const topicCount = 300
	for number := range 2 * topicCount {
		m.appendEvents(formatTopic(number%topicCount), 0, 1)
	}
	m.commitRecords(nil, m.newRecord(TrimKey, m.planTrim(TrimRecord{Last: m.batches[topicCount-1].LogPosition()}, 0).Encode()))
	if first, omitted := m.GetTopicEnds(formatTopic(0)).GetStartOffset(0), m.GetTopicEnds(formatTopic(topicCount-2)).GetStartOffset(0); first != 1 || omitted != topicCount {
		t.Errorf("the topics start at the offsets %d and %d, expected 1 and %d", first, omitted, topicCount)
	}
}

func TestTrimThatPassesACursorEndsItsRewind(t *testing.T) {
	m := newTrimModel(t)
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel5})
	m.appendEvents("scans", 0, 2)
	for _, name := range []string{"group@scans:0", "group@scans:1"} {
		m.commitRecords(nil, m.newRecord(CursorPrefix+name, CursorValue{IsRewound: true}.Encode()))
	}
	m.commitRecords(nil, m.newRecord(TrimKey, m.planTrim(TrimRecord{Last: m.batches[0].LogPosition(), NamedCursors: []string{"group"}}, 0).Encode()))
	m.expectValue(CursorPrefix+"group@scans:0", CursorValue{IsPassed: true, PassEndOffset: 2, PassIndex: 5}.Encode())
	m.expectValue(CursorPrefix+"group@scans:1", CursorValue{IsRewound: true}.Encode())
}

func TestPassOfAPartitionWithoutAnOffsetEndsAfterACommit(t *testing.T) {
	m := newTrimModel(t)
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel5})
	m.setCursor("group@scans:0", 0)
	for i, step := range []struct {
		names         []string
		commits       bool
		expectedError error
	}{
		{names: []string{"group@scans:1"}},
		{},
		{commits: true, expectedError: problem.VersionConflict},
		{names: []string{"group"}},
		{commits: true, expectedError: problem.VersionConflict},
		{names: []string{"group@scans:1"}},
		{commits: true},
	} {
		t.Logf("step %d", i)
		if m.appendEvents("scans", 1, 1); step.commits {
			m.setCursor("group@scans:0", 0)
		}
		record := m.planTrim(TrimRecord{Last: m.batches[i].LogPosition(), NamedCursors: step.names}, 0)
		m.commitRecords(step.expectedError, m.newRecord(TrimKey, record.Encode()))
	}
}

func TestRunningNamesEndWithARestartOrACommit(t *testing.T) {
	m := newTrimModel(t)
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel5})
	m.appendEvents("scans", 0, 1)
	names := []string{"committed", "restarted@scans:0", "restarted-2"}
	m.commitRecords(nil, m.newRecord(TrimKey, m.planTrim(TrimRecord{Last: m.batches[0].LogPosition(), NamedCursors: names, RunningNames: names}, 0).Encode()))
	trim := m.GetTrim()
	m.setCursor("committed@scans:1", 1)
	m.commitRecords(nil, m.newRecord(KafkaGroupPrefix+"restarted", []byte{1}))
	if actual := m.GetTrimRecord().RunningNames; !slices.Equal(actual, names[2:]) || FindTrim(m.entries[TrimKey]) != trim {
		t.Errorf("the trim is %+v with the running names %q, expected %+v and %q", FindTrim(m.entries[TrimKey]), actual, trim, names[2:])
	}
}

func TestBatchWithoutASummaryKeepsThePartitionStarts(t *testing.T) {
	m := newTrimModel(t)
	m.commitDraft(event.UnencodedBatch{FeatureLevel: wire.FeatureLevel5})
	m.appendEvents("scans", 0, 2)
	m.appendEvents("other", 0, 5)
	m.commitRecords(nil, m.newRecord(TrimKey, m.planTrim(TrimRecord{Last: m.batches[1].LogPosition()}, 0).Encode()))
	request, _ := event.NewAppend("id", "", event.Event{Topic: "scans"})
	m.commitDraft(event.UnencodedBatch{Appends: []event.Append{request}})
	if ends := m.GetTopicEnds("scans"); ends.CountedFrom != 8 || ends.GetStartOffset(0) != 2 || ends.GetStartOffset(1) != 0 {
		t.Errorf("the topic has %+v, expected a count from offset 8 and the starts 2 and 0", ends)
	}
}
