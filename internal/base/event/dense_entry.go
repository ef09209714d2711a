package event

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// A batch with events of a topic with dense offsets has their nodes in one more entry without events or payload, which
// follows the extension. Its content hash is denseEntryKind, and its request ID is a sequence of:
//
//	topic bytes | node count uvarint | (partition uvarint | node bytes)...
//	node: first dense offset uvarint | child count uvarint | child... | run...
//	child, from the last to the first: end offset uvarint | end uvarint
//	run: events since the previous run, or since the start of the batch, uvarint | count uvarint
//
// Each field of a child is subtracted from that of the following child. The last child counts from the batch's first
// offset and the node's first dense offset.
const denseEntryKind ContentHash = 6

// DenseEntry collects that entry. The zero value is empty.
type DenseEntry struct{ encoder wire.Encoder }

// AddTopic precedes the nodeCount calls of AddNode for topic.
func (e *DenseEntry) AddTopic(topic string, nodeCount int) {
	e.encoder.PutString(topic)
	e.encoder.PutUvarint(uint64(nodeCount))
}

// AddNode takes the first offset of the batch.
func (e *DenseEntry) AddNode(partition Partition, node DenseNode, firstOffset Offset) {
	var storage [64]byte
	encoded, following := wire.Encoder{Buffer: storage[:0]}, DenseLink{firstOffset, node.Runs[0].First}
	encoded.PutUvarint(uint64(following.End))
	encoded.PutUvarint(uint64(len(node.Children)))
	for i := len(node.Children) - 1; i >= 0; i-- {
		encoded.PutUvarint(uint64(following.EndOffset - node.Children[i].EndOffset))
		encoded.PutUvarint(uint64(following.End - node.Children[i].End))
		following = node.Children[i]
	}
	for _, run := range node.Runs {
		encoded.PutUvarint(uint64(run.Offset - firstOffset))
		encoded.PutUvarint(uint64(run.Count))
		firstOffset = run.Offset + Offset(run.Count)
	}
	e.encoder.PutUvarint(uint64(partition))
	e.encoder.PutBytes(encoded.Buffer)
}

// Len returns the length of the entry's content.
func (e *DenseEntry) Len() int { return len(e.encoder.Buffer) }

// EncodedDenseNode is a DenseNode in its batch, which it aliases.
type EncodedDenseNode struct {
	Topic     string
	Partition Partition
	content   []byte
	batch     Batch
}

// IterateDenseNodes yields the batch's nodes, grouped by topic. An error ends the iteration.
func (b Batch) IterateDenseNodes(yield func(EncodedDenseNode, error) bool) {
	content, _ := b.findEntry(denseEntryKind)
	decoder := wire.NewDecoder(content)
	for decoder.Len() > 0 {
		topic := decoder.ReadAliasedString()
		for range decoder.ReadCount() {
			node := EncodedDenseNode{topic, Partition(min(decoder.ReadUvarint(), MaxPartitionCount)), decoder.ReadBytes(), b}
			if decoder.Err() != nil {
				break
			} else if !yield(node, nil) {
				return
			}
		}
	}
	if err := decoder.Err(); err != nil {
		yield(EncodedDenseNode{}, fmt.Errorf("%w: dense offsets of batch %d: %w", ErrCorruptBatch, b.Index(), err))
	}
}

// Decode reuses the memory of node.
func (e EncodedDenseNode) Decode(node *DenseNode) error {
	decoder, offset := wire.NewDecoder(e.content), e.batch.FirstOffset()
	first := DenseOffset(decoder.ReadUvarint())
	node.Children, node.Runs = append(node.Children[:0], make([]DenseLink, decoder.ReadCount())...), node.Runs[:0]
	for i, following := len(node.Children)-1, (DenseLink{offset, first}); i >= 0; i-- {
		following = DenseLink{following.EndOffset - Offset(decoder.ReadUvarint()), following.End - DenseOffset(decoder.ReadUvarint())}
		if node.Children[i] = following; following.EndOffset > offset {
			decoder.Failf("a child ends at offset %d, after the start of the batch", following.EndOffset)
		}
	}
	for decoder.Err() == nil && (decoder.Len() > 0 || len(node.Runs) == 0) {
		run := DenseRun{offset + Offset(min(decoder.ReadUvarint(), MaxBatchBytes)), first, readRunLength(decoder)}
		if node.Runs, offset, first = append(node.Runs, run), run.Offset+Offset(run.Count), first+DenseOffset(run.Count); offset > e.batch.EndOffset() {
			decoder.Failf("a run ends at offset %d, after the end of the batch", offset)
		}
	}
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("%w: dense offsets of partition %d of topic %.300q in batch %d: %w", ErrCorruptBatch, e.Partition, e.Topic, e.batch.Index(), err)
	}
	return nil
}

// FindDenseNode decodes no event. The node does not exist if the batch has no event of the partition, or the topic has no dense offsets.
func (b Batch) FindDenseNode(topic string, partition Partition) (node DenseNode, exists bool, err error) {
	for encoded, err := range b.IterateDenseNodes {
		if err != nil {
			return node, false, err
		} else if encoded.Partition == partition && encoded.Topic == topic {
			err = encoded.Decode(&node)
			return node, err == nil, err
		}
	}
	return node, false, nil
}

// Encode writes:
//
//	count uvarint | (end offset uvarint | end uvarint | height u8)...   the first two count from the previous root
func (r DenseRoots) Encode(encoder *wire.Encoder) {
	encoder.PutUvarint(uint64(len(r.Links)))
	var previous DenseLink
	for i, link := range r.Links {
		encoder.PutUvarint(uint64(link.EndOffset - previous.EndOffset))
		encoder.PutUvarint(uint64(link.End - previous.End))
		encoder.PutUint8(r.heights[i])
		previous = link
	}
}

// DecodeDenseRoots reads what DenseRoots.Encode wrote.
func DecodeDenseRoots(decoder *wire.Decoder) (roots DenseRoots) {
	for range decoder.ReadCount() {
		previous := roots.GetLast()
		roots.Links = append(roots.Links, DenseLink{previous.EndOffset + Offset(decoder.ReadUvarint()), previous.End + DenseOffset(decoder.ReadUvarint())})
		roots.heights = append(roots.heights, decoder.ReadUint8())
	}
	return roots
}
