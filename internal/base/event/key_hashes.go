package event

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// From feature level 4, a large compressed batch lists the hashes of its keys, so that a follower indexes it without
// decompressing it. The list is one more entry without events or payload, and the last of those. Its content hash is
// keyHashesKind, and its request ID has, for each event with a key that is not empty:
//
//	HashKey << 1 | has gap, u48
//	gap uvarint                   only with that bit: the events without a key since the previous one with a key
const keyHashesKind ContentHash = 3

const (
	// KeyHashBits is the width of the result of HashKey.
	KeyHashBits  = 46
	keyHashBytes = 6
	// minKeyHashEvents keeps the list out of the small batches of a log whose rate makes decompression cheap.
	minKeyHashEvents = 128
	// The list takes at most 1/keyHashesDivisor of the uncompressed payloads, so small events get none.
	keyHashesDivisor = 32
)

// HashKey is stored in batches and in the key index, so it must never change.
func HashKey(key []byte) uint64 { return xxh3.Hash(key) >> (64 - KeyHashBits) }

// keyHashEncoder collects the list of one batch. The zero value collects nothing.
type keyHashEncoder struct {
	isEnabled bool
	gap       uint64
	encoded   []byte
}

func (e *keyHashEncoder) reset(isEnabled bool) {
	e.isEnabled, e.gap, e.encoded = isEnabled, 0, e.encoded[:0]
}

// addKey takes the key of each event, in log order.
func (e *keyHashEncoder) addKey(key []byte) {
	if !e.isEnabled || len(key) == 0 {
		e.gap++
		return
	}
	e.encoded = binary.LittleEndian.AppendUint64(e.encoded, HashKey(key)<<1|min(e.gap, 1))[:len(e.encoded)+keyHashBytes]
	if e.gap > 0 {
		e.encoded, e.gap = binary.AppendUvarint(e.encoded, e.gap), 0
	}
}

// VisitKeyHashes calls visit in log order with HashKey of each event in [from, end) whose key is not empty.
func (d *RecordDecoder) VisitKeyHashes(batch Batch, from, end Offset, visit func(offset Offset, hash uint64)) error {
	list, exists := batch.findEntry(keyHashesKind)
	if !exists {
		for view, err := range d.IterateViews(batch, from, end) {
			if err != nil {
				return err
			}
			if len(view.Key) > 0 {
				visit(view.Offset, HashKey(view.Key))
			}
		}
		return nil
	}
	for decoder, offset := wire.NewDecoder(list), batch.FirstOffset(); decoder.Len() > 0; offset++ {
		var word [8]byte
		copy(word[:], decoder.ReadRaw(keyHashBytes))
		packed := binary.LittleEndian.Uint64(word[:])
		if packed&1 != 0 {
			offset += Offset(min(decoder.ReadUvarint(), uint64(batch.EventCount())))
		}
		if decoder.Err() != nil || offset >= batch.EndOffset() || packed>>1 >= 1<<KeyHashBits {
			return fmt.Errorf("%w: batch %d has an invalid key hash for offset %d", ErrCorruptBatch, batch.Index(), offset)
		}
		if from <= offset && offset < end {
			visit(offset, packed>>1)
		}
	}
	return nil
}
