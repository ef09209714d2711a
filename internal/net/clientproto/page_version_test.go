package clientproto

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// buildLevelPage has a batch for each letter of layout: e has one event, 3 and 4 are empty and of that feature level.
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
		{"e4e", wire.Version4, []string{"[0,2) 3"}},
		{"e3e", wire.Version3, []string{"[0,2) 3"}},
		{"e4e", wire.Version3, []string{"[0,1) 1", "[1,2) 1"}},
		{"34ee34", wire.Version3, []string{"[0,2) 3"}},
		{"e434ee4e", wire.Version3, []string{"[0,1) 1", "[1,3) 2", "[3,4) 1"}},
		{"4", wire.Version3, []string{"[0,0) 0"}},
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
