package event

import (
	"fmt"
	"iter"
	"slices"

	"github.com/quorlog/quorlog/internal/base/wire"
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
		payloads, err := d.decodePayloads(batch)
		if err != nil {
			yield(nil, err)
			return
		}
		decodedBatch{Batch: batch, payloads: payloads}.yieldViews(new(RecordView), from, end, yield)
	}
}

// VisitPayloads calls visit for each append of batch in log order. payload is its Append.Payload, and is valid only during the call.
func (d *RecordDecoder) VisitPayloads(batch Batch, visit func(stored DirectoryEntry, payload []byte)) error {
	decoded, err := d.decodePayloads(batch)
	if err != nil {
		return err
	}
	payloads := wire.NewDecoder(decoded)
	payloads.ReadRaw(batch.getExtension().payloadLength)
	for stored := range batch.Directory() {
		payload := stored.readPayload(payloads)
		if err := payloads.Err(); err != nil {
			return fmt.Errorf("%w: payload at offset %d: %w", ErrCorruptBatch, stored.Offset, err)
		}
		visit(stored, payload)
	}
	return nil
}

func (d *RecordDecoder) decodePayloads(batch Batch) ([]byte, error) {
	if batch.Codec() == CodecNone {
		return batch.getPayloadBlock(), nil
	}
	length := batch.getPayloadBytes()
	d.payloads = slices.Grow(d.payloads[:0], length+decodeSlackBytes)
	payloads := d.payloads[: length : length+decodeSlackBytes]
	return payloads, batch.decompressPayloads(payloads)
}
