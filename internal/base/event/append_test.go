package event

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func newSampleAppend(t testing.TB) Append {
	request, err := NewAppend("scan-2", "scan-1", Event{Data: []byte("a"), Key: []byte{}, Headers: []Header{{Name: "type", Value: []byte("scan")}}}, Event{})
	if err != nil {
		t.Fatal(err)
	}
	return request
}

func encodeAppend(request Append) []byte {
	var encoder wire.Encoder
	request.Encode(&encoder)
	return encoder.Buffer
}

func TestAppendLimits(t *testing.T) {
	largest, longestID := []Event{{Data: make([]byte, MaxEventBytes)}}, strings.Repeat("x", MaxRequestIDBytes)
	dense := []Event{{Data: make([]byte, 155), Key: make([]byte, 128), Headers: []Header{{Value: make([]byte, 128)}}}}
	for name, test := range map[string]struct {
		requestID, after string
		events           []Event
		expected         error
	}{
		"most bytes":       {longestID, "é", slices.Repeat(largest, 4), nil},
		"most events":      {"a", "", slices.Repeat(dense, MaxAppendEvents), nil},
		"most headers":     {"a", "", []Event{{Headers: make([]Header, MaxEventBytes/HeaderOverheadBytes)}}, nil},
		"reserved ID":      {KafkaIDPrefix + "1", "", dense, problem.InvalidRequest},
		"reserved after":   {"a", KafkaIDPrefix + "1", dense, nil},
		"empty ID":         {"", "", dense, problem.InvalidRequest},
		"long ID":          {longestID + "x", "", dense, problem.InvalidRequest},
		"invalid UTF-8":    {"\xff", "", dense, problem.InvalidRequest},
		"C1 control":       {"a", "\u0085", dense, problem.InvalidRequest},
		"after itself":     {"a", "a", dense, problem.InvalidRequest},
		"no events":        {"a", "", nil, problem.InvalidRequest},
		"header name":      {"a", "", []Event{{Headers: []Header{{Name: "\xff"}}}}, problem.InvalidRequest},
		"large event":      {"a", "", []Event{{Data: largest[0].Data, Key: []byte("k")}}, problem.TooLarge},
		"large append":     {"a", "", append(slices.Repeat(largest, 4), Event{Data: []byte("x")}), problem.TooLarge},
		"too many events":  {"a", "", make([]Event, MaxAppendEvents+1), problem.TooLarge},
		"too many headers": {"a", "", []Event{{Headers: make([]Header, MaxEventBytes/HeaderOverheadBytes+1)}}, problem.TooLarge},
	} {
		request, err := NewAppend(test.requestID, test.after, test.events...)
		if !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
		if err != nil {
			continue
		}
		encoded, batch := encodeAppend(request), BuildBatch(LogPosition{}, 1, 0, 0, []Append{request})
		if _, err := DecodeAppend(wire.NewDecoder(encoded)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if size := max(len(encoded), len(batch)-BatchHeaderBytes); size > request.Size() {
			t.Errorf("%s: the encoding has %d bytes, above Size %d", name, size, request.Size())
		}
	}
}

func TestDecodeAppendRejectsMalformedPayloads(t *testing.T) {
	for name, payload := range map[string]string{
		"unknown flag":            "\x04\x00",
		"truncated data":          "\x00\x02a",
		"extra event":             "\x00\x00\x00\x00",
		"flag without any header": "\x02\x00\x00",
		"empty topic run":         "\x00\x00\x00\x01a\x00",
		"topic run is too long":   "\x00\x00\x02\x01a\x00",
		"extra topic run":         "\x00\x00\x01\x01a\x00\x01\x01b\x00",
		"only an empty topic":     "\x00\x00\x01\x00\x00",
		"partition without topic": "\x00\x00\x01\x00\x01",
		"topic of the whole log":  "\x00\x00\x01\x06events\x00",
		"padded length":           "\x00\x81\x00a",
	} {
		encoded := encodeAppend(Append{RequestID: "a", EventCount: 1, Payload: []byte(payload)})
		if _, err := DecodeAppend(wire.NewDecoder(encoded)); !errors.Is(err, problem.InvalidRequest) {
			t.Errorf("%s: error is %v, expected invalid_request", name, err)
		}
	}
}

// An accepted append must be readable from a batch, and be the only encoding of its events.
func FuzzDecodeAppend(f *testing.F) {
	f.Add(encodeAppend(newSampleAppend(f)))
	f.Add(encodeAppend(newTopicAppend(f, "", "a", "a", "", "b")))
	f.Fuzz(func(t *testing.T, input []byte) {
		request, err := DecodeAppend(wire.NewDecoder(input))
		if err != nil {
			return
		}
		var events []Event
		for record, err := range BuildBatch(LogPosition{}, 1, 0, 0, []Append{request}).Records(0, MaxAppendEvents) {
			if err != nil {
				t.Fatal(err)
			}
			events = append(events, record.Event)
		}
		rebuilt, err := NewAppend(request.RequestID, request.After, events...)
		if err != nil || !bytes.Equal(rebuilt.Payload, request.Payload) {
			t.Fatalf("payload %q encodes back to %q, error %v", request.Payload, rebuilt.Payload, err)
		}
	})
}

func FuzzDecodePositions(f *testing.F) {
	f.Add([]byte("0123456789abcdef\x01\x02checksum\x03\x04\x05\x06\x01"))
	f.Fuzz(func(t *testing.T, input []byte) {
		decoder := wire.NewDecoder(input)
		var encoder wire.Encoder
		DecodeClusterID(decoder).Encode(&encoder)
		DecodeLogPosition(decoder).Encode(&encoder)
		DecodeReceipt(decoder).Encode(&encoder)
		if decoder.Finish() == nil && !bytes.Equal(encoder.Buffer, input) {
			t.Fatalf("%q encodes back to %q", input, encoder.Buffer)
		}
	})
}
