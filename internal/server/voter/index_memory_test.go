package voter

import (
	"testing"

	"github.com/quorlog/quorlog/internal/storage/dedup"
)

func TestIndexMemoryWarningNeedsReadsAndARemedy(t *testing.T) {
	for cost, expectedCount := range map[dedup.ReadCost]int{
		{ReadsPerID: 0.5, MissingMemoryBytes: 200 << 20}:  1,
		{ReadsPerID: 0.02, MissingMemoryBytes: 200 << 20}: 0,
		{ReadsPerID: 0.5}: 0,
		{ReadsPerID: 0.9, MissingMemoryBytes: 14 << 30}: 0,
	} {
		if warnings := listIndexMemoryWarnings(cost, 16<<30); len(warnings) != expectedCount {
			t.Errorf("%+v gave the warnings %q, expected %d", cost, warnings, expectedCount)
		}
	}
}
