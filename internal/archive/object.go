package archive

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// An object is an index, framed by vfs.EncodeChecksummed, and then consecutive event.Batch values
// with nothing between them. A block is the batches that one ranged read fetches at least.
//
//	index   version u8 | catalog of the earlier objects | block count uvarint | (length uvarint, end log position)...
const (
	objectVersion = 1
	blockBytes    = 64 << 10
)

// ErrDamaged is wrapped when the store answers, and an object is missing, is unreadable or fails verification.
var ErrDamaged = errors.New("damaged or missing archive object")

func newDamageError(key string, cause error) error {
	return fmt.Errorf("%w %s: %w", ErrDamaged, key, cause)
}

// objectIndex is immutable, and has at least one block.
type objectIndex struct {
	earlier Catalog
	blocks  []block
}

// block is the batches after previous, through end. Its position counts from the end of the index.
type block struct {
	previous, end    event.LogPosition
	position, length int64
}

func (b block) getEndPosition() int64 { return b.position + b.length }

// parseBatches verifies that contents are exactly the block's batches.
func (b block) parseBatches(contents []byte) ([]event.Batch, error) {
	batches, err := event.ParseBatches(contents)
	if err == nil && (!batches[0].Follows(b.previous) || feedplan.GetLastLogPosition(batches) != b.end) {
		err = fmt.Errorf("%w: batches %d to %d differ from the index", event.ErrCorruptBatch, b.previous.Index+1, b.end.Index)
	}
	return batches, err
}

// getLastBlock returns an empty block at the start of the object while the index has none.
func (x *objectIndex) getLastBlock() block {
	if len(x.blocks) == 0 {
		return block{end: x.earlier.GetLast().End}
	}
	return x.blocks[len(x.blocks)-1]
}

func (x *objectIndex) addBlock(length int64, end event.LogPosition) {
	last := x.getLastBlock()
	x.blocks = append(x.blocks, block{previous: last.end, end: end, position: last.getEndPosition(), length: length})
}

func (x *objectIndex) encode() []byte {
	encoder := wire.Encoder{Buffer: []byte{objectVersion}}
	x.earlier.encode(&encoder)
	encoder.PutUvarint(uint64(len(x.blocks)))
	for _, current := range x.blocks {
		encoder.PutUvarint(uint64(current.length))
		current.end.Encode(&encoder)
	}
	return vfs.EncodeChecksummed(encoder.Buffer)
}

func decodeObjectIndex(encoded []byte) (*objectIndex, error) {
	payload, err := vfs.DecodeChecksummed(encoded)
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(payload)
	decoder.ReadVersion("object", objectVersion)
	decoded := &objectIndex{earlier: decodeCatalog(decoder)}
	count := decoder.ReadCount()
	if count == 0 {
		decoder.Failf("the object has no block")
	}
	for len(decoded.blocks) < count && decoder.Err() == nil {
		length := decoder.ReadUvarint()
		if length < event.BatchHeaderBytes || length > blockBytes+event.MaxBatchBytes {
			decoder.Failf("a block has %d bytes", length)
		}
		decoded.addBlock(int64(length), event.DecodeLogPosition(decoder))
	}
	return decoded, decoder.Finish()
}

// extendCatalog returns the Catalog that ends with this object, as cluster clusterID stores it.
func (x *objectIndex) extendCatalog(clusterID event.ClusterID) Catalog {
	encoded, last := x.encode(), x.getLastBlock()
	return x.earlier.addObject(Reference{
		ClusterID: clusterID, Number: x.earlier.GetLast().Number + 1, End: last.end, IndexBytes: int64(len(encoded)), IndexHash: xxh3.Hash(encoded),
	}, int64(len(encoded))+last.getEndPosition())
}

// buildObject is deterministic, so any voter can write a lost object again.
func buildObject(earlier Catalog, batches []event.Batch) (index *objectIndex, contents objectstore.Contents) {
	index = &objectIndex{earlier: earlier}
	parts, length := make([][]byte, 1, 1+len(batches)), 0
	for i, batch := range batches {
		if parts, length = append(parts, batch), length+len(batch); length >= blockBytes || i == len(batches)-1 {
			index.addBlock(int64(length), batch.LogPosition())
			length = 0
		}
	}
	parts[0] = index.encode()
	return index, objectstore.Contents{Parts: parts}
}
