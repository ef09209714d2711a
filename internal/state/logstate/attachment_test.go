package logstate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

func buildLevelBatch(previous event.LogPosition, level wire.FeatureLevel) event.Batch {
	draft := event.UnencodedBatch{Term: 1, FeatureLevel: level}
	return draft.Encode(event.CodecNone).AttachTo(previous)
}

func (m *testMachine) raiseLevel(level wire.FeatureLevel) {
	if err := m.Apply(buildLevelBatch(m.LogPosition(), level)); err != nil {
		m.t.Fatal(err)
	}
}

func (m *testMachine) createEntries(expected error, keyFormat string, count int, value []byte) {
	m.t.Helper()
	records := make([]event.ControlRecord, count)
	for index := range records {
		records[index] = m.newRecord(fmt.Sprintf(keyFormat, index), value)
	}
	m.commitRecords(expected, records...)
}

func TestGroupsShareTheQuotaOfProducersOnlyBelowLevel4(t *testing.T) {
	m := newTestMachine(t)
	m.raiseLevel(wire.FeatureLevel3)
	m.createEntries(nil, KafkaPrefix+"producer/%d", MaxNamespaceKeys-1, []byte{1})
	m.createEntries(problem.TooLarge, KafkaGroupPrefix+"%d", 2, []byte{1})
	m.createEntries(problem.TooLarge, KafkaPrefix+"producer/last-%d", 1, []byte{1})
	m.raiseLevel(wire.FeatureLevel4)
	m.createEntries(nil, KafkaGroupPrefix+"%d", MaxGroupKeys, []byte{1})
	m.expectWarnings("Kafka groups with consumers")
	m.createEntries(problem.TooLarge, KafkaGroupPrefix+"last-%d", 1, []byte{1})
	m.createEntries(nil, KafkaPrefix+"producer/last-%d", 1, []byte{1})
}

func TestProducersOfAllDepotsFitFromLevel5(t *testing.T) {
	const keyFormat, batchSize = KafkaProducerPrefix + "922337203685477%04d/ffffffffffffffff-%%d", 10_000
	m, value := newTestMachine(t), make([]byte, 24)
	m.raiseLevel(wire.FeatureLevel4)
	m.createEntries(problem.TooLarge, KafkaProducerPrefix+"%d", MaxNamespaceKeys+1, []byte{1})
	m.raiseLevel(wire.FeatureLevel5)
	for index := range MaxProducerKeys/batchSize - 1 {
		m.createEntries(nil, fmt.Sprintf(keyFormat, index), batchSize, value)
	}
	m.createEntries(problem.TooLarge, KafkaProducerPrefix+"last-%d", 1, value)
	decoded, err := Decode(m.Encode())
	if err != nil {
		t.Fatal(err)
	}
	for prefix, expected := range map[string]int{KafkaPrefix: MaxProducerKeys, KafkaProducerPrefix + "1": 1111, CursorPrefix: 0} {
		if count := len(decoded.List(prefix)); count != expected {
			t.Errorf("the snapshot has %d entries under %q, expected %d", count, prefix, expected)
		}
	}
}

func TestNumberedTopicsShareNoCursorPatternFromLevel4(t *testing.T) {
	m := newTestMachine(t)
	m.raiseLevel(wire.FeatureLevel3)
	m.createEntries(problem.TooLarge, CursorPrefix+"billing@depot-%05d:0", MaxNamespaceKeys+1, []byte{1})
	m.raiseLevel(wire.FeatureLevel4)
	m.expectWarnings()
	m.createEntries(nil, CursorPrefix+"billing@depot-%05d:1", MaxNamespaceKeys+1, []byte{1})
	m.createEntries(problem.TooLarge, CursorPrefix+"job-%05d@scans:0", MaxNamespaceKeys+1, []byte{1})
}

func TestFullAttachmentQuotaRefusesOnlyLargeAttachments(t *testing.T) {
	for prefix, quota := range attachmentQuotas {
		m := newTestMachine(t)
		m.raiseLevel(wire.FeatureLevel4)
		largest, free := Attach([]byte{1}, make([]byte, quota.maxBytes)), Attach([]byte{1}, make([]byte, quota.freeBytes))
		for remaining := quota.maxTotalBytes / (quota.maxBytes - quota.freeBytes); remaining > 0; {
			count := min(remaining, MaxGroupAttachmentBytes/quota.maxBytes)
			m.createEntries(nil, prefix+fmt.Sprint(remaining, "-%d"), count, largest)
			remaining -= count
		}
		m.expectWarnings("large ones are refused")
		m.commitRecords(problem.TooLarge, m.newRecord(prefix+"new", largest))
		m.commitRecords(nil, m.newRecord(prefix+"new", free))
		m.commitRecords(problem.TooLarge, m.newRecord(prefix+"new", largest))
		m.expectValue(prefix+"new", free)
		m.commitRecords(nil, m.newRecord(m.List(prefix)[0].Key, nil), m.newRecord(prefix+"new", largest))
		if err := validateWrite(event.StateWrite{Key: prefix + "new", Value: append(largest, 0)}); !errors.Is(err, problem.TooLarge) {
			t.Errorf("an attachment of %d bytes under %s gives the error %v, expected %v", quota.maxBytes+1, prefix, err, problem.TooLarge)
		}
	}
}

func TestListOfAllCursorsFitsOneFrame(t *testing.T) {
	const framingBytes = 4
	quota := attachmentQuotas[CursorPrefix]
	byteCount := MaxCursorBytes*existingEntryPercent/100 + MaxCursorKeys*(quota.freeBytes+framingBytes) + quota.maxTotalBytes
	if byteCount > transport.MaxUplinkPayloadBytes {
		t.Errorf("the list may have %d bytes, expected at most %d", byteCount, transport.MaxUplinkPayloadBytes)
	}
}

// frameLimitedUplink fails for a reply that no frame could hold.
type frameLimitedUplink struct{ Uplink }

func (u frameLimitedUplink) CallState(ctx context.Context, request []byte) ([]byte, error) {
	reply, err := u.Uplink.CallState(ctx, request)
	if len(reply) > transport.MaxUplinkPayloadBytes {
		return nil, fmt.Errorf("the reply has %d bytes", len(reply))
	}
	return reply, err
}

func TestGroupAttachmentsAreReadOnlyOnRequestAndCopiedInParts(t *testing.T) {
	const groupCount = 8
	log, ctx := &testLog{}, t.Context()
	leader, _ := startReplica(t, log, t.TempDir(), nil)
	stored := Attach([]byte{1}, bytes.Repeat([]byte{7}, MaxGroupAttachmentBytes))
	if err := leader.PutState(ctx, KafkaGroupPrefix+"0", stored); err == nil {
		t.Fatal("an attachment was written at feature level 1")
	}
	log.mutex.Lock()
	raise := buildLevelBatch(log.logPosition, wire.FeatureLevel4)
	log.batches, log.logPosition = append(log.batches, raise), raise.LogPosition()
	log.mutex.Unlock()
	log.changed.Notify()
	_, err := leader.ListState(ctx, KafkaGroupPrefix)
	for index := range groupCount {
		err = errors.Join(err, leader.PutState(ctx, fmt.Sprint(KafkaGroupPrefix, index), stored))
	}
	listed, listError := leader.ListState(ctx, KafkaGroupPrefix)
	entry, getError := leader.GetEntry(ctx, KafkaGroupPrefix+"0")
	whole, wholeError := leader.GetWholeEntry(ctx, KafkaGroupPrefix+"0")
	if err = errors.Join(err, listError, getError, wholeError); err != nil {
		t.Fatal(err)
	}
	if len(listed[0].Value) != 1 || len(entry.Value) != 1 || !bytes.Equal(whole.Value, stored) {
		t.Errorf("the values have %d, %d and %d bytes, expected 1, 1 and %d", len(listed[0].Value), len(entry.Value), len(whole.Value), len(stored))
	}
	for expectedCount := groupCount; expectedCount >= groupCount-1; expectedCount-- {
		copied, err := NewClient(frameLimitedUplink{leader.uplink}).FetchSnapshot(ctx)
		if err != nil {
			t.Fatal(err)
		}
		if entries := copied.List(""); len(entries) != expectedCount || !bytes.Equal(entries[expectedCount-1].Value, stored) {
			t.Errorf("the copy has %d entries, expected %d with their attachments", len(entries), expectedCount)
		}
		if err := leader.PutState(ctx, KafkaGroupPrefix+"0", nil); err != nil {
			t.Fatal(err)
		}
	}
}
