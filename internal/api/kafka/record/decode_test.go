package kafkarecord

import (
	"runtime"
	"testing"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
)

var testDecoders = make(budget.DecoderSlots, 1)

func buildBatch(t testing.TB, recordCount int, content event.Event) Batch {
	encoder := Encoder{MaxBytes: MaxBatchBytes * 2}
	for range recordCount {
		encoder.Add(&event.RecordView{Record: event.Record{Event: content}})
	}
	batch, err := ParseHeader(encoder.Finish()[0].Bytes)
	if err != nil {
		t.Fatal(err)
	}
	return batch
}

func TestConversionAllocatesLittleBesidesThePayload(t *testing.T) {
	batch := buildBatch(t, 100_000, event.Event{Headers: make([]event.Header, 3)})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	appends, err := batch.ConvertToAppends("scans", 0, testDecoders)
	runtime.ReadMemStats(&after)
	if allocatedBytes := int(after.TotalAlloc - before.TotalAlloc); err != nil || allocatedBytes > 2*len(appends[0].Payload) {
		t.Fatalf("a payload of %d bytes allocated %d; error %v", len(appends[0].Payload), allocatedBytes, err)
	}
}

func BenchmarkConvertToAppend(b *testing.B) {
	batch := buildBatch(b, 1000, event.Event{Key: make([]byte, 16), Data: make([]byte, 500), Headers: []event.Header{{Name: "status", Value: []byte("delivered")}}})
	b.ReportAllocs()
	for b.Loop() {
		if _, err := batch.ConvertToAppends("scans", 0, testDecoders); err != nil {
			b.Fatal(err)
		}
	}
}
