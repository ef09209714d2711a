package logstate

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// testMachine passes through a snapshot after each batch.
type testMachine struct {
	*Machine
	t         testing.TB
	lastNonce uint64
}

func newTestMachine(t testing.TB) *testMachine {
	return &testMachine{Machine: NewMachine(event.LogPosition{}), t: t}
}

func (m *testMachine) newRecord(key string, value []byte) event.ControlRecord {
	m.lastNonce++
	return event.ControlRecord{Ticket: event.IdempotencyToken{Nonce: m.lastNonce, BaseIndex: m.LogPosition().Index}, StateWrite: event.StateWrite{Key: key, Value: value}}
}

// commitRecords compares the result of the last record with expected.
func (m *testMachine) commitRecords(expected error, records ...event.ControlRecord) event.Index {
	m.t.Helper()
	batch, err := event.ParseBatch(event.BuildControlBatch(m.LogPosition(), 1, 0, 0, records))
	if err != nil || batch.EventCount() != 0 || m.Apply(batch) != nil {
		m.t.Fatalf("the control batch is invalid: %v", err)
	}
	for entry := range batch.Directory() {
		m.t.Fatalf("the control batch has directory entry %+v", entry)
	}
	if m.Machine, err = Decode(m.Encode()); err != nil {
		m.t.Fatal(err)
	}
	version, err := m.GetResult(records[len(records)-1])
	if !errors.Is(err, expected) {
		m.t.Fatalf("the result is %v, expected %v", err, expected)
	}
	return version
}

func (m *testMachine) expectValue(key string, expected []byte) {
	m.t.Helper()
	if entry, exists := m.Get(key); exists != (expected != nil) || !bytes.Equal(entry.Value, expected) {
		m.t.Fatalf("%s is %q (exists: %t), expected %q", key, entry.Value, exists, expected)
	}
}

func TestDelayedCopyNeverOverwritesNewerWrite(t *testing.T) {
	for _, newerValue := range [][]byte{[]byte("newer"), {}, nil} {
		m := newTestMachine(t)
		applied, delayed := m.newRecord("cursor/a", []byte("applied")), m.newRecord("cursor/a", []byte("delayed"))
		version := m.commitRecords(nil, applied)
		m.commitRecords(nil, m.newRecord("cursor/a", newerValue))
		if repeated := m.commitRecords(nil, applied); repeated != version {
			t.Fatalf("a second copy got version %d, expected %d", repeated, version)
		}
		m.commitRecords(problem.StaleTicket, delayed)
		m.expectValue("cursor/a", newerValue)
	}
}

func TestConditionFencesOldGeneration(t *testing.T) {
	m := newTestMachine(t)
	newGuarded := func(value string, version event.Index) event.ControlRecord {
		record := m.newRecord("cursor/group", []byte(value))
		record.Condition = event.StateCondition{Key: "kafka/group", Version: version}
		return record
	}
	m.commitRecords(nil, newGuarded("0", 0))
	generation := m.commitRecords(nil, m.newRecord("kafka/group", []byte("1")))
	m.commitRecords(problem.VersionConflict, newGuarded("absent", 0))
	accepted := newGuarded("1", generation)
	m.commitRecords(problem.VersionConflict, accepted, m.newRecord("kafka/group", []byte("2")), newGuarded("fenced", generation))
	m.commitRecords(nil, accepted)
	m.expectValue("cursor/group", []byte("1"))
}

func TestEvictedResultIsUnknownAndNotRepeated(t *testing.T) {
	m := newTestMachine(t)
	// This record fails, and would succeed if it were evaluated again.
	refused := m.newRecord("token/a", []byte("refused"))
	refused.Condition = event.StateCondition{Key: "token/b", Version: 2}
	m.commitRecords(problem.VersionConflict, refused)
	var records []event.ControlRecord
	for range maxResults {
		records = append(records, m.newRecord("token/b", []byte{}))
	}
	m.commitRecords(problem.StaleTicket, records...)
	m.commitRecords(problem.OutcomeUnknown, refused)
	m.expectValue("token/a", nil)
}

func TestQuotasAreSeparateAndFreedByDeletion(t *testing.T) {
	for keyCount, value := range map[int][]byte{MaxNamespaceKeys: {}, MaxNamespaceBytes/MaxValueBytes - 1: make([]byte, MaxValueBytes)} {
		m := newTestMachine(t)
		var records []event.ControlRecord
		for i := range keyCount {
			records = append(records, m.newRecord(fmt.Sprint("cursor/", i), value))
		}
		m.commitRecords(nil, records...)
		m.commitRecords(problem.TooLarge, m.newRecord("cursor/extra", value))
		m.commitRecords(nil, m.newRecord("cursor/0", value))
		m.commitRecords(nil, m.newRecord("archive/0", value))
		m.commitRecords(nil, m.newRecord("cursor/0", nil), m.newRecord("cursor/extra", value))
	}
}

func FuzzSnapshot(f *testing.F) {
	m := newTestMachine(f)
	m.commitRecords(nil, m.newRecord("cursor/a", []byte("1")), m.newRecord("token/b", []byte{}))
	f.Add(m.Encode())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if decoded, err := Decode(snapshot); err == nil {
			if again, err := Decode(decoded.Encode()); err != nil || !bytes.Equal(again.Encode(), decoded.Encode()) {
				t.Fatalf("the snapshot does not round-trip: %v", err)
			}
		}
	})
}

func FuzzControlRecord(f *testing.F) {
	var seed wire.Encoder
	newTestMachine(f).newRecord("cursor/a", []byte("1")).Encode(&seed)
	f.Add(seed.Buffer)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoder := wire.NewDecoder(encoded)
		if record := event.DecodeControlRecord(decoder); decoder.Finish() == nil {
			batch := event.BuildControlBatch(event.LogPosition{}, 1, 0, 0, []event.ControlRecord{record})
			if err := NewMachine(event.LogPosition{}).Apply(batch); err != nil || !bytes.HasSuffix(batch, encoded) {
				t.Fatalf("the record does not round-trip: %v", err)
			}
		}
	})
}
