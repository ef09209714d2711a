package tokenstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

func TestOneClockCannotMakeARevocationObsolete(t *testing.T) {
	expiry := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	record := Record{Claims: auth.Claims{ExpiresAt: expiry}, IsRevoked: true}
	early, late := expiry.Add(expiredRetention-time.Second), expiry.Add(expiredRetention)
	for _, test := range []struct {
		wallTime, logTime time.Time
		isExpected        bool
	}{{late, early, false}, {early, late, false}, {late, late, true}} {
		if actual := record.hasExceededRetention(test.wallTime, test.logTime); actual != test.isExpected {
			t.Errorf("at wall time %s and log time %s the result is %t, expected %t", test.wallTime, test.logTime, actual, test.isExpected)
		}
	}
}

func TestListHoldsTwoLimitedTokensForEachOf9000Depots(t *testing.T) {
	var writes []event.ControlRecord
	for index := range 2 * 9000 {
		name := fmt.Sprint("depot-", index/2)
		record := Record{Claims: auth.Claims{
			ID: auth.NewTokenID(), Name: name, Scopes: []auth.Scope{auth.ScopeAppend}, Cluster: "c0123456789ab", KeyID: "01234567", ExpiresAt: time.Now(),
			Limits: auth.Limits{Topics: []string{"parcel-scans", "returns"}, RequestIDPrefix: name + "/"},
		}}
		writes = append(writes, event.ControlRecord{
			Ticket: event.IdempotencyToken{Nonce: uint64(index), BaseIndex: 1}, StateWrite: event.StateWrite{Key: keyPrefix + record.ID.String(), Value: record.encode()},
		})
	}
	machine, draft := logstate.NewMachine(event.LogPosition{}), event.UnencodedBatch{Term: 1, FeatureLevel: wire.FeatureLevel2, ControlRecords: writes}
	if err := machine.Apply(draft.Encode(event.CodecNone).AttachTo(event.LogPosition{})); err != nil || len(machine.List(keyPrefix)) != len(writes) {
		t.Errorf("the list has %d of %d tokens, with the error %v", len(machine.List(keyPrefix)), len(writes), err)
	}
}

func TestUnrevokedRecordIsObsoleteAtItsExpiry(t *testing.T) {
	expiry := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	record := Record{Claims: auth.Claims{ExpiresAt: expiry}}
	if !record.hasExceededRetention(expiry, expiry) || record.hasExceededRetention(expiry, expiry.Add(-time.Second)) {
		t.Error("expected the record to be obsolete exactly when both times have reached its expiry")
	}
}

func TestCreationIndexDefaultsToTheEntryVersion(t *testing.T) {
	for stored, expected := range map[event.Index]event.Index{0: 500, 300: 300} {
		value := Record{Claims: auth.Claims{Name: "depot"}, IsRevoked: true, CreationIndex: stored}.encode()
		record, err := decodeEntry(service.StateEntry{Value: value, Version: 500})
		if err != nil || record.CreationIndex != expected || !record.IsRevoked || record.Name != "depot" {
			t.Errorf("with the stored index %d, the record is %+v with error %v; expected the index %d", stored, record, err, expected)
		}
	}
}
