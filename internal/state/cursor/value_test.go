package cursor

import (
	"bytes"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

func FuzzDecodeCursor(f *testing.F) {
	f.Add(encodeValue(300, ""))
	f.Add(encodeValue(300, "billing"))
	f.Add([]byte{ownedValueVersion + 1, 0})
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := decodeCursor(service.StateEntry{Value: value}); err == nil && !bytes.Equal(encodeValue(decoded.NextOffset, decoded.Owner), value) {
			t.Fatalf("%x decodes as %+v", value, decoded)
		}
	})
}
