package clientproto

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// buildLevelPage has a batch for each letter of layout: e has one event, 1 and 2 are empty and of that feature level.
func buildLevelPage(layout string) (page service.Page) {
	var logPosition event.LogPosition
	for _, letter := range layout {
		draft := event.UnencodedBatch{Term: 1}
		if letter == 'e' {
			draft.Appends = []event.Append{{RequestID: fmt.Sprint(logPosition.Index), EventCount: 1, Payload: []byte{0, 0}}}
		} else {
			draft.FeatureLevel = wire.FeatureLevel(letter - '0')
		}
		batch := draft.Encode(event.CodecNone).AttachTo(logPosition)
		page.Batches, logPosition = append(page.Batches, batch), batch.LogPosition()
	}
	page.NextOffset = logPosition.EndOffset
	return page
}

func TestPagesOmitBatchesThatTheClientCannotParse(t *testing.T) {
	for _, test := range []struct {
		layout  string
		version wire.Version
		// expected has the offsets and the batch count of each page.
		expected []string
	}{
		{"e2e", wire.Version2, []string{"[0,2) 3"}},
		{"e1e", wire.Version1, []string{"[0,2) 3"}},
		{"e2e", wire.Version1, []string{"[0,1) 1", "[1,2) 1"}},
		{"12ee12", wire.Version1, []string{"[0,2) 3"}},
		{"e212ee2e", wire.Version1, []string{"[0,1) 1", "[1,3) 2", "[3,4) 1"}},
		{"2", wire.Version1, []string{"[0,0) 0"}},
	} {
		var actual []string
		for remainder := buildLevelPage(test.layout); len(remainder.Batches) > 0; {
			var prefix service.Page
			prefix, remainder = SplitPageForVersion(remainder, test.version)
			actual = append(actual, fmt.Sprintf("[%d,%d) %d", prefix.From, prefix.NextOffset, len(prefix.Batches)))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("layout %s for version %d gives the pages %q, expected %q", test.layout, test.version, actual, test.expected)
		}
	}
}

func TestSelectionHasTopicsAndWritersOnlyFromVersion2(t *testing.T) {
	var current, released event.Selection
	record := event.Record{Event: event.Event{Data: []byte("data")}, RequestID: "a"}
	released.Add(&event.RecordView{Record: record})
	record.Topic, record.ProducerPartition, record.Writer = "scans", event.NewProducerPartition(1), "depot"
	current.Add(&event.RecordView{Record: record})
	withoutPosition := string(current.Encoded)
	current, record.AppendPosition = event.Selection{}, event.AppendPosition{Index: 1, Count: 3}
	current.Add(&event.RecordView{Record: record})
	for version, expected := range map[wire.Version]string{wire.Version1: string(released.Encoded), wire.Version2: withoutPosition, wire.Version3: string(current.Encoded)} {
		if page, _ := SplitPageForVersion(service.Page{Selection: &event.Selection{Encoded: slices.Clone(current.Encoded)}, NextOffset: 1}, version); string(page.Selection.Encoded) != expected {
			t.Errorf("version %d gets %q, expected %q", version, page.Selection.Encoded, expected)
		}
	}
}
