package cli

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

func TestImportMapsVersions(t *testing.T) {
	for name, test := range map[string]struct {
		// stored has the request IDs of the key's events in the destination. lines and expected have REQUEST_ID:VERSION.
		stored, lines, expected string
		// isGuarded refuses a version whose predecessor is not in the input.
		isGuarded, isRefused bool
	}{
		"whole key":                {lines: "a:1 b:2", expected: "a:1 b:2", isGuarded: true},
		"trimmed key":              {lines: "c:3 d:4", expected: "c:1 d:2", isGuarded: true},
		"resumed trimmed key":      {stored: "c", lines: "c:3 d:4", expected: "c:1 d:2", isGuarded: true},
		"overlapping files":        {lines: "c:3 d:4 c:3 d:4 e:5", expected: "c:1 d:2 c:1 d:2 e:3"},
		"continued key":            {stored: "a", lines: "b:2 c:3", expected: "b:2 c:3"},
		"unknown predecessor":      {stored: "a", lines: "b:2", isGuarded: true, isRefused: true},
		"conflict":                 {stored: "a x", lines: "a:1 b:2 c:3", expected: "a:1"},
		"conflict in the first":    {stored: "a x", lines: "b:2 c:3 b:2 c:3"},
		"resent after a rival":     {stored: "a x b", lines: "a:1 b:2 c:3", expected: "a:1 b:3 c:4", isGuarded: true},
		"reused request ID":        {stored: "a reused", lines: "a:1 reused:2 c:3", expected: "a:1"},
		"gap":                      {lines: "a:1 c:3 d:4", expected: "a:1"},
		"omitted cursor move":      {stored: "a x", lines: "a:1 move:2 c:3", expected: "a:1"},
		"cursor move of a new key": {lines: "move:1 b:2"},
		"stored cursor move":       {stored: "move", lines: "move:1 b:2", expected: "move:1 b:2"},
	} {
		storedIDs, errUnpinned := strings.Fields(test.stored), errors.New("unpinned")
		mapper := &conditionMapper{omitsCursorMoves: true, importDestination: importDestination{
			readVersion: func(string, []byte) (uint64, error) { return uint64(len(storedIDs)), nil },
			readAppend: func(requestID string) ([]client.Record, error) {
				if index := slices.Index(storedIDs, requestID); index >= 0 {
					return []client.Record{{RequestID: requestID, Event: client.Event{Topic: "t", Key: []byte("k"), Version: uint64(index + 1), IsDataNull: requestID == "reused"}}}, nil
				}
				return nil, nil
			},
			checkVersion: func(expectedVersion uint64) error {
				if test.isGuarded && expectedVersion > 0 {
					return errUnpinned
				}
				return nil
			},
			printWarning: func(string) {},
		}}
		var input strings.Builder
		for _, line := range strings.Fields(test.lines) {
			requestID, version, _ := strings.Cut(line, ":")
			fmt.Fprintf(&input, `{"request_id":%q,"topic":"t","key_text":"k","data_text":"","version":%s,"moves_cursor":%t}`+"\n", requestID, version, requestID == "move")
		}
		var sent []string
		importer := recordImporter{keepsRequestIDs: true, conditions: mapper, send: func(_ int, requestID string, events ...event.Event) error {
			sent = append(sent, fmt.Sprint(requestID, ":", events[0].Version))
			return nil
		}}
		err := importer.importRecords(strings.NewReader(input.String()))
		if actual := strings.Join(sent, " "); actual != test.expected || (err != nil) != test.isRefused {
			t.Errorf("%s: sent %q with error %v, expected %q", name, actual, err, test.expected)
		} else if omittedCount := len(strings.Fields(test.lines)) - len(sent); err == nil && mapper.omittedCount != omittedCount {
			t.Errorf("%s: reported %d omitted appends, expected %d", name, mapper.omittedCount, omittedCount)
		}
	}
}

func TestResentEventDiffersOnlyInProducerTimeAndPartition(t *testing.T) {
	exported := event.Event{Topic: "t", Data: []byte("paid"), ProducerTime: event.NewProducerTime(1), ProducerPartition: event.NewProducerPartition(1)}
	for data, isDuplicate := range map[string]bool{"paid": true, "refunded": false} {
		stored := client.Event{Topic: "t", Data: []byte(data), ProducerTime: event.NewProducerTime(2), ProducerPartition: event.NewProducerPartition(2)}
		expected := exported
		if isDuplicate {
			expected = event.Event(stored)
		}
		if actual := matchResentEvent([]client.Record{{RequestID: "a", Event: stored}}, exported); !reflect.DeepEqual(actual, expected) {
			t.Errorf("with the stored data %q, the import sends %+v, expected %+v", data, actual, expected)
		}
	}
}
