package logstate

import (
	"reflect"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func FuzzDecodeCall(f *testing.F) {
	encodeCall := func(operation uint8, record event.ControlRecord) []byte {
		request := wire.Encoder{Buffer: []byte{operation}}
		if operation == operationWrite {
			record.Encode(&request)
		} else {
			request.PutString(record.Key)
		}
		return request.Buffer
	}
	var example event.ControlRecord
	example.Key = namespaces[0] + "billing"
	for _, operation := range []uint8{operationWrite, operationGet, operationList, operationListSmall, operationListMedium, operationSnapshot} {
		f.Add(encodeCall(operation, example))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		operation, record, err := decodeCall(request)
		if err != nil {
			return
		}
		if _, repeated, err := decodeCall(encodeCall(operation, record)); err != nil || !reflect.DeepEqual(repeated, record) {
			t.Fatalf("decoded %+v with error %v, expected %+v", repeated, err, record)
		}
	})
}

func FuzzDecodeChangeQuery(f *testing.F) {
	encodeQuery := func(query ChangeQuery) []byte {
		var encoder wire.Encoder
		query.encode(&encoder)
		return encoder.Buffer
	}
	f.Add(encodeQuery(ChangeQuery{Prefix: namespaces[0], AfterIndex: 7, MaxAge: time.Second}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoder := wire.NewDecoder(payload)
		if query := decodeChangeQuery(decoder); decoder.Finish() == nil && decodeChangeQuery(wire.NewDecoder(encodeQuery(query))) != query {
			t.Fatalf("%+v changes when it is encoded and decoded", query)
		}
	})
}
