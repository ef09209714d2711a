package loadgen

import (
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// buildDrafts splits 8,192 appends of source into drafts of appendCount each.
func buildDrafts(b *testing.B, source workload, appendCount int) []event.UnencodedBatch {
	drafts := make([]event.UnencodedBatch, 8192/appendCount)
	var buffer eventBuffer
	for number := range checker.AppendNumber(len(drafts) * appendCount) {
		request, err := event.NewAppend(source.formatRequestID(number), "", source.generateEvents(number, &buffer)...)
		if err != nil {
			b.Fatal(err)
		}
		draft := &drafts[int(number)/appendCount]
		draft.Appends = append(draft.Appends, request)
	}
	return drafts
}

// BenchmarkCodec encodes and reads batches of the standard workload. Run it with -cpu 1.
func BenchmarkCodec(b *testing.B) {
	for _, payload := range []Payload{PayloadJSON, PayloadRandom} {
		for _, appendCount := range []int{1, 4, 32, 512} {
			drafts := buildDrafts(b, workload{seed: 1, payload: payload}, appendCount)
			for _, codec := range []event.Codec{event.CodecNone, event.CodecS2, event.CodecZstd} {
				name := fmt.Sprintf("%s/%d/%s", payload, appendCount, codec)
				b.Run(name+"/encode", func(b *testing.B) { measureEncoding(b, drafts, codec) })
				b.Run(name+"/read", func(b *testing.B) { measureReading(b, drafts, codec) })
			}
		}
	}
}

func measureEncoding(b *testing.B, drafts []event.UnencodedBatch, codec event.Codec) {
	byteCount, appendCount := 0, 0
	for b.Loop() {
		for _, draft := range drafts {
			byteCount, appendCount = byteCount+len(draft.Encode(codec)), appendCount+len(draft.Appends)
		}
	}
	b.ReportMetric(float64(byteCount)/float64(appendCount), "B/append")
	b.ReportMetric(float64(b.Elapsed())/float64(appendCount), "ns/append")
}

func measureReading(b *testing.B, drafts []event.UnencodedBatch, codec event.Codec) {
	var batches []event.Batch
	for _, draft := range drafts {
		batches = append(batches, draft.Encode(codec).AttachTo(event.LogPosition{}))
	}
	byteCount := 0
	for b.Loop() {
		for _, batch := range batches {
			for record, err := range batch.Records(0, batch.EndOffset()) {
				if err != nil {
					b.Fatal(err)
				}
				byteCount += len(record.Data)
			}
		}
	}
	b.ReportMetric(float64(byteCount)/1e6/b.Elapsed().Seconds(), "MB/s")
}
