package event

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	flagsField       = 2
	flagControlBatch = 1
)

// IdempotencyToken identifies one attempt to change the replicated state. All copies of the attempt
// carry the same ticket, and at most one of them takes effect.
type IdempotencyToken struct {
	// Nonce is random.
	Nonce uint64 `json:"nonce"`
	// BaseIndex was committed before the first copy was sent.
	BaseIndex Index `json:"base_index"`
}

// Encode writes:
//
//	nonce u64 | base index uvarint
func (t IdempotencyToken) Encode(encoder *wire.Encoder) {
	encoder.PutUint64(t.Nonce)
	encoder.PutUvarint(uint64(t.BaseIndex))
}

// DecodeIdempotencyToken reads what IdempotencyToken.Encode wrote.
func DecodeIdempotencyToken(decoder *wire.Decoder) IdempotencyToken {
	return IdempotencyToken{Nonce: decoder.ReadUint64(), BaseIndex: Index(decoder.ReadUvarint())}
}

// StateCondition holds while Key has Version, which is 0 for an absent key. The zero value always holds.
type StateCondition struct {
	Key     string
	Version Index
}

// StateWrite changes one key of the replicated state.
type StateWrite struct {
	Key string
	// Value is nil to delete the key.
	Value []byte
	// Condition may name any key.
	Condition StateCondition
}

// ControlRecord is a StateWrite in the log. It takes no offset.
type ControlRecord struct {
	Ticket IdempotencyToken
	StateWrite
}

// Size returns an upper bound on the length of the encoded record.
func (r ControlRecord) Size() int { return len(r.Key) + len(r.Value) + len(r.Condition.Key) + 48 }

// Encode writes:
//
//	ticket | key bytes | condition key bytes | condition version uvarint | has value bool | [value bytes]
func (r ControlRecord) Encode(encoder *wire.Encoder) {
	r.Ticket.Encode(encoder)
	encoder.PutString(r.Key)
	encoder.PutString(r.Condition.Key)
	encoder.PutUvarint(uint64(r.Condition.Version))
	if encoder.PutBool(r.Value != nil); r.Value != nil {
		encoder.PutBytes(r.Value)
	}
}

// DecodeControlRecord reads what ControlRecord.Encode wrote. Value aliases the decoder's buffer.
func DecodeControlRecord(decoder *wire.Decoder) ControlRecord {
	record := ControlRecord{Ticket: DecodeIdempotencyToken(decoder)}
	record.Key = decoder.ReadString()
	record.Condition = StateCondition{Key: decoder.ReadString(), Version: Index(decoder.ReadUvarint())}
	if decoder.ReadBool() {
		record.Value = decoder.ReadBytes()
	}
	return record
}

// BuildControlBatch is BuildBatch for control records.
func BuildControlBatch(previous LogPosition, term Term, commitIndex Index, timestamp Timestamp, records []ControlRecord) Batch {
	draft := UnencodedBatch{Term: term, CommitIndex: commitIndex, Timestamp: timestamp, ControlRecords: records}
	return draft.Encode(CodecNone).AttachTo(previous)
}

// appendControlRecords turns a bare header into a control batch, unless records is empty. That has
// the control flag, an empty directory, and the concatenated records as its uncompressed payload block.
func appendControlRecords(header []byte, records []ControlRecord) []byte {
	encoder := wire.Encoder{Buffer: header}
	for _, record := range records {
		encoder.Buffer[flagsField] = flagControlBatch
		record.Encode(&encoder)
	}
	return encoder.Buffer
}

// DecodeControlRecords returns the records of a control batch, which they alias, and nil for any other.
func (b Batch) DecodeControlRecords() (records []ControlRecord, err error) {
	if b[flagsField]&flagControlBatch == 0 {
		return nil, nil
	}
	decoder := wire.NewDecoder(b[BatchHeaderBytes:])
	for decoder.Len() > 0 {
		records = append(records, DecodeControlRecord(decoder))
	}
	if err := decoder.Err(); err != nil {
		return nil, fmt.Errorf("%w: control records of batch %d: %w", ErrCorruptBatch, b.Index(), err)
	}
	return records, nil
}
