package voterstore

import (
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
	f.Add(encodeSplitMarker())
	f.Fuzz(func(t *testing.T, contents []byte) {
		if decoded, err := decodeMarker(contents); err == nil && decoded.directoryHash != 0 {
			if repeated, err := decodeMarker(decoded.encode()); err != nil || repeated != decoded {
				t.Fatalf("%+v decodes as %+v, %v", decoded, repeated, err)
			}
		}
	})
}
