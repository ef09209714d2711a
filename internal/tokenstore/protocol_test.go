package tokenstore

import (
	"bytes"
	"testing"

	"github.com/quorlog/quorlog/internal/auth"
)

func FuzzDecodePayload(f *testing.F) {
	f.Add(Record{Claims: auth.Claims{ID: auth.TokenID{1}, Name: "depot", Scopes: []auth.Scope{auth.ScopeAppend}}, IsRevoked: true}.encode())
	f.Add(encodeIDs([]auth.TokenID{{1}, {2}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if ids, err := decodeIDs(payload); err == nil && !bytes.Equal(encodeIDs(ids), payload) {
			t.Errorf("the IDs %v do not encode to their source", ids)
		}
		if record, err := decodeRecord(payload); err == nil {
			if decoded, err := decodeRecord(record.encode()); err != nil || decoded.ID != record.ID || decoded.IsRevoked != record.IsRevoked {
				t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, record)
			}
		}
	})
}
