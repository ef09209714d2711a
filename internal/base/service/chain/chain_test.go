package chain

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/wire"
)

func TestTableDiscardsOnlyUnusedChains(t *testing.T) {
	var table Table[bool]
	for chainID := range uint64(3 * defaultRetainedCount) {
		if table.Set(chainID, true); !table.Get(0) {
			t.Fatalf("chain 0 is in use and was discarded for chain %d", chainID)
		}
	}
	if table.Get(1) {
		t.Fatal("chain 1 is unused and was retained")
	}
}

func FuzzDecodePosition(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0, 3, 2, 1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoder := wire.NewDecoder(encoded)
		var encoder wire.Encoder
		if DecodePosition(decoder).Encode(&encoder); decoder.Finish() == nil && !slices.Equal(encoder.Buffer, encoded) {
			t.Fatalf("%x was encoded again as %x", encoded, encoder.Buffer)
		}
	})
}
