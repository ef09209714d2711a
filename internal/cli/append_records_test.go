package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

func newKafkaIDSelector(storedIDs ...string) kafkaIDSelector {
	return kafkaIDSelector{findRequest: func(requestID string) (client.Receipt, error) {
		if slices.Contains(storedIDs, requestID) {
			return client.Receipt{}, nil
		}
		return client.Receipt{}, client.ErrNotFound
	}}
}

func TestImportRefusesExportedLinesWithoutAppendCount(t *testing.T) {
	for fields, isRefused := range map[string]bool{
		`"offset":0,`: true, `"offset":7,"append_position_unknown":true,`: true, `"offset":0,"append_count":1,`: false, ``: false,
	} {
		for _, requestID := range []string{"a", "~kafka/a"} {
			isSent := false
			importer := recordImporter{keepsRequestIDs: true, kafkaIDs: newKafkaIDSelector(), send: func(int, string, ...event.Event) error {
				isSent = true
				return nil
			}}
			err := importer.importRecords(strings.NewReader(fmt.Sprintf(`{%s"request_id":%q,"data_text":""}`, fields, requestID)))
			if isSent == isRefused || strings.Contains(fmt.Sprint(err), "--allow-partial-appends") != isRefused {
				t.Errorf("%s of %s: sent is %t with error %v, expected %t", fields, requestID, isSent, err, !isRefused)
			}
		}
	}
}

func TestImportRebuildsAppends(t *testing.T) {
	for name, test := range map[string]struct {
		// lines has an offset, a request ID and an optional INDEX/COUNT or ? for each line, whose data is the offset.
		lines, expected []string
		expectedError   string
	}{
		"atomic append":         {[]string{"0 a", "1 a", "2 b"}, []string{"a 0 1", "b 2"}, ""},
		"overlapping files":     {[]string{"0 a", "1 a", "0 a", "1 a"}, []string{"a 0 1", "a 0 1"}, ""},
		"Kafka batch":           {[]string{"4 ~kafka/7", "5 ~kafka/7"}, []string{"kafka/7@4 4", "kafka/7@5 5"}, ""},
		"filtered append":       {[]string{"0 a", "1 b", "3 b"}, []string{"a 0"}, `line 3: request ID "b" lacks its events`},
		"counted appends":       {[]string{"0 a 0/2", "1 a 1/2", "2 b", "0 a 0/2", "1 a 1/2", "x b"}, []string{"a 0 1", "b 2", "a 0 1"}, "line 6: "},
		"cut at the end":        {[]string{"0 a", "1 b 0/3", "2 b 1/3"}, []string{"a 0"}, `line 2: request ID "b" lacks its events after offset 2`},
		"cut at the start":      {[]string{"2 b 1/2", "3 c"}, nil, `line 1: request ID "b" lacks its events before offset 2`},
		"filtered last event":   {[]string{"0 a 0/2", "2 b"}, nil, `line 1: request ID "a" lacks its events after offset 0`},
		"part of a Kafka batch": {[]string{"5 ~kafka/7 1/3"}, []string{"kafka/7#1 5"}, ""},
		"resent Kafka batch":    {[]string{"4 ~kafka/7 0/1", "9 ~kafka/7 0/1"}, []string{"kafka/7#0 4", "kafka/7#0 9"}, ""},
		"copied by offset":      {[]string{"0 ~kafka/old 0/2", "1 ~kafka/old 1/2"}, []string{"kafka/old#0 0", "kafka/old@1 1"}, ""},
		"copied by index":       {[]string{"4 ~kafka/new", "5 ~kafka/new"}, []string{"kafka/new@4 4", "kafka/new#1 5"}, ""},
		"unknown position":      {[]string{"0 ~kafka/7 ?", "1 a", "2 b ?"}, []string{"kafka/7@0 0", "a 1", "b 2"}, ""},
		"invalid later line":    {[]string{"0 a", "1 b", "x b"}, []string{"a 0"}, "line 3: "},
	} {
		var input strings.Builder
		for _, line := range test.lines {
			offset, requestID, _ := strings.Cut(line, " ")
			requestID, position, hasPosition := strings.Cut(requestID, " ")
			if position == "?" {
				position = `,"append_position_unknown":true`
			} else if hasPosition {
				position = `,"append_index":` + strings.Replace(position, "/", `,"append_count":`, 1)
			}
			fmt.Fprintf(&input, `{"offset":%s,"request_id":%q,"data_text":%[1]q%[3]s}`+"\n", offset, requestID, position)
		}
		var appends []string
		importer := recordImporter{keepsRequestIDs: true, allowsPartialAppends: true, kafkaIDs: newKafkaIDSelector("kafka/old@1", "kafka/new#1"), send: func(_ int, description string, events ...event.Event) error {
			for _, sent := range events {
				description += " " + string(sent.Data)
			}
			appends = append(appends, description)
			return nil
		}}
		err := importer.importRecords(strings.NewReader(input.String()))
		if !slices.Equal(appends, test.expected) || (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%s: got %q and error %v, expected %q and %q", name, appends, err, test.expected, test.expectedError)
		}
	}
}

func TestImportSkipsTheKafkaBatchesThatTheClusterHas(t *testing.T) {
	var input strings.Builder
	for offset, batch := range "aabbc" {
		fmt.Fprintf(&input, `{"offset":%d,"request_id":"~kafka/%c","data_text":""}`+"\n", offset, batch)
	}
	var steps []string
	importer := recordImporter{
		keepsRequestIDs: true, allowsPartialAppends: true, kafkaIDs: newKafkaIDSelector(),
		send: func(_ int, requestID string, _ ...event.Event) error {
			steps = append(steps, "send "+requestID)
			return nil
		},
		kafkaBatches: &kafkaBatchFinder{
			findRequest: func(requestID string) (client.Receipt, error) {
				if steps = append(steps, "find "+requestID); requestID == "~kafka/b" {
					return client.Receipt{}, client.ErrNotFound
				} else if requestID == "~kafka/c" {
					return client.Receipt{Offset: 9, Count: 1}, nil // Its producer has resent it after a restore.
				}
				return client.Receipt{Count: 2}, nil
			},
			readRecords: func(from client.Offset) ([]client.Record, error) {
				return []client.Record{{Offset: from}}, nil
			},
			countDuplicate: func(receipt client.Receipt) { steps = append(steps, fmt.Sprint("skip ", receipt.Offset)) },
		},
	}
	expected := []string{"find ~kafka/a", "skip 0", "skip 1", "find ~kafka/b", "send kafka/b@2", "send kafka/b@3", "find ~kafka/c", "skip 9"}
	if err := importer.importRecords(strings.NewReader(input.String())); err != nil || !slices.Equal(steps, expected) {
		t.Fatalf("got %q and error %v, expected %q", steps, err, expected)
	}
	for topic, data := range map[string]string{"other": "", "": "edited"} {
		importer.topic = topic
		if err := importer.importRecords(strings.NewReader(`{"offset":0,"request_id":"~kafka/a","data_text":"` + data + `"}`)); !errors.Is(err, client.ErrRequestIDConflict) {
			t.Errorf("topic %q and data %q gave error %v, expected a conflict", topic, data, err)
		}
	}
}

func TestImportSkipsCopiesOfTheKafkaBatchesThatTheClusterHas(t *testing.T) {
	receipts := map[string]client.Receipt{"~kafka/a": {Offset: 4, Count: 2}, "kafka/a@5": {Offset: 9, Count: 1}}
	for name, test := range map[string]struct {
		// lines has a request ID and the data for each line. The data of a stored event is its offset.
		lines, expected []string
		expectedError   error
	}{
		"original offsets":         {[]string{"kafka/a@4 4", "kafka/a@5 5"}, []string{"skip 4", "skip 5"}, nil},
		"part of a batch":          {[]string{"kafka/a@5 5"}, []string{"skip 5"}, nil},
		"resent at other offsets":  {[]string{"kafka/a@20 4", "kafka/a@21 5"}, []string{"skip 4", "skip 5"}, nil},
		"indexes":                  {[]string{"kafka/a#1 5", "kafka/a#0 4"}, []string{"skip 5", "skip 4"}, nil},
		"index beyond the batch":   {[]string{"kafka/a#2 6"}, nil, client.ErrRequestIDConflict},
		"missing batch":            {[]string{"kafka/b@4 4"}, []string{"send kafka/b@4"}, nil},
		"other content":            {[]string{"kafka/a@4 edited"}, nil, client.ErrRequestIDConflict},
		"edited copy is stored":    {[]string{"kafka/a@5 edited"}, []string{"send kafka/a@5"}, nil},
		"request ID with a prefix": {[]string{"old-kafka/a@4 4"}, []string{"send old-kafka/a@4"}, nil},
	} {
		var input strings.Builder
		for index, line := range test.lines {
			requestID, data, _ := strings.Cut(line, " ")
			fmt.Fprintf(&input, `{"offset":%d,"request_id":%q,"data_text":%q}`+"\n", 100+index, requestID, data)
		}
		var steps []string
		importer := recordImporter{
			keepsRequestIDs: true, allowsPartialAppends: true, kafkaIDs: newKafkaIDSelector(),
			send: func(_ int, requestID string, _ ...event.Event) error {
				steps = append(steps, "send "+requestID)
				return nil
			},
			kafkaBatches: &kafkaBatchFinder{
				findRequest: func(requestID string) (client.Receipt, error) {
					if receipt, isStored := receipts[requestID]; isStored {
						return receipt, nil
					}
					return client.Receipt{}, client.ErrNotFound
				},
				readRecords: func(from client.Offset) ([]client.Record, error) {
					return []client.Record{{Offset: from, Event: client.Event{Data: fmt.Append(nil, from)}}}, nil
				},
				countDuplicate: func(receipt client.Receipt) { steps = append(steps, fmt.Sprint("skip ", receipt.Offset)) },
			},
		}
		if err := importer.importRecords(strings.NewReader(input.String())); !errors.Is(err, test.expectedError) || !slices.Equal(steps, test.expected) {
			t.Errorf("%s: got %q and error %v, expected %q and %v", name, steps, err, test.expected, test.expectedError)
		}
	}
}

func TestImportIntoAnEmptyLogLooksUpOnlyAFormThatItHasStored(t *testing.T) {
	var lookups, sentIDs []string
	importer := recordImporter{keepsRequestIDs: true, allowsPartialAppends: true, send: func(_ int, requestID string, _ ...event.Event) error {
		sentIDs = append(sentIDs, requestID)
		return nil
	}}
	importer.kafkaIDs = kafkaIDSelector{wasLogEmpty: true, findRequest: func(requestID string) (client.Receipt, error) {
		lookups = append(lookups, requestID)
		return client.Receipt{}, nil
	}}
	const counted = `{"offset":4,"request_id":"~kafka/a","data_text":"","append_count":1}` + "\n"
	err := importer.importRecords(strings.NewReader(counted + counted + `{"offset":4,"request_id":"~kafka/a","data_text":""}`))
	if err != nil || !slices.Equal(lookups, []string{"kafka/a#0"}) || !slices.Equal(sentIDs, slices.Repeat(lookups, 3)) {
		t.Fatalf("the import looked up %q and sent %q, expected one lookup and one ID; error %v", lookups, sentIDs, err)
	}
}
