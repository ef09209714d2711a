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
func (s *Selection) Add(record *RecordView) {
	encoder := wire.Encoder{Buffer: s.Encoded}
	encoder.PutUvarint(uint64(record.Offset))
	encoder.PutUint64(uint64(record.Timestamp))
	encoder.PutString(record.RequestID)
	if encoder.PutRaw(record.encoded); record.encoded == nil {
		record.encode(&encoder)
	}
	s.Encoded = encoder.Buffer
}

// Records iterates over the events, whose byte slices alias Encoded. It yields an error, and
// ends, unless their offsets ascend within [from, end).
func (s *Selection) Records(from, end Offset) iter.Seq2[Record, error] {
	return DecodeRecords(s.IterateViews(from, end))
}

// IterateViews is Records that yields the same RecordView with new content each time.
func (s *Selection) IterateViews(from, end Offset) iter.Seq2[*RecordView, error] {
	return func(yield func(*RecordView, error) bool) {
		var view RecordView
		for decoder, next := wire.NewDecoder(s.Encoded), from; decoder.Len() > 0; {
			view.Offset, view.Timestamp, view.RequestID = Offset(decoder.ReadUvarint()), Timestamp(decoder.ReadUint64()), decoder.ReadString()
			if view.scanEvent(decoder); view.Offset < next || view.Offset >= end {
				decoder.Failf("offset %d is outside [%d, %d)", view.Offset, next, end)
			}
			if next = view.Offset + 1; !yield(&view, decoder.Err()) {
				return
			}
		}
	}
}
