package event

import (
	"math"
	"reflect"
	"testing"

	"github.com/quorlog/quorlog/internal/base/wire"
)

func decodeEvent(decoder *wire.Decoder) Event {
	var view RecordView
	view.scanEvent(decoder)
	return view.decodeRecord().Event
}

func TestNullAndEmptyFieldsStayDistinct(t *testing.T) {
	empty := []byte{}
	for _, expected := range []Event{
		{Data: empty},
		{IsDataNull: true},
		{IsDataNull: true, Key: empty},
		{Data: empty, Headers: []Header{{Value: empty}}},
		{Data: empty, Headers: []Header{{Value: empty}, {Name: "a", IsValueNull: true}}},
		{Data: empty, ProducerTime: NewProducerTime(0)},
		{Data: empty, ProducerTime: NewProducerTime(math.MaxInt64)},
	} {
		decoder := wire.NewDecoder(AppendPayload(nil, []Event{expected}))
		if decoded := decodeEvent(decoder); decoder.Finish() != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, decoder.Err(), expected)
		}
	}
}

func TestNonCanonicalEventsAreRejected(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"null flag without headers":      {flagNullHeaderValue, 0},
		"null flag without a null value": {flagHeaders | flagNullHeaderValue, 1, 0, 0, 0, 0},
		"negative producer time":         {flagProducerTime, 128, 128, 128, 128, 128, 128, 128, 128, 128, 1, 0},
	} {
		decoder := wire.NewDecoder(encoded)
		if decodeEvent(decoder); decoder.Finish() == nil {
			t.Errorf("%s: decoded without an error", name)
		}
	}
}
