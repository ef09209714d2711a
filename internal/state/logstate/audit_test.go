package logstate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/audit"
)

const day = 24 * time.Hour

var (
	operator = event.Actor{TokenName: "operator", TokenID: "01", IsAdmin: true}
	intruder = event.Actor{TokenName: "operator", TokenID: "02", IsAdmin: true}
	billing  = event.Actor{TokenName: "billing", TokenID: "03"}
	depot    = event.Actor{TokenName: "depot", TokenID: "04"}
)

// auditedMachine applies each batch to one machine that passes through a snapshot every time, and to one that never does.
type auditedMachine struct {
	*testMachine
	uninterrupted *Machine
	time          time.Duration
}

// newAuditedMachine has the smallest pools.
func newAuditedMachine(t *testing.T) *auditedMachine {
	m := &auditedMachine{testMachine: newTestMachine(t), uninterrupted: NewMachine(event.LogPosition{})}
	m.requireResult(nil, m.newRecord(auditSizeKey, fmt.Append(nil, audit.MinSizeKiB)))
	return m
}

func (m *auditedMachine) newChange(actor event.Actor, action event.AuditAction, key, value string) event.ControlRecord {
	record := m.newRecord(key, []byte(value))
	record.Audit = &event.AuditNote{Actor: actor, Action: action, Target: key, Detail: value}
	return record
}

func (m *auditedMachine) commitRecord(record event.ControlRecord) error {
	m.t.Helper()
	draft := event.UnencodedBatch{Term: 1, Timestamp: event.Timestamp(m.time), FeatureLevel: wire.FeatureLevel4, ControlRecords: []event.ControlRecord{record}}
	batch := draft.Encode(event.CodecNone).AttachTo(m.LogPosition())
	applyError := errors.Join(m.Apply(batch), m.uninterrupted.Apply(batch))
	snapshot := m.Encode()
	decoded, err := Decode(snapshot)
	if err = errors.Join(applyError, err); err != nil || !bytes.Equal(snapshot, m.uninterrupted.Encode()) {
		m.t.Fatalf("after batch %d the snapshots differ, or the error is %v", batch.Index(), err)
	}
	m.Machine = decoded
	_, err = m.GetResult(record)
	return err
}

func (m *auditedMachine) requireResult(expected error, record event.ControlRecord) {
	m.t.Helper()
	if err := m.commitRecord(record); !errors.Is(err, expected) {
		m.t.Fatalf("the write of %s returned %v, expected %v", record.Key, err, expected)
	}
}

// floodTrail repeats a change until it is refused, and returns how often it took effect.
func (m *auditedMachine) floodTrail(actor event.Actor, action event.AuditAction, key string) int {
	m.t.Helper()
	for count := range 1000 {
		if err := m.commitRecord(m.newChange(actor, action, key, fmt.Sprintf("%0100d", count))); errors.Is(err, problem.StorageFull) {
			m.expectValue(key, fmt.Appendf(nil, "%0100d", count-1))
			return count
		}
	}
	m.t.Fatalf("1000 changes of %s by %+v were accepted", key, actor)
	return 0
}

func (m *auditedMachine) listDetails(query service.AuditQuery) (details []string) {
	for _, entry := range m.ReadAuditPage(query).Entries {
		details = append(details, entry.Detail)
	}
	return details
}

func TestAuditTrailHasExactlyTheChangesThatTookEffect(t *testing.T) {
	m := newAuditedMachine(t)
	applied, delayed := m.newChange(billing, event.AuditCursorSet, "cursor/a", "applied"), m.newChange(billing, event.AuditCursorSet, "cursor/a", "delayed")
	m.requireResult(nil, applied)
	m.requireResult(nil, applied)
	m.requireResult(problem.StaleTicket, delayed)
	conflicting := m.newChange(billing, event.AuditCursorSet, "cursor/a", "conflicting")
	conflicting.Condition = event.StateCondition{Key: "cursor/a"}
	m.requireResult(problem.VersionConflict, conflicting)
	m.requireResult(problem.TooLarge, m.newChange(operator, event.AuditSettingSet, "setting/large", strings.Repeat("x", MaxSettingBytes)))
	for _, detail := range []string{"deleted", "absent"} {
		deletion := m.newChange(billing, event.AuditCursorDelete, "cursor/a", detail)
		deletion.Value = nil
		m.requireResult(nil, deletion)
	}
	if actual := m.listDetails(service.AuditQuery{}); !slices.Equal(actual, []string{"applied", "deleted"}) {
		t.Errorf("the trail has %q", actual)
	}
}

func TestFloodIsRefusedAndErasesNoProtectedEntry(t *testing.T) {
	for _, flood := range []struct {
		actor, other event.Actor
		action       event.AuditAction
		key          string
		protection   time.Duration
	}{
		{billing, depot, event.AuditCursorSet, "cursor/a", 7 * day},
		{intruder, operator, event.AuditCursorSet, "cursor/a", 30 * day},
		{intruder, operator, event.AuditTokenCreate, "token/a", 30 * day},
		{intruder, operator, event.AuditSettingSet, "setting/a", 365 * day},
	} {
		m := newAuditedMachine(t)
		m.requireResult(nil, m.newChange(flood.actor, flood.action, flood.key, "evidence"))
		count := m.floodTrail(flood.actor, flood.action, flood.key)
		if warnings := m.trail.ListWarnings(m.getAuditPoolBytes()); len(warnings) != 1 || !strings.Contains(warnings[0], "ID "+flood.actor.TokenID) {
			t.Errorf("after a flood of %s the warnings are %q", flood.action, warnings)
		}
		m.requireResult(nil, m.newChange(flood.other, flood.action, flood.key, "other token"))
		m.requireResult(nil, m.newChange(event.Actor{}, flood.action, flood.key, "no token"))
		m.time = flood.protection - 1
		m.requireResult(problem.StorageFull, m.newChange(flood.actor, flood.action, flood.key, strings.Repeat("x", 100)))
		if details := m.listDetails(service.AuditQuery{}); len(details) != count+3 || details[0] != "evidence" {
			t.Fatalf("after a flood of %d times %s, the trail has %d entries from %q on", count, flood.action, len(details), details[0])
		}
		for range 6 {
			m.time += flood.protection
			m.floodTrail(flood.actor, flood.action, flood.key)
		}
		page := m.ReadAuditPage(service.AuditQuery{})
		if page.RemovedCount == 0 || page.Entries[0].Detail != "no token" || len(m.Encode()) > 2*audit.MinSizeKiB<<10 {
			t.Errorf("later floods of %s removed %d entries, kept %+v first, and left a snapshot of %d bytes", flood.action, page.RemovedCount, page.Entries[0], len(m.Encode()))
		}
	}
}

func TestFullAuditTrailPermitsTheRemedies(t *testing.T) {
	m := newAuditedMachine(t)
	m.floodTrail(operator, event.AuditTokenCreate, "token/listed")
	m.floodTrail(operator, event.AuditSettingSet, "setting/a")
	detail := strings.Repeat("x", 200)
	m.requireResult(nil, m.newChange(operator, event.AuditTokenRevoke, "token/unlisted", detail))
	m.requireResult(nil, m.newChange(operator, event.AuditLeaderTransfer, "voter/transfer", detail))
	m.requireResult(nil, m.newChange(operator, event.AuditClusterResume, "archive/successor", detail))
	m.requireResult(nil, m.newChange(operator, event.AuditTokenRevoke, "token/listed", detail))
	m.requireResult(nil, m.newChange(operator, event.AuditVoterAssign, "voter/assignments", detail))
	m.requireResult(problem.StorageFull, m.newChange(operator, event.AuditSettingSet, auditSizeKey, fmt.Sprint(2*audit.MinSizeKiB-1)))
	m.requireResult(nil, m.newChange(operator, event.AuditSettingSet, auditSizeKey, fmt.Sprint(2*audit.MinSizeKiB)))
	m.requireResult(nil, m.newChange(operator, event.AuditSettingSet, "setting/a", detail))
}

func TestChangesWithoutATokenDisplaceOnlyEachOther(t *testing.T) {
	m := newAuditedMachine(t)
	m.requireResult(nil, m.newChange(billing, event.AuditCursorSet, "cursor/a", "evidence"))
	for count := range 40 {
		m.time = time.Duration(count) * time.Second
		m.requireResult(nil, m.newChange(event.Actor{}, event.AuditCursorSet, "cursor/a", strings.Repeat("x", 1000)))
	}
	page := m.ReadAuditPage(service.AuditQuery{})
	if page.Entries[0].Detail != "evidence" || page.RemovedCount != 25 || page.Entries[1].Sequence != 27 || page.RemovedThrough.Unix() != 24 {
		t.Errorf("%d entries through %v were removed, and the first two are %.200v", page.RemovedCount, page.RemovedThrough, page.Entries[:2])
	}
}

func TestAuditQueriesMergeThePools(t *testing.T) {
	m := newAuditedMachine(t)
	for index, actor := range []event.Actor{billing, operator, {}, operator, billing, billing} {
		m.time = time.Duration(index+1) * time.Second
		m.requireResult(nil, m.newChange(actor, event.AuditCursorSet, "cursor/a", fmt.Sprint(index+1)))
	}
	for query, expected := range map[service.AuditQuery]string{
		{}:                                 "123456 false",
		{Limit: 6}:                         "123456 false",
		{After: 1, Limit: 3}:               "234 true",
		{After: 6}:                         " false",
		{Since: time.Unix(4, 0)}:           "456 false",
		{Since: time.Unix(3e11, 0)}:        " false",
		{IsNewestFirst: true, Limit: 2}:    "65 true",
		{IsNewestFirst: true, After: 2}:    "6543 false",
		{Since: time.Unix(2, 0), After: 4}: "56 false",
	} {
		if actual := fmt.Sprintf("%s %t", strings.Join(m.listDetails(query), ""), m.ReadAuditPage(query).HasMore); actual != expected {
			t.Errorf("%+v returned %q, expected %q", query, actual, expected)
		}
	}
}

func TestAuditNoteIsBoundedValidText(t *testing.T) {
	m := newAuditedMachine(t)
	record := m.newChange(operator, event.AuditTokenCreate, "token/a", strings.Repeat("ü", 1000))
	record.Audit.Target = "a\xff\xfe\n"
	m.requireResult(nil, record)
	entry := m.ReadAuditPage(service.AuditQuery{}).Entries[0]
	if entry.Target != "a?\n" || len(entry.Detail) > event.MaxAuditDetailBytes || !utf8.ValidString(entry.Detail) || !strings.HasSuffix(entry.Detail, "ü…") {
		t.Errorf("the entry is %+v", entry)
	}
}

func TestGatewayRecordsOnlyWhatItsClientsCanDo(t *testing.T) {
	for note, expected := range map[event.AuditNote]error{
		{Actor: billing, Action: event.AuditCursorDelete}: nil,
		{Action: event.AuditCursorDelete}:                 problem.Forbidden,
		{Actor: operator, Action: event.AuditTokenRevoke}: problem.Forbidden,
		{Actor: operator, Action: event.AuditTopicCreate}: problem.Forbidden,
	} {
		request := wire.Encoder{Buffer: []byte{operationWrite}}
		event.ControlRecord{StateWrite: event.StateWrite{Key: "cursor/a", Audit: &note}}.Encode(&request)
		if err := AuthorizeCall(service.RoleGateway, request.Buffer); !errors.Is(err, expected) {
			t.Errorf("%+v returned %v, expected %v", note, err, expected)
		}
	}
}
