package eventjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// fieldsByData has the field that EncodingJSON gives.
var fieldsByData = map[string]string{
	`{"b": 1.50, "a": [12345678901234567890, "\u00e9é"]}`: `"data_json":{"b": 1.50, "a": [12345678901234567890, "\u00e9é"]}`,

	`null`:           `"data_json":null`,
	`"a"`:            `"data_json":"a"`,
	``:               `"data_text":""`,
	`DE123456`:       `"data_text":"DE123456"`,
	"{}\n":           `"data_text":"{}\n"`,
	" {}":            `"data_text":" {}"`,
	"[1,\r2]":        `"data_text":"[1,\r2]"`,
	`{}{}`:           `"data_text":"{}{}"`,
	`1,"writer":"a"`: `"data_text":"1,\"writer\":\"a\""`,
	`{"a":1,"a":2}`:  `"data_text":"{\"a\":1,\"a\":2}"`,
	`"\ud800"`:       `"data_text":"\"\\ud800\""`,
	"\x00<📦\ufffd":   `"data_text":"\u0000<📦` + "\ufffd\"",
	"\"\xff\"":       `"data_base64":"Iv8i"`,
	"\xed\xa0\x80":   `"data_base64":"7aCA"`,
}

func TestDataUsesTheFirstExactRepresentation(t *testing.T) {
	for data, expected := range fieldsByData {
		encoded := (&Encoder{Encoding: EncodingJSON}).AppendRecord(nil, &event.Record{Event: event.Event{Data: []byte(data)}})
		if !bytes.HasSuffix(encoded, []byte(`Z",`+expected+`}`)) {
			t.Errorf("%q is encoded as %s, expected %s", data, encoded, expected)
		}
	}
}

func FuzzRecordRoundTrip(f *testing.F) {
	for data := range fieldsByData {
		f.Add([]byte(data), []byte(data), false)
	}
	f.Add([]byte(`["`+strings.Repeat("é📦\\n", textPieceBytes*3)+`"]`), bytes.Repeat([]byte("\x00\xfb\xff\x7fx"), valuePieceBytes), true)
	f.Add([]byte{}, []byte{}, true)
	f.Fuzz(func(t *testing.T, data, key []byte, isNull bool) {
		original := event.Record{Offset: 7, RequestID: `a"é`, Writer: "depot", Event: event.Event{
			Topic: "scans", ProducerPartition: event.NewProducerPartition(0), ProducerTime: event.NewProducerTime(0),
			Data: data, IsDataNull: isNull, Key: key, Headers: []event.Header{{Name: "a", Value: key, IsValueNull: isNull}, {Value: data}},
		}}
		var decoder RecordDecoder
		for _, name := range ListEncodings() {
			line := (&Encoder{Encoding: Encoding(name)}).AppendRecord(nil, &original)
			decoded, err := decoder.DecodeRecord(line)
			if err != nil || !json.Valid(line) || bytes.ContainsAny(line, "\r\n") || decoded.Offset != 7 || decoded.RequestID != original.RequestID ||
				!bytes.Equal(event.AppendPayload(nil, []event.Event{decoded.Event}), event.AppendPayload(nil, []event.Event{original.Event})) {
				t.Fatalf("%s: %.300q is decoded as other bytes; error %v", name, line, err)
			}
		}
	})
}

func formatLine(events string) []byte { return []byte(`{"request_id":"a","events":[` + events + `]}`) }

// A retry may use another representation, so each must give the payload of the Go client.
func TestEveryRepresentationGivesTheSamePayload(t *testing.T) {
	expected, err := event.NewAppend("a", "",
		event.Event{Topic: "scans", Data: []byte(`{"a": 1.0}`), Key: []byte("DE123456"), Headers: []event.Header{{Name: "n", Value: []byte("é")}, {Name: "m", IsValueNull: true}}},
		event.Event{IsDataNull: true})
	if err != nil {
		t.Fatal(err)
	}
	var decoder AppendDecoder
	for _, fields := range []string{
		`"data":"eyJhIjogMS4wfQ==","key":"REUxMjM0NTY=","headers":[{"name":"n","value":"w6k\u003d"},{"name":"m","value":null}]},{"data":null`,
		`"data_text":"{\"a\": 1.0}","key_text":"DE123456","headers":[{"name":"n","value_text":"\u00e9"},{"name":"m","value_text":null}]},{"data_text":null,"key_text":null`,
		`"data_json" :  {"a": 1.0} ,"key_base64":"REUxMjM0NTY=","headers":[{"name":"n","value_base64":"w6k="},{"name":"m","value":null}]},{"data_base64":null,"topic":"events"`,
	} {
		if actual, err := decoder.DecodeAppend(formatLine(`{"topic":"scans",` + fields + `}`)); err != nil || !bytes.Equal(actual.Payload, expected.Payload) {
			t.Errorf("%s has the payload %q and error %v, expected %q", fields, actual.Payload, err, expected.Payload)
		}
	}
}

func TestInvalidEventNamesItsRemedy(t *testing.T) {
	for encoded, expected := range map[string]string{
		`{"data_text":"a","key":"DE123456"}`:                                "add the suffix _text",
		`{"data":"scan","key_text":"a"}`:                                    "add the suffix _text",
		`{"data_json":1,"headers":[{"name":"a","value":"scan"}]}`:           "add the suffix _text",
		`{"data_text":"a","headers":{"a":"b"}}`:                             `not an array such as [{"name"`,
		`{"data":"hello"}`:                                                  "send text as data_text",
		`{"data":"eA\n=="}`:                                                 "not standard base64",
		`{"data":{"a":1}}`:                                                  "data_json",
		`{"data_text":"a","data_json":1}`:                                   "2 data fields",
		`{"data_text":"a","key_text":"a","key_base64":""}`:                  "2 key fields",
		`{"data_text":"\ud800"}`:                                            "surrogate",
		`{"data_json":{"a":1,"a":2}}`:                                       "duplicate",
		`{"data_text":"a","topic":"a b"}`:                                   `topic is "a b"`,
		`{"data_text":"a","writer":"admin"}`:                                "/events/0/writer",
		`{"data_text":"a","producer_partition":1}`:                          "give a topic",
		`{"data":"","headers":[{"name":"a","value":"","value_base64":""}]}`: "header 0",
	} {
		if _, err := new(AppendDecoder).DecodeAppend(formatLine(encoded)); !errors.Is(err, problem.InvalidRequest) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s has the error %v, expected invalid_request with %q", encoded, err, expected)
		}
	}
}

func TestObjectsInDataDoNotCountAsEvents(t *testing.T) {
	encoded := `{"data_json":[` + strings.Repeat("{},", 300_000) + `{}]}`
	if request, err := new(AppendDecoder).DecodeAppend(formatLine(encoded + "," + encoded + "," + encoded)); err != nil || request.EventCount != 3 {
		t.Fatalf("decoded %d events with error %v, expected 3", request.EventCount, err)
	}
}
