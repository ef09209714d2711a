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
