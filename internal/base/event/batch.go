package event

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// Batch is one Raft entry in its only encoding, used on disk and on every connection.
// It is immutable, and valid if it came from DetachedBatch.AttachTo or ParseBatch.
//
//	 0 version u8 | Codec u8 | flags u16 (see appendControlRecords) | total length u32
//	 8 index u64
//	16 term u64
//	24 first offset u64
//	32 timestamp i64
//	40 commit index u64        the leader's commit index when it built the batch
//	48 event count u32 | directory length u32
//	56 previous checksum u64   the checksum of the batch at index-1; 0 for index 1
//	64 body checksum u64       XXH3 of all bytes from 80
//	72 checksum u64            XXH3 of bytes 0 to 71
//	80 directory               for each append: request ID bytes, event count uvarint,
//	                           payload length uvarint, content hash u64
//	   payload block           the payloads in directory order, as Codec encodes them
//
// The directory lets voters index request IDs without decoding events. A batch with no
// appends starts each term and takes no offset. Topics and writers add entries; see extension.go.
//
// The version is a wire.FeatureLevel. The cluster has at least that level once the batch is
// committed; later batches may have a lower version.
//
// Later versions must keep the version and the checksum in these positions. They are what
// distinguishes a newer batch from a damaged one.
type Batch []byte

const (
	// BatchHeaderBytes is the length of the fixed part of a batch.
	BatchHeaderBytes = 80
	// MaxBatchBytes bounds a batch, also uncompressed. It leaves room for the largest append.
	MaxBatchBytes = 5 << 20

	versionField          = 0
	codecField            = 1
	lengthField           = 4
	indexField            = 8
	termField             = 16
	firstOffsetField      = 24
	timestampField        = 32
	commitIndexField      = 40
	eventCountField       = 48
	directoryLengthField  = 52
	previousChecksumField = 56
	bodyChecksumField     = 64
	checksumField         = 72
)

// ErrCorruptBatch is wrapped by every error about a batch's bytes, other than wire.ErrUnsupportedFormat.
var ErrCorruptBatch = errors.New("corrupt batch")

// ParseBatchLength verifies the batch header at the start of buffer and returns the length of
// the whole batch.
func ParseBatchLength(buffer []byte) (int, error) {
	if len(buffer) < BatchHeaderBytes {
		return 0, fmt.Errorf("%w: header has %d of %d bytes", ErrCorruptBatch, len(buffer), BatchHeaderBytes)
	}
	header := Batch(buffer)
	if header.Checksum() != Checksum(xxh3.Hash(buffer[:checksumField])) {
		return 0, fmt.Errorf("%w: header checksum mismatch", ErrCorruptBatch)
	}
	if version := header.FeatureLevel(); !version.IsSupported() {
		return 0, wire.NewFormatError("batch version is %d, expected 1 to %d", version, wire.MaxFeatureLevel)
	}
	if flags := binary.LittleEndian.Uint16(header[flagsField:]); header.Codec() > CodecZstd || flags > flagControlBatch {
		return 0, wire.NewFormatError("batch %d has codec %d and flags %#x", header.Index(), header[codecField], flags)
	}
	length := header.readUint32(lengthField)
	if length > MaxBatchBytes || length < BatchHeaderBytes+header.readUint32(directoryLengthField) {
		return 0, fmt.Errorf("%w: batch %d has invalid length %d", ErrCorruptBatch, header.Index(), length)
	}
	return length, nil
}

// ParseBatch verifies the batch at the start of buffer. The result aliases buffer.
func ParseBatch(buffer []byte) (Batch, error) {
	length, err := ParseBatchLength(buffer)
	if err != nil {
		return nil, err
	}
	if length > len(buffer) {
		return nil, fmt.Errorf("%w: found %d of %d bytes", ErrCorruptBatch, len(buffer), length)
	}
	batch := Batch(buffer[:length:length])
	if batch.readUint64(bodyChecksumField) != xxh3.Hash(batch[BatchHeaderBytes:]) {
		return nil, fmt.Errorf("%w: body checksum mismatch in batch %d", ErrCorruptBatch, batch.Index())
	}
	if batch.Codec() != CodecNone && (len(batch.getPayloadBlock()) < blockPrefixBytes || batch.UncompressedLength() > MaxBatchBytes) {
		return nil, fmt.Errorf("%w: the payload block of batch %d has an invalid uncompressed length", ErrCorruptBatch, batch.Index())
	}
	return batch, nil
}

// ParseBatches verifies a concatenation of consecutive batches, and the checksum chain between them.
func ParseBatches(buffer []byte) ([]Batch, error) {
	var batches []Batch
	for len(buffer) > 0 {
		batch, err := ParseBatch(buffer)
		if err != nil {
			return nil, err
		}
		if len(batches) > 0 && !batch.Follows(batches[len(batches)-1].LogPosition()) {
			return nil, fmt.Errorf("%w: batch %d does not follow its predecessor", ErrCorruptBatch, batch.Index())
		}
		batches, buffer = append(batches, batch), buffer[len(batch):]
	}
	return batches, nil
}

func (b Batch) readUint32(field int) int    { return int(binary.LittleEndian.Uint32(b[field:])) }
func (b Batch) readUint64(field int) uint64 { return binary.LittleEndian.Uint64(b[field:]) }

func (b Batch) getPayloadBlock() []byte { return b[b.getDirectoryEnd():] }

// getPayloadBytes returns the uncompressed length of the payload block.
func (b Batch) getPayloadBytes() int {
	if b.Codec() == CodecNone {
		return len(b.getPayloadBlock())
	}
	return int(binary.LittleEndian.Uint32(b.getPayloadBlock()))
}

// UncompressedLength returns the length that the batch would have with CodecNone.
func (b Batch) UncompressedLength() int {
	return len(b) - len(b.getPayloadBlock()) + b.getPayloadBytes()
}

// FeatureLevel returns the level that a reader of the batch must support.
func (b Batch) FeatureLevel() wire.FeatureLevel { return wire.FeatureLevel(b[versionField]) }

// Codec returns the compression of the payload block.
func (b Batch) Codec() Codec { return Codec(b[codecField]) }

// Index returns the batch's Raft index.
func (b Batch) Index() Index { return Index(b.readUint64(indexField)) }

// Term returns the term of the leader that built the batch.
func (b Batch) Term() Term { return Term(b.readUint64(termField)) }

// FirstOffset returns the offset of the first event, or EndOffset if there is none.
func (b Batch) FirstOffset() Offset { return Offset(b.readUint64(firstOffsetField)) }

// EndOffset returns the offset after the last event.
func (b Batch) EndOffset() Offset { return b.FirstOffset() + Offset(b.EventCount()) }

// EventCount returns the number of events.
func (b Batch) EventCount() int { return b.readUint32(eventCountField) }

// Timestamp returns the timestamp of all events in the batch.
func (b Batch) Timestamp() Timestamp { return Timestamp(b.readUint64(timestampField)) }

// CommitIndex returns an index through which any log that holds this batch is committed.
func (b Batch) CommitIndex() Index { return Index(b.readUint64(commitIndexField)) }

// PreviousChecksum returns the checksum of the preceding batch.
func (b Batch) PreviousChecksum() Checksum { return Checksum(b.readUint64(previousChecksumField)) }

// Checksum returns the chained checksum.
func (b Batch) Checksum() Checksum { return Checksum(b.readUint64(checksumField)) }

// LogPosition describes the log that ends with this batch.
func (b Batch) LogPosition() LogPosition {
	return LogPosition{Index: b.Index(), Term: b.Term(), Checksum: b.Checksum(), EndOffset: b.EndOffset(), Timestamp: b.Timestamp()}
}

// Follows reports whether the batch directly extends the log that ends at previous.
func (b Batch) Follows(previous LogPosition) bool {
	return b.Index() == previous.Index+1 && b.PreviousChecksum() == previous.Checksum && b.FirstOffset() == previous.EndOffset
}
