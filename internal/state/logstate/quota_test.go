package logstate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/quorlog/quorlog/internal/net/transport"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func TestCursorPatternEndsAtTheGeneratedPart(t *testing.T) {
	for name, expected := range map[string]string{
		"billing": "billing", "etl-v2": "etl-v2", "customerNotificationService": "customerNotificationService",
		"abcdefab-cdef-4bcd-abcd-abcdefabcdef": "*", "audit." + uuid.NewString(): "audit.*", "console-consumer-48213": "console-consumer-*",
		"worker1767225600000": "worker*", "job_01JH3ZQ8XKXW5TVRM9GSNPY2QZ": "job_*",
	} {
		if pattern := GetCursorPattern(name); pattern != expected {
			t.Errorf("the pattern of %q is %q, expected %q", name, pattern, expected)
		}
	}
}

func (m *testMachine) createCursors(prefix string, count int) {
	records := make([]event.ControlRecord, count)
	for index := range records {
		records[index] = m.newRecord(fmt.Sprintf("%s%s%08x", CursorPrefix, prefix, index), []byte{1})
	}
	m.commitRecords(nil, records...)
}

func (m *testMachine) expectWarnings(expected ...string) {
	m.t.Helper()
	warnings := m.ListCursorWarnings()
	if len(warnings) != len(expected) || len(expected) > 0 && !strings.Contains(warnings[len(warnings)-1], expected[len(expected)-1]) {
		m.t.Fatalf("the warnings are %q, expected %q", warnings, expected)
	}
}

func TestAbandonedCursorsUseUpOnlyTheirOwnPattern(t *testing.T) {
	m := newTestMachine(t)
	m.createCursors("job-", MaxNamespaceKeys*warningPercent/100)
	m.expectWarnings()
	m.createCursors("job-", MaxNamespaceKeys)
	// Voters of the first release refuse this write, so all must.
	m.commitRecords(problem.TooLarge, m.newRecord("cursor/billing", []byte{1}))
	m.featureLevel = wire.FeatureLevel2
	m.expectWarnings(`"job-*"`)
	m.commitRecords(nil, m.newRecord("cursor/billing", []byte{1}))
	m.commitRecords(problem.TooLarge, m.newRecord("cursor/job-ffffffff", []byte{1}))
	m.commitRecords(nil, m.newRecord("cursor/job-00000000", []byte{2}))
	m.commitRecords(nil, m.newRecord("cursor/job-00000000", nil), m.newRecord("cursor/job-ffffffff", []byte{1}))

	for index := range MaxCursorKeys/(MaxNamespaceKeys/2) - 3 {
		m.createCursors(fmt.Sprint(index, "-"), MaxNamespaceKeys/2)
	}
	m.expectWarnings(`"job-*"`, "all cursors")
	m.createCursors("last-", MaxNamespaceKeys/2-1)
	m.commitRecords(problem.TooLarge, m.newRecord("cursor/audit", []byte{1}))
}

func TestExistingCursorGrowsBeyondAFullQuota(t *testing.T) {
	const cursorCount, entryBytes = 32, MaxNamespaceBytes / 32
	// The first prefix fills the quota of one pattern, and all four that of the cluster.
	for _, prefixes := range []string{"a", "abcd"} {
		m := newTestMachine(t)
		m.featureLevel = wire.FeatureLevel2
		const key = "cursor/a-00000000"
		value := make([]byte, entryBytes-len(key)-entryOverheadBytes)
		for _, prefix := range prefixes {
			for index := range cursorCount {
				m.commitRecords(nil, m.newRecord(fmt.Sprintf("cursor/%c-%08x", prefix, index), value))
			}
		}
		longerValue := make([]byte, len(value)+1)
		// Voters of v0.2.0 refuse this write, so all must at its level.
		m.commitRecords(problem.TooLarge, m.newRecord(key, longerValue))
		m.featureLevel = wire.FeatureLevel3
		m.commitRecords(nil, m.newRecord(key, longerValue))
		m.commitRecords(problem.TooLarge, m.newRecord("cursor/a-ffffffff", []byte{1}))
		m.commitRecords(nil, m.newRecord("cursor/a-ffffffff", nil))
		m.commitRecords(nil, m.newRecord(key, nil))
	}
}

func TestFullStateFitsOneFrame(t *testing.T) {
	for level, frameBytes := range map[wire.FeatureLevel]int{wire.FeatureLevel1: transport.MaxPayloadBytes, wire.FeatureLevel2: transport.MaxUplinkPayloadBytes, wire.FeatureLevel3: transport.MaxUplinkPayloadBytes} {
		const maxResultBytes, maxHeaderBytes = 20, 4 << 10
		machine, byteCount := &Machine{featureLevel: level}, maxResults*maxResultBytes+maxHeaderBytes
		for namespace := range namespaces {
			if namespaces[namespace] != KafkaGroupPrefix {
				byteCount += machine.getQuota(namespace).byteCount
			}
		}
		if level >= wire.FeatureLevel3 {
			byteCount += MaxCursorBytes * (existingEntryPercent - 100) / 100
		}
		if byteCount > frameBytes {
			t.Errorf("a snapshot of level %d may have %d bytes, expected at most %d", level, byteCount, frameBytes)
		}
	}
}
