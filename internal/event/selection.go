package event

import (
	"iter"

	"github.com/quorlog/quorlog/internal/wire"
)

// Selection holds copies of the events that a Filter selected from consecutive batches.
type Selection struct {
	// Tip describes the last scanned batch that has events, so that a reader can pin the history.
	Tip Tip
	// Encoded is a concatenation of:
	//
	//	offset uvarint | timestamp i64 | request ID bytes | event
	Encoded []byte
}

// Add copies record.
func (s *Selection) Add(record Record) {
	encoder := wire.Encoder{Buffer: s.Encoded}
	encoder.PutUvarint(uint64(record.Offset))
	encoder.PutUint64(uint64(record.Timestamp))
	encoder.PutString(record.RequestID)
	record.encode(&encoder)
	s.Encoded = encoder.Buffer
}

// Records iterates over the events, whose byte slices alias Encoded. It yields an error, and
// ends, unless their offsets ascend within [from, end).
func (s *Selection) Records(from, end Offset) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for decoder, next := wire.NewDecoder(s.Encoded), from; decoder.Len() > 0; {
			record := Record{Offset: Offset(decoder.ReadUvarint()), Timestamp: Timestamp(decoder.ReadUint64()), RequestID: decoder.ReadString()}
			if record.Event = decodeEvent(decoder); record.Offset < next || record.Offset >= end {
				decoder.Failf("offset %d is outside [%d, %d)", record.Offset, next, end)
			}
			if next = record.Offset + 1; !yield(record, decoder.Err()) {
				return
			}
		}
	}
}
