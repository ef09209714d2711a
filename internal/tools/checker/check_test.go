package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// fixture is a Record in slices, which tests can edit.
type fixture struct {
	Record
	attempts    []Attempt
	events      []StoredEvent
	tailReads   []Read
	leaderReads []Read
}

const second = clock.Instant(time.Second)

// newFixture returns a correct history that has every kind of attempt. Offsets 100 to 105 hold
// append 1, a foreign event, two events of append 2, append 3 and append 6.
func newFixture() *fixture {
	return &fixture{
		Record: Record{
			ClockOrigin:  1,
			Predecessors: map[AppendNumber]AppendNumber{2: 1, 5: 4},
			Leaderships:  []Leadership{{Term: 1, Leader: "a"}, {Term: 1, Leader: "a"}, {Term: 2, Leader: "b"}},
			Outages:      []Outage{{Start: 10 * second, End: 30 * second, RequiresRefusals: true}},
		},
		attempts: []Attempt{
			0: {Append: 1, Start: 10, End: 20, Outcome: Acknowledged, Offset: 100, EventCount: 1},
			1: {Append: 2, Start: 11, End: 21, Outcome: Unknown},
			2: {Append: 2, Start: 22, End: 23, Outcome: Refused},
			3: {Append: 2, Start: 24, End: 30, Outcome: Acknowledged, Offset: 102, EventCount: 2, IsDuplicate: true},
			4: {Append: 1, Start: 31, End: 32, Outcome: Acknowledged, Offset: 100, EventCount: 1, IsDuplicate: true},
			5: {Append: 1, Start: 33, End: 34, Outcome: Conflict, IsAltered: true},
			6: {Append: 3, Start: 35, End: 40, Outcome: Unanswered},
			7: {Append: 4, Start: 20 * second, End: 21 * second, Outcome: Refused},
			8: {Append: 5, Start: 11 * second, End: 13 * second, Outcome: Unknown},
			9: {Append: 6, Start: 29 * second, End: 31 * second, Outcome: Acknowledged, Offset: 105, EventCount: 1},
		},
		events: []StoredEvent{
			{Append: 1, Digest: 1, Timestamp: 5, IsIntact: true, IsLast: true},
			{Append: Foreign, Digest: 2, Timestamp: 5},
			{Append: 2, Digest: 4, Timestamp: 6, IsIntact: true},
			{Append: 2, Digest: 8, Timestamp: 6, IsIntact: true, IsLast: true},
			{Append: 3, Digest: 16, Timestamp: 7, IsIntact: true, IsLast: true},
			{Append: 6, Digest: 32, Timestamp: event.Timestamp(30 * second), IsIntact: true, IsLast: true},
		},
		tailReads: []Read{{From: 100, NextOffset: 103, Digest: 7}, {From: 103, NextOffset: 105, Digest: 24}},
		leaderReads: []Read{
			{Start: 21, From: 100, NextOffset: 101, Digest: 1, EndOffset: 101, IsLeaderRead: true},
			{Start: 25, From: 101, NextOffset: 101, EndOffset: 101, IsLeaderRead: true},
			{Start: 31, From: 101, NextOffset: 102, Digest: 2, EndOffset: 104, IsLeaderRead: true},
		},
	}
}

func buildList[T any](values []T) (list List[T]) {
	for _, value := range values {
		list.Add(value)
	}
	return list
}

func (f *fixture) buildRecord() *Record {
	f.Attempts = buildList(f.attempts)
	f.Log = &Log{FirstOffset: 100, Events: buildList(f.events)}
	f.Views = []*View{{Reader: "tail", Reads: buildList(f.tailReads)}, {Reader: "leader", Reads: buildList(f.leaderReads)}}
	return &f.Record
}

func TestCorrectRecordPasses(t *testing.T) {
	record := newFixture().buildRecord()
	if violations := record.Check(); len(violations) > 0 {
		t.Errorf("with the log: %v", violations)
	}
	record.Log = nil
	if violations := record.Check(); len(violations) > 0 {
		t.Errorf("without the log: %v", violations)
	}
}

func TestEachRuleDetectsItsViolation(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected Rule
		mutate   func(f *fixture)
	}{
		{"lost append", RuleDurable, func(f *fixture) { f.events = f.events[:5] }},
		{"moved append", RuleDurable, func(f *fixture) { f.events[0].Append, f.events[4].Append = 3, 1 }},
		{"duplicate at another offset", RuleDurable, func(f *fixture) { f.attempts[4].Offset = 101 }},
		{"wrong event count", RuleDurable, func(f *fixture) { f.attempts[3].EventCount = 1 }},
		{"changed bytes", RuleIntact, func(f *fixture) { f.events[3].IsIntact = false }},
		{"partial append", RuleIntact, func(f *fixture) { f.events[4].IsLast = false }},
		{"partial append at the end", RuleIntact, func(f *fixture) { f.events[5].IsLast = false }},
		{"divergent reader", RuleSameLog, func(f *fixture) { f.tailReads[1].Digest++ }},
		{"uncommitted event", RuleCommittedOnly, func(f *fixture) { f.tailReads[1].NextOffset = 107 }},
		{"uncommitted end offset", RuleCommittedOnly, func(f *fixture) { f.leaderReads[2].EndOffset = 107 }},
		{"gap", RuleContiguous, func(f *fixture) { f.tailReads[1] = Read{From: 104, NextOffset: 105, Digest: 16} }},
		{"repeated page", RuleContiguous, func(f *fixture) { f.tailReads[1] = f.tailReads[0] }},
		{"page before the requested offset", RuleContiguous, func(f *fixture) { f.tailReads[0].From = 99 }},
		{"decreasing end offset", RuleContiguous, func(f *fixture) { f.leaderReads[1].EndOffset = 100 }},
		{"second copy", RuleExactlyOnce, func(f *fixture) { f.events[1] = f.events[4] }},
		{"adjacent second copy", RuleExactlyOnce, func(f *fixture) { f.events = append(f.events, f.events[5]) }},
		{"stored refusal", RuleRefusalIsFinal, func(f *fixture) { f.attempts[6].Outcome = Refused }},
		{"repeat reported as new", RuleDuplicateFlag, func(f *fixture) { f.attempts[4].IsDuplicate = false }},
		{"missed conflict", RuleConflict, func(f *fixture) { f.attempts[4].IsAltered = true }},
		{"false conflict", RuleConflict, func(f *fixture) { f.attempts[5].IsAltered = false }},
		{"commit in an outage", RuleMajority, func(f *fixture) { f.Outages[0].End = 32 * second }},
		{"no refusal in an outage", RuleRefusedInOutage, func(f *fixture) { f.attempts[7].Outcome = Unknown }},
		{"two leaders", RuleSingleLeader, func(f *fixture) { f.Leaderships[2].Term = 1 }},
		{"two appends at one offset", RuleSingleLeader, func(f *fixture) { f.attempts[9].Offset = 103 }},
		{"stale leader read", RuleLeaderRead, func(f *fixture) { f.leaderReads[2].EndOffset = 103 }},
		{"stale empty follower page", RuleLeaderRead, func(f *fixture) { f.tailReads[1] = Read{Start: 31, From: 103, NextOffset: 103} }},
		{"decreasing timestamp", RuleTimestamps, func(f *fixture) { f.events[1].Timestamp = 4 }},
		{"timestamp in the future", RuleRealTimestamps, func(f *fixture) { f.events[5].Timestamp = event.Timestamp(time.Minute) }},
		{"timestamp in the past", RuleRealTimestamps, func(f *fixture) { f.events[5].Timestamp = 8 }},
		{"predecessor is later", RulePredecessor, func(f *fixture) { f.Predecessors[2] = 3 }},
		{"predecessor is absent", RulePredecessor, func(f *fixture) { f.Predecessors[6] = 5 }},
		{"append before an earlier acknowledgement", RuleRealTime, func(f *fixture) { f.attempts[9].End = 34 }},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			test.mutate(f)
			violations := f.buildRecord().Check()
			if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == test.expected }) {
				t.Errorf("violations are %v, expected %q", violations, test.expected)
			}
		})
	}
}

func TestDigestCoversEveryField(t *testing.T) {
	records := []event.Record{
		{}, {Offset: 1}, {Timestamp: 1}, {RequestID: "x"},
		{Event: event.Event{Data: []byte("x")}},
		{Event: event.Event{Key: []byte("x")}},
		{Event: event.Event{Headers: []event.Header{{Name: "x"}}}},
		{Event: event.Event{Headers: []event.Header{{Value: []byte("x")}}}},
	}
	digests := map[Digest]bool{}
	for i := range records {
		digests[DigestRecord(&records[i])] = true
	}
	if len(digests) != len(records) {
		t.Errorf("%d records have %d digests", len(records), len(digests))
	}
}

func TestAddListIsASnapshot(t *testing.T) {
	var source, snapshot List[int]
	for i := range chunkLength + 2 {
		source.Add(i)
	}
	snapshot.AddList(&source, chunkLength-1)
	snapshot.Add(-1)
	source.Add(-2)
	var values []int
	for value := range snapshot.All() {
		values = append(values, *value)
	}
	if expected := []int{chunkLength - 1, chunkLength, chunkLength + 1, -1}; !slices.Equal(values, expected) || snapshot.Len() != len(expected) {
		t.Errorf("snapshot is %v with length %d, expected %v", values, snapshot.Len(), expected)
	}
}
