package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/client"
)

func TestImportRebuildsAppends(t *testing.T) {
	for name, test := range map[string]struct {
		// lines has an offset and a request ID for each line, whose data is the offset.
		lines, expected []string
		expectedError   string
	}{
		"atomic append":      {[]string{"0 a", "1 a", "2 b"}, []string{"a 0 1", "b 2"}, ""},
		"overlapping files":  {[]string{"0 a", "1 a", "0 a", "1 a"}, []string{"a 0 1", "a 0 1"}, ""},
		"Kafka batch":        {[]string{"4 ~kafka/7", "5 ~kafka/7"}, []string{"kafka/7@4 4", "kafka/7@5 5"}, ""},
		"filtered append":    {[]string{"0 a", "1 b", "3 b"}, []string{"a 0"}, `line 3: request ID "b" lacks its events`},
		"invalid later line": {[]string{"0 a", "1 b", "x b"}, []string{"a 0"}, "line 3: "},
	} {
		var input strings.Builder
		for _, line := range test.lines {
			offset, requestID, _ := strings.Cut(line, " ")
			fmt.Fprintf(&input, `{"offset":%s,"request_id":%q,"data_text":%[1]q}`+"\n", offset, requestID)
		}
		var appends []string
		importer := recordImporter{keepsRequestIDs: true, send: func(_ int, description string, events ...client.Event) error {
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

func TestImportSkipsTheKafkaBatchesOfARestoredPrefix(t *testing.T) {
	var input strings.Builder
	for offset, batch := range "aabbc" {
		fmt.Fprintf(&input, `{"offset":%d,"request_id":"~kafka/%c","data_text":""}`+"\n", offset, batch)
	}
	var steps []string
	importer := recordImporter{
		keepsRequestIDs: true,
		send: func(_ int, requestID string, _ ...client.Event) error {
			steps = append(steps, "send "+requestID)
			return nil
		},
		kafkaBatches: &kafkaBatchFinder{
			findRequest: func(requestID string) (client.Receipt, error) {
				if steps = append(steps, "find "+requestID); requestID != "~kafka/a" {
					return client.Receipt{}, client.ErrNotFound
				}
				return client.Receipt{Count: 2}, nil
			},
			countDuplicate: func(receipt client.Receipt) { steps = append(steps, fmt.Sprint("skip ", receipt.Offset)) },
		},
	}
	expected := []string{"find ~kafka/a", "skip 0", "skip 1", "find ~kafka/b", "send kafka/b@2", "send kafka/b@3", "send kafka/c@4"}
	if err := importer.importRecords(strings.NewReader(input.String())); err != nil || !slices.Equal(steps, expected) {
		t.Fatalf("got %q and error %v, expected %q", steps, err, expected)
	}
}
