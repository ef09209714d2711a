package voterstore

import (
	"bytes"
	"reflect"
	"testing"
)

func FuzzDecodeStateRecord(f *testing.F) {
	f.Add((&stateRecord{name: "a", voterNames: []string{"a", "b"}, stateCounter: 3, truncateFrom: 9, hardState: *newState(2)}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if record, err := decodeStateRecord(payload); err == nil {
			if decoded, err := decodeStateRecord(record.encode()); err != nil || !reflect.DeepEqual(decoded, record) {
				t.Fatalf("%+v decodes as %+v, %v", record, decoded, err)
			}
		}
	})
}

func FuzzDecodeMarker(f *testing.F) {
	f.Add((&marker{1, 8, 9, 10, 2, 3, 11, 12, 4, 5, 6, 7}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := decodeMarker(payload); err == nil && !bytes.Equal(decoded.encode(), payload) {
			t.Fatalf("%x decodes as %+v", payload, decoded)
		}
	})
}
