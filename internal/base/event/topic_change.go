package event

import (
	"encoding/binary"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// Once a topic has been deleted or given more partitions, each batch with events has one more entry without events or payload.
// It follows the extension, which may then be empty, and any partition summary. Its content hash is topicChangeKind, and its request ID is:
//
//	index of the latest such change that the leader had applied, uvarint
//
// The leader orders no event of a topic before it has applied that topic's changes. A member that knows
// the topics as of that index therefore knows the partition, and any deletion, of each of the batch's events.
const topicChangeKind ContentHash = 9

// maxTopicChangeEntryBytes bounds the size of that entry.
const maxTopicChangeEntryBytes = 1 + binary.MaxVarintLen64 + 1 + 1 + 8

func encodeTopicChangeEntry(encoder *wire.Encoder, index Index) {
	var content [binary.MaxVarintLen64]byte
	encoder.PutBytes(binary.AppendUvarint(content[:0], uint64(index)))
	finishDirectoryEntry(encoder, 0, 0, topicChangeKind)
}

// GetTopicChangeIndex returns UnencodedBatch.TopicChangeIndex.
func (b Batch) GetTopicChangeIndex() Index {
	content, _ := b.findEntry(topicChangeKind)
	index, _ := binary.Uvarint(content)
	return Index(index)
}
