package cursor

import (
	"bytes"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

func FuzzDecodeCursor(f *testing.F) {
	f.Add(encodeValue(service.Cursor{NextOffset: 300}))
	f.Add(encodeValue(service.Cursor{NextOffset: 300, Owner: "billing"}))
	f.Add(encodeValue(service.Cursor{NextOffset: 300, Owner: "billing", HasNoKafkaOffset: true}))
	f.Add(encodeValue(service.Cursor{NextOffset: 300, KafkaMetadata: "window=3"}))
	f.Add([]byte{4, 0})
	f.Add([]byte{0x91, 3, 7, 9})
	f.Add([]byte{0x91, 3, 0, 9})
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := decodeCursor(service.StateEntry{Value: value}); err == nil && !bytes.Equal(encodeValue(decoded), value) {
			t.Fatalf("%x decodes as %+v", value, decoded)
		}
	})
}
