package event

import "github.com/quorlog/quorlog/internal/base/wire"

// From feature level 4, a batch whose leader could not tell which clocks were right has one more entry without events
// or payload. It follows the extension, which may then be empty, and any partition summary. Its content hash is
// latestTimeKind, and its request ID is:
//
//	latest time, Unix ns i64
const latestTimeKind ContentHash = 2

// latestTimeEntryBytes is the size of that entry.
const latestTimeEntryBytes = 1 + 8 + 1 + 1 + 8

func encodeLatestTimeEntry(encoder *wire.Encoder, latestTime Timestamp) {
	encoder.PutUvarint(8)
	encoder.PutUint64(uint64(latestTime))
	finishDirectoryEntry(encoder, 0, 0, latestTimeKind)
}

// GetLatestTime returns the latest time at which the batch may have been built. It equals
// Timestamp unless the voters' clocks disagreed.
func (b Batch) GetLatestTime() Timestamp {
	if content, exists := b.findEntry(latestTimeKind); exists {
		return max(Timestamp(wire.NewDecoder(content).ReadUint64()), b.Timestamp())
	}
	return b.Timestamp()
}
