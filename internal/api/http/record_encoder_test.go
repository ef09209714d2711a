package httpapi

import (
	"bytes"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/api/eventjson"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func TestEventsOfAnySizeAreEncodedWithoutGrowingTheBuffer(t *testing.T) {
	value := bytes.Repeat([]byte{1, 2, 3, 4, 5, 6, 7}, 100_000)
	events := []event.Event{
		{Data: value, Key: value[:maxPieceBytes/2+1]},
		{Data: []byte{}, Headers: slices.Repeat([]event.Header{{Name: "a"}, {Name: "", Value: []byte{}}}, 20_000)},
		{Data: value[:maxPieceBytes/2], Headers: []event.Header{{Name: strings.Repeat("\x01", 100_000) + strings.Repeat("📦\"é", 20_000), Value: value}}},
		{Data: []byte("[" + repeatElement(`"a"`, 100_000) + "]"), Key: bytes.Repeat([]byte{0xff}, 100_000), Topic: strings.Repeat("t", event.MaxTopicBytes)},
	}
	for i := range events[1].Headers {
		events[1].Headers[i].IsValueNull = events[1].Headers[i].Value == nil
	}
	request, err := event.NewAppend(strings.Repeat(`"`, event.MaxRequestIDBytes), "", events...)
	if err != nil {
		t.Fatal(err)
	}
	page := service.Page{Batches: []event.Batch{event.BuildBatch(event.LogPosition{}, 1, 0, 0, []event.Append{request})}, NextOffset: 4}
	for encoding, contentBytes := range map[eventjson.Encoding]int{"": page.CountBytes(), eventjson.EncodingBase64: 0, eventjson.EncodingText: 0, eventjson.EncodingJSON: 0} {
		response := httptest.NewRecorder()
		if err := writeChunks(response, nil, contentBytes, func(writer *chunkWriter) error {
			err := writeRecords(writer, page, encoding, appendNothing, func(buffer []byte, _ event.Offset) []byte { return append(buffer, '\n') })
			if expected := selectBufferBytes(contentBytes); cap(writer.buffer) != expected {
				t.Errorf("the buffer grew from %d to %d bytes", expected, cap(writer.buffer))
			}
			return err
		}); err != nil {
			t.Fatal(err)
		}
		lines := slices.Collect(bytes.Lines(response.Body.Bytes()))
		for i := range events {
			actual, err := new(eventjson.RecordDecoder).DecodeRecord(lines[i])
			if err != nil || !bytes.Equal(event.AppendPayload(nil, []event.Event{actual.Event}), event.AppendPayload(nil, events[i:i+1])) {
				t.Fatalf("event %d differs after decoding; error %v", i, err)
			}
		}
	}
}
