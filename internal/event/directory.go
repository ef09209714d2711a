package event

import (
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

func appendDirectory(buffer []byte, writerRunsLength int, appends []Append) []byte {
	encoder := wire.Encoder{Buffer: buffer}
	if writerRunsLength > 0 {
		encodeDirectoryEntry(&encoder, "", 0, writerRunsLength, 0)
	}
	for i := range appends {
		request := &appends[i]
		encodeDirectoryEntry(&encoder, request.RequestID, request.EventCount, len(request.Payload), request.HashContent())
	}
	return encoder.Buffer
}

func encodeDirectoryEntry(encoder *wire.Encoder, requestID string, eventCount, payloadLength int, hash ContentHash) {
	encoder.PutString(requestID)
	encoder.PutUvarint(uint64(eventCount))
	encoder.PutUvarint(uint64(payloadLength))
	encoder.PutUint64(uint64(hash))
}

func decodeDirectoryEntry(decoder *wire.Decoder, offset Offset) DirectoryEntry {
	return DirectoryEntry{
		RequestID:     decoder.ReadBytes(),
		Offset:        offset,
		EventCount:    int(decoder.ReadUvarint()),
		payloadLength: int(decoder.ReadUvarint()),
		ContentHash:   ContentHash(decoder.ReadUint64()),
	}
}

func (b Batch) getDirectoryEnd() int { return BatchHeaderBytes + b.readUint32(directoryLengthField) }

// getWriterRunsLength returns the byte count that precedes the first append's payload; see appendWriterRuns.
func (b Batch) getWriterRunsLength() int {
	if first := decodeDirectoryEntry(wire.NewDecoder(b[BatchHeaderBytes:b.getDirectoryEnd()]), 0); first.EventCount == 0 {
		return first.payloadLength
	}
	return 0
}

// Directory iterates over the batch's appends in log order, without decoding events.
func (b Batch) Directory() iter.Seq[DirectoryEntry] {
	return func(yield func(DirectoryEntry) bool) {
		decoder := wire.NewDecoder(b[BatchHeaderBytes:b.getDirectoryEnd()])
		for offset := b.FirstOffset(); decoder.Len() > 0; {
			entry := decodeDirectoryEntry(decoder, offset)
			if decoder.Err() != nil || entry.EventCount != 0 && !yield(entry) {
				return
			}
			offset += Offset(entry.EventCount)
		}
	}
}
