package event

import (
	"iter"
	"slices"
)

// RecordDecoder decompresses one batch after another into the same memory.
type RecordDecoder struct{ payloads []byte }

// IterateRecords is Batch.Records, but the records are valid only until the next iteration starts.
func (d *RecordDecoder) IterateRecords(batch Batch, from, end Offset) iter.Seq2[Record, error] {
	return DecodeRecords(d.IterateViews(batch, from, end))
}

// IterateViews is IterateRecords that yields the same RecordView with new content each time.
func (d *RecordDecoder) IterateViews(batch Batch, from, end Offset) iter.Seq2[*RecordView, error] {
	if batch.Codec() == CodecNone {
		return Scan{Batches: []Batch{batch}, From: from, End: end}.IterateViews()
	}
	return func(yield func(*RecordView, error) bool) {
		length := batch.getPayloadBytes()
		d.payloads = slices.Grow(d.payloads[:0], length+decodeSlackBytes)
		decoded := decodedBatch{Batch: batch, payloads: d.payloads[: length : length+decodeSlackBytes]}
		if err := batch.decompressPayloads(decoded.payloads); err != nil {
			yield(nil, err)
			return
		}
		decoded.yieldViews(new(RecordView), from, end, yield)
	}
}
