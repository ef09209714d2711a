package event

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

// Batch is one Raft entry in its only encoding, used on disk and on every connection.
// It is immutable, and valid if it came from BuildBatch or ParseBatch.
//
//	 0 version u8 | 3 zero bytes | total length u32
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
//	   payloads                in directory order
//
// The directory lets voters index request IDs without decoding events. A batch with no
// appends starts each term and takes no offset.
type Batch []byte

const (
	// BatchHeaderBytes is the length of the fixed part of a batch.
	BatchHeaderBytes = 80
	// MaxBatchBytes bounds a batch. It leaves room for the largest append.
	MaxBatchBytes = 5 << 20

	batchVersion = 1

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

// ErrCorruptBatch is wrapped by every error about a batch's bytes.
var ErrCorruptBatch = errors.New("corrupt batch")

// BuildBatch encodes the batch that follows previous. The timestamp is raised to previous's
// if it is lower. The sizes of appends must total at most MaxBatchBytes-BatchHeaderBytes.
func BuildBatch(previous Tip, term Term, commitIndex Index, timestamp Timestamp, appends []Append) Batch {
	capacity, eventCount := BatchHeaderBytes, 0
	for i := range appends {
		capacity += appends[i].Size()
		eventCount += appends[i].EventCount
	}
	if capacity > MaxBatchBytes {
		panic(fmt.Sprintf("event: batch of %d bytes exceeds MaxBatchBytes", capacity))
	}
	batch := appendDirectory(make([]byte, BatchHeaderBytes, capacity), appends)
	directoryLength := len(batch) - BatchHeaderBytes
	for i := range appends {
		batch = append(batch, appends[i].Payload...)
	}
	order := binary.LittleEndian
	order.PutUint32(batch, batchVersion)
	order.PutUint32(batch[lengthField:], uint32(len(batch)))
	order.PutUint64(batch[indexField:], uint64(previous.Index+1))
	order.PutUint64(batch[termField:], uint64(term))
	order.PutUint64(batch[firstOffsetField:], uint64(previous.EndOffset))
	order.PutUint64(batch[timestampField:], uint64(max(timestamp, previous.Timestamp)))
	order.PutUint64(batch[commitIndexField:], uint64(commitIndex))
	order.PutUint32(batch[eventCountField:], uint32(eventCount))
	order.PutUint32(batch[directoryLengthField:], uint32(directoryLength))
	order.PutUint64(batch[previousChecksumField:], uint64(previous.Checksum))
	order.PutUint64(batch[bodyChecksumField:], xxh3.Hash(batch[BatchHeaderBytes:]))
	order.PutUint64(batch[checksumField:], xxh3.Hash(batch[:checksumField]))
	return batch
}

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
	if version := header.readUint32(0); version != batchVersion {
		return 0, fmt.Errorf("%w: format version is %d, expected %d", ErrCorruptBatch, version, batchVersion)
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
	return batch, nil
}

// ParseBatches verifies a concatenation of consecutive batches, and the chain between them.
func ParseBatches(buffer []byte) ([]Batch, error) {
	var batches []Batch
	for len(buffer) > 0 {
		batch, err := ParseBatch(buffer)
		if err != nil {
			return nil, err
		}
		if len(batches) > 0 && !batch.Follows(batches[len(batches)-1].Tip()) {
			return nil, fmt.Errorf("%w: batch %d does not follow its predecessor", ErrCorruptBatch, batch.Index())
		}
		batches, buffer = append(batches, batch), buffer[len(batch):]
	}
	return batches, nil
}

func (b Batch) readUint32(field int) int    { return int(binary.LittleEndian.Uint32(b[field:])) }
func (b Batch) readUint64(field int) uint64 { return binary.LittleEndian.Uint64(b[field:]) }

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

// Tip describes the log that ends with this batch.
func (b Batch) Tip() Tip {
	return Tip{Index: b.Index(), Term: b.Term(), Checksum: b.Checksum(), EndOffset: b.EndOffset(), Timestamp: b.Timestamp()}
}

// Follows reports whether the batch directly extends the log that ends at previous.
func (b Batch) Follows(previous Tip) bool {
	return b.Index() == previous.Index+1 && b.PreviousChecksum() == previous.Checksum && b.FirstOffset() == previous.EndOffset
}
