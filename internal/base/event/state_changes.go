package event

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// From feature level 4, a batch with conditional appends lists what they change in the replicated state, so that voters
// decode no event. That is one more entry without events or payload, which follows the extension. Its content hash is
// stateChangesKind, and its request ID is a sequence of:
//
//	version uvarint | topic bytes, empty for the previous one | key bytes | offset minus the batch's first uvarint
//	0 uvarint | cursor name bytes | next offset uvarint
const stateChangesKind ContentHash = 4

// A batch with cursor moves names their appends in the next entry, unless it is full or older than that entry.
// Its content hash is movingAppendsKind, and its request ID has for each such append:
//
//	offset minus the batch's first uvarint
const movingAppendsKind ContentHash = 6

// StateChanges collects those entries. The zero value is empty.
type StateChanges struct {
	encoder, movingAppends wire.Encoder
	// topicSpan locates the previous topic in encoder.
	topicSpan byteSpan
}

// VersionChange states that the event at Offset is Version of Key in Topic.
type VersionChange struct {
	Topic, Key string
	Version    uint64
	Offset     Offset
}

// AddVersion copies change, whose Offset counts from the batch's first.
func (c *StateChanges) AddVersion(change VersionChange) {
	c.encoder.PutUvarint(change.Version)
	if change.Topic == c.topicSpan.getString(c.encoder.Buffer) {
		c.encoder.PutString("")
	} else {
		c.encoder.PutString(change.Topic)
		c.topicSpan = byteSpan{uint32(len(c.encoder.Buffer) - len(change.Topic)), uint32(len(c.encoder.Buffer))}
	}
	c.encoder.PutString(change.Key)
	c.encoder.PutUvarint(uint64(change.Offset))
}

// AddCursorMove omits move.From. appendOffset counts from the batch's first.
func (c *StateChanges) AddCursorMove(move CursorMove, appendOffset Offset) {
	c.movingAppends.PutUvarint(uint64(appendOffset))
	c.encoder.PutUvarint(0)
	c.encoder.PutString(move.Name)
	c.encoder.PutUvarint(uint64(move.To))
}

// DecodeStateChanges appends the batch's changes in log order. Their strings alias the batch, and no move has From.
func (b Batch) DecodeStateChanges(versions []VersionChange, moves []CursorMove) ([]VersionChange, []CursorMove, error) {
	encoded, _ := b.findEntry(stateChangesKind)
	decoder, topic := wire.NewDecoder(encoded), ""
	for decoder.Len() > 0 {
		version, name := decoder.ReadUvarint(), decoder.ReadAliasedString()
		if version == 0 {
			moves = append(moves, CursorMove{Name: name, To: Offset(decoder.ReadUvarint())})
			continue
		}
		if name != "" {
			topic = name
		}
		versions = append(versions, VersionChange{Topic: topic, Key: decoder.ReadAliasedString(), Version: version, Offset: b.FirstOffset() + Offset(decoder.ReadUvarint())})
	}
	if err := decoder.Err(); err != nil {
		return nil, nil, fmt.Errorf("%w: state changes of batch %d: %w", ErrCorruptBatch, b.Index(), err)
	}
	return versions, moves, nil
}

// AppendMovingOffsets appends the first offset of each append that has moved a cursor, in log order.
// If the batch has a move and does not name its append, those are all of its appends.
func (b Batch) AppendMovingOffsets(offsets []Offset) []Offset {
	if encoded, isNamed := b.findEntry(movingAppendsKind); isNamed {
		for decoder := wire.NewDecoder(encoded); decoder.Len() > 0 && decoder.Err() == nil; {
			offsets = append(offsets, b.FirstOffset()+Offset(decoder.ReadUvarint()))
		}
	} else if b.hasCursorMove() {
		for stored := range b.Directory() {
			offsets = append(offsets, stored.Offset)
		}
	}
	return offsets
}

func (b Batch) hasCursorMove() bool {
	encoded, _ := b.findEntry(stateChangesKind)
	for decoder := wire.NewDecoder(encoded); decoder.Len() > 0 && decoder.Err() == nil; decoder.ReadUvarint() {
		if decoder.ReadUvarint() == 0 {
			return true
		}
		decoder.ReadBytes()
		decoder.ReadBytes()
	}
	return false
}
