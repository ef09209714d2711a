// Package event defines the log's data model and its encodings: events, appends and the
// checksummed batches that are replicated, stored and served in one format.
package event

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// Offset numbers events from 0, without gaps.
type Offset uint64

// Index numbers batches from 1, without gaps. Index 0 denotes the empty log.
type Index uint64

// Term numbers leaderships from 1. A term has at most one leader.
type Term uint64

// Checksum identifies a batch and, because checksums are chained, the whole log before it.
type Checksum uint64

// Timestamp is a time in nanoseconds since the Unix epoch.
type Timestamp int64

// Time converts the timestamp to UTC.
func (t Timestamp) Time() time.Time { return time.Unix(0, int64(t)).UTC() }

// LogPosition describes the last batch of a log prefix. The zero value describes the empty log.
type LogPosition struct {
	Index    Index
	Term     Term
	Checksum Checksum
	// EndOffset is the offset that the next event gets.
	EndOffset Offset
	Timestamp Timestamp
}

// IsBehind reports whether t is less up to date than other, comparing terms first.
func (t LogPosition) IsBehind(other LogPosition) bool {
	return t.Term < other.Term || t.Term == other.Term && t.Index < other.Index
}

// Encode writes:
//
//	index uvarint | term uvarint | checksum u64 | end offset uvarint | timestamp uvarint
func (t LogPosition) Encode(encoder *wire.Encoder) {
	encoder.PutUvarint(uint64(t.Index))
	encoder.PutUvarint(uint64(t.Term))
	encoder.PutUint64(uint64(t.Checksum))
	encoder.PutUvarint(uint64(t.EndOffset))
	encoder.PutUvarint(uint64(t.Timestamp))
}

// DecodeLogPosition reads what LogPosition.Encode wrote.
func DecodeLogPosition(decoder *wire.Decoder) LogPosition {
	return LogPosition{
		Index:     Index(decoder.ReadUvarint()),
		Term:      Term(decoder.ReadUvarint()),
		Checksum:  Checksum(decoder.ReadUint64()),
		EndOffset: Offset(decoder.ReadUvarint()),
		Timestamp: Timestamp(decoder.ReadUvarint()),
	}
}
