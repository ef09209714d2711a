package keyversion

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func encodeTable(table *Table) []byte {
	var encoder wire.Encoder
	table.Encode(&encoder)
	return encoder.Buffer
}

func TestTableEqualsAMapAlsoWithCollidingHashes(t *testing.T) {
	table, expected, random := NewTable(), map[string]service.KeyVersion{}, rand.New(rand.NewPCG(1, 2))
	hashKey := table.hashKey
	table.hashKey = func(key string) uint32 { return hashKey(key) | 0xFFFF000F }
	for offset := range event.Offset(20_000) {
		number := random.IntN(8000)
		key := fmt.Sprint(number, strings.Repeat("k", number%500))
		expected[key] = service.KeyVersion{Version: expected[key].Version + 1, Offset: offset}
		table.Set(key, expected[key])
	}
	decoder := wire.NewDecoder(encodeTable(table))
	decoded := DecodeTable(decoder)
	if err := decoder.Finish(); err != nil || !bytes.Equal(encodeTable(decoded), encodeTable(table)) || len(table.chunks) < 2 || decoded.CountKeys() != len(expected) {
		t.Fatalf("a table of %d chunks and %d keys decodes with %d keys and %v", len(table.chunks), len(expected), decoded.CountKeys(), err)
	}
	expected["absent"] = service.KeyVersion{}
	for key, newest := range expected {
		if table.Find(key) != newest || decoded.Find(key) != newest {
			t.Fatalf("key %.10q has %+v, and %+v after decoding, expected %+v", key, table.Find(key), decoded.Find(key), newest)
		}
	}
}

func FuzzDecodeTable(f *testing.F) {
	table := NewTable()
	table.Set("payment-1", service.KeyVersion{Version: 2, Offset: 7})
	f.Add(encodeTable(table))
	f.Add([]byte{3, 1, 2, 3})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoder := wire.NewDecoder(encoded)
		if decoded := DecodeTable(decoder); decoder.Finish() == nil && !bytes.Equal(encodeTable(decoded), encoded) {
			t.Fatalf("%x encodes again as %x", encoded, encodeTable(decoded))
		}
	})
}
