package event

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/wire"
)

func TestHeaderCountDoesNotAffectAllocations(t *testing.T) {
	countAllocations := func(headerCount int) float64 {
		request, err := NewAppend("a", "", Event{Headers: slices.Repeat([]Header{{Name: "ab"}}, headerCount)})
		if err != nil {
			t.Fatal(err)
		}
		var encoder wire.Encoder
		request.Encode(&encoder)
		batches := []Batch{BuildBatch(LogPosition{}, 1, 0, 0, []Append{request})}
		filter := Filter{Headers: []Header{{Name: "absent"}}}
		return testing.AllocsPerRun(5, func() {
			if _, err := DecodeAppend(wire.NewDecoder(encoder.Buffer)); err != nil {
				t.Fatal(err)
			}
			for view, err := range (Scan{Batches: batches, From: 0, End: 1}).IterateViews() {
				if err != nil || filter.Matches(view) || view.CountHeaders() != headerCount || view.Size() != headerCount*(2+HeaderOverheadBytes) {
					t.Fatalf("the view has %d headers and error %v, expected %d headers", view.CountHeaders(), err, headerCount)
				}
			}
		})
	}
	if actual, expected := countAllocations(100_000), countAllocations(0); actual != expected {
		t.Fatalf("100,000 headers take %v allocations, expected %v as for none", actual, expected)
	}
}
