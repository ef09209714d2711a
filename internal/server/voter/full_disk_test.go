package voter

import (
	"testing"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

func TestOnlyRemediesUseTheWholeReserve(t *testing.T) {
	for key, expected := range map[string]bool{
		logstate.TrimKey: true, archive.StateKey: true, logstate.TokenPrefix + "a": true, logstate.VoterPrefix + "0": true, logstate.SettingPrefix + "retention": true,
		logstate.CursorPrefix + "a": false, logstate.KafkaGroupPrefix + "a": false, logstate.KafkaProducerPrefix + "1": false, logstate.TopicPrefix + "a": false, logstate.WriterPrefix + "a": false,
	} {
		if actual := mayUseWholeReserve(event.StateWrite{Key: key, Value: []byte{1}}); actual != expected {
			t.Errorf("mayUseWholeReserve is %t for a write of %s", actual, key)
		}
	}
	if !mayUseWholeReserve(event.StateWrite{Key: logstate.CursorPrefix + "a"}) {
		t.Error("a cursor that stops a trim cannot be deleted")
	}
}

func TestTrimmedBatchesStayUntilTheStateIsDurableBeyondThem(t *testing.T) {
	for _, test := range []struct {
		ownIndex, leaderIndex, checkpointIndex, expected event.Index
		peerBases                                        []event.Index
	}{
		{0, 90, 0, 70, []event.Index{0, 0, 70, 80, 90}},
		{0, 90, 0, 0, []event.Index{0, 0, 0, 80, 90}},
		{0, 90, 40, 40, []event.Index{0, 0, 0, 0, 90}},
		{0, 0, 40, 0, []event.Index{0, 90, 90, 90, 90}},
		{0, 90, 40, 0, []event.Index{0, 0, 0}},
		{30, 0, 40, 30, []event.Index{0}},
	} {
		if actual := selectTrimmedLimit(test.ownIndex, test.leaderIndex, test.checkpointIndex, test.peerBases); actual != test.expected {
			t.Errorf("%+v: the limit is %d", test, actual)
		}
	}
}
