package tokenstore

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/net/transport"
)

func FuzzDecodePayload(f *testing.F) {
	f.Add(Record{Claims: auth.Claims{ID: auth.TokenID{1}, Name: "depot", Scopes: []auth.Scope{auth.ScopeAppend}}, IsRevoked: true}.encode())
	f.Add(encodeIDs([]auth.TokenID{{1}, {2}}))
	f.Add(listUpdate{index: 7, revokedIDs: []auth.TokenID{{1}}, listedIDs: []auth.TokenID{{2}}}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if list, err := decodeList(transport.Frame{Kind: kindConfirmedList, Payload: payload}); err == nil {
			if decoded, err := decodeList(transport.Frame{Kind: kindConfirmedList, Payload: list.encode()}); err != nil || !reflect.DeepEqual(decoded, list) {
				t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, list)
			}
		}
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
