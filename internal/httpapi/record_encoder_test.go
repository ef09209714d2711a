package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
)

func TestEventsOfAnySizeAreEncodedWithoutGrowingTheBuffer(t *testing.T) {
	value := bytes.Repeat([]byte{1, 2, 3, 4, 5, 6, 7}, 100_000)
	events := []event.Event{
		{Data: value, Key: value[:valuePieceBytes+1]},
		{Data: []byte{}, Headers: slices.Repeat([]event.Header{{Name: "a"}, {Name: "", Value: []byte{}}}, 20_000)},
		{Data: value[:valuePieceBytes], Headers: []event.Header{{Name: strings.Repeat("\x01", 100_000) + strings.Repeat("📦\"é", 20_000), Value: value}}},
	}
	for i := range events[1].Headers {
		events[1].Headers[i].IsValueNull = events[1].Headers[i].Value == nil
	}
	request, err := event.NewAppend(strings.Repeat(`"`, event.MaxRequestIDBytes), "", events...)
	if err != nil {
		t.Fatal(err)
	}
	page := service.Page{Batches: []event.Batch{event.BuildBatch(event.Tip{}, 1, 0, 0, []event.Append{request})}, NextOffset: 3}
	for _, contentBytes := range []int{0, page.CountBytes()} {
		response := httptest.NewRecorder()
		if err := writeChunks(response, nil, contentBytes, func(writer *chunkWriter) error {
			err := writeRecords(writer, page, func(buffer []byte, _ event.Offset) []byte { return buffer }, "\n")
			if expected := selectBufferBytes(contentBytes); cap(writer.buffer) != expected {
				t.Errorf("the buffer grew from %d to %d bytes", expected, cap(writer.buffer))
			}
			return err
		}); err != nil {
			t.Fatal(err)
		}
		decoder := json.NewDecoder(response.Body)
		for i, expected := range events {
			var actual event.Event
			err := decoder.Decode(&actual)
			for j := range actual.Headers {
				actual.Headers[j].IsValueNull = actual.Headers[j].Value == nil
			}
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("event %d differs after decoding; error %v", i, err)
			}
		}
	}
}
