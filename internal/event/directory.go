package event

import (
	"fmt"
	"iter"

	"github.com/quorlog/quorlog/internal/wire"
)

// DirectoryEntry describes one append of a batch.
type DirectoryEntry struct {
	// RequestID aliases the batch.
	RequestID   []byte
	Offset      Offset
	EventCount  int
	ContentHash ContentHash

	payloadLength int
}

func appendDirectory(buffer []byte, appends []Append) []byte {
	encoder := wire.Encoder{Buffer: buffer}
	for i := range appends {
		request := &appends[i]
		encoder.PutString(request.RequestID)
		encoder.PutUvarint(uint64(request.EventCount))
		encoder.PutUvarint(uint64(len(request.Payload)))
		encoder.PutUint64(uint64(request.HashContent()))
	}
	return encoder.Buffer
}

func (b Batch) getDirectoryEnd() int { return BatchHeaderBytes + b.readUint32(directoryLengthField) }

// Directory iterates over the batch's appends in log order, without decoding events.
func (b Batch) Directory() iter.Seq[DirectoryEntry] {
	return func(yield func(DirectoryEntry) bool) {
		decoder := wire.NewDecoder(b[BatchHeaderBytes:b.getDirectoryEnd()])
		for offset := b.FirstOffset(); decoder.Len() > 0; {
			entry := DirectoryEntry{
				RequestID:     decoder.ReadBytes(),
				Offset:        offset,
				EventCount:    int(decoder.ReadUvarint()),
				payloadLength: int(decoder.ReadUvarint()),
				ContentHash:   ContentHash(decoder.ReadUint64()),
			}
			if decoder.Err() != nil || !yield(entry) {
				return
			}
			offset += Offset(entry.EventCount)
		}
	}
}

// Records iterates over the events with offsets in [from, end). Their byte slices alias the
// batch. An error ends the iteration.
func (b Batch) Records(from, end Offset) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		next, end := max(from, b.FirstOffset()), min(end, b.EndOffset())
		payloads := wire.NewDecoder(b[b.getDirectoryEnd():])
		for entry := range b.Directory() {
			if next >= end {
				return
			}
			events := wire.NewDecoder(payloads.ReadRaw(entry.payloadLength))
			entryEnd := min(end, entry.Offset+Offset(entry.EventCount))
			if entryEnd <= next {
				continue
			}
			requestID := string(entry.RequestID)
			for offset := entry.Offset; offset < entryEnd; offset++ {
				decoded := decodeEvent(events)
				if err := events.Err(); err != nil {
					yield(Record{}, fmt.Errorf("%w: event at offset %d: %w", ErrCorruptBatch, offset, err))
					return
				}
				if offset != next {
					continue
				}
				if !yield(Record{Event: decoded, Offset: offset, RequestID: requestID, Timestamp: b.Timestamp()}, nil) {
					return
				}
				next++
			}
		}
		if next < end {
			yield(Record{}, fmt.Errorf("%w: the directory of batch %d lacks offset %d", ErrCorruptBatch, b.Index(), next))
		}
	}
}

// AppendRecords appends what Records yields to records.
func (b Batch) AppendRecords(records []Record, from, end Offset) ([]Record, error) {
	for record, err := range b.Records(from, end) {
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}
