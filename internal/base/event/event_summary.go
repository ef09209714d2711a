package event

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// maxSummarizedEvents keeps the summaries of a batch of tiny events near 2 MiB. Each reader parses a larger batch itself.
const maxSummarizedEvents = 32 << 10

// eventSummary lets a filter skip most events without parsing them, and locates the parts of the others.
// It has no pointer, so the garbage collector does not scan it.
type eventSummary struct {
	signature         signature
	keyHead           keyHead
	version           uint64
	partitionHash     uint32
	producerPartition ProducerPartition
	appendPosition    AppendPosition
	// requestID is in the batch, and the others are in its payloads.
	encoded, key, topic, writer, requestID byteSpan
}

type byteSpan struct{ start, end uint32 }

// locateString requires that part aliases buffer.
func locateString(buffer []byte, part string) byteSpan {
	if part == "" {
		return byteSpan{}
	}
	start := uintptr(unsafe.Pointer(unsafe.StringData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
	if start >= uintptr(len(buffer)) {
		panic("a field of a RecordView does not alias its batch")
	}
	return byteSpan{uint32(start), uint32(start) + uint32(len(part))}
}

func aliasString(buffer []byte) string { return unsafe.String(unsafe.SliceData(buffer), len(buffer)) }

func (s byteSpan) getBytes(buffer []byte) []byte  { return buffer[s.start:s.end] }
func (s byteSpan) getString(buffer []byte) string { return aliasString(s.getBytes(buffer)) }

// signature is a Bloom filter of an event's key, its topic, and its headers with and without their values.
type signature uint64

const keySeed, topicSeed = 1, 2

func (s *signature) addHash(hash uint64) { *s |= 1<<(hash%64) | 1<<(hash/64%64) | 1<<(hash/64/64%64) }

func (s *signature) addKeyAndTopic(key []byte, topic string) {
	if key != nil {
		s.addHash(xxh3.HashSeed(key, keySeed))
	}
	if topic != "" && topic != WholeLogTopic {
		s.addHash(xxh3.HashStringSeed(topic, topicSeed))
	}
}

func (s *signature) addHeader(header Header) {
	nameHash := xxh3.HashString(header.Name)
	if s.addHash(nameHash); len(header.Value) > 0 {
		s.addHash(xxh3.HashSeed(header.Value, nameHash))
	}
}

// keyHead is the first 16 bytes of a key, padded with zeros. Comparing the key itself would cost a cache miss for each event.
type keyHead struct{ first, second uint64 }

func newKeyHead(key []byte) keyHead {
	var head [16]byte
	copy(head[:], key)
	return keyHead{binary.LittleEndian.Uint64(head[:]), binary.LittleEndian.Uint64(head[8:])}
}

// summarizeEvents returns nil if the batch is too large, or corrupt; a reader then reports the damage where it is.
func (b decodedBatch) summarizeEvents() []eventSummary {
	if b.EventCount() > maxSummarizedEvents {
		return nil
	}
	summaries := make([]eventSummary, 0, b.EventCount())
	isIntact := b.yieldViews(new(RecordView), 0, b.EndOffset(), func(view *RecordView, err error) bool {
		if err == nil {
			summaries = append(summaries, b.summarizeView(view))
		}
		return true
	})
	if !isIntact {
		return nil
	}
	return summaries
}

func (b *decodedBatch) summarizeView(view *RecordView) eventSummary {
	summary := eventSummary{
		keyHead: newKeyHead(view.Key), version: view.Version, partitionHash: view.GetPartitionHash(), producerPartition: view.ProducerPartition, appendPosition: view.AppendPosition,
		encoded: locateString(b.payloads, aliasString(view.encoded)), key: locateString(b.payloads, aliasString(view.Key)),
		topic: locateString(b.payloads, view.Topic), writer: locateString(b.payloads, view.Writer), requestID: locateString(b.Batch, view.RequestID),
	}
	summary.signature.addKeyAndTopic(view.Key, view.Topic)
	for header := range view.IterateHeaders {
		summary.signature.addHeader(header)
	}
	return summary
}

// restoreView is the inverse of summarizeView.
func (b *decodedBatch) restoreView(view *RecordView, summary *eventSummary, offset Offset) {
	view.scanEvent(wire.NewDecoder(summary.encoded.getBytes(b.payloads)))
	view.Offset, view.Timestamp, view.RequestID = offset, b.Timestamp(), summary.requestID.getString(b.Batch)
	view.AppendPosition, view.Version = summary.appendPosition, summary.version
	view.Topic, view.ProducerPartition, view.Writer = summary.topic.getString(b.payloads), summary.producerPartition, summary.writer.getString(b.payloads)
}

// matcher is a Filter with what the summaries of all its matches have.
type matcher struct {
	Filter
	signature signature
	// keyMask selects the bytes of a keyHead that KeyPrefix covers.
	keyHead, keyMask keyHead
}

func newMatcher(filter Filter) (result matcher) {
	result.Filter, result.keyHead = filter, newKeyHead(filter.KeyPrefix)
	result.keyMask = keyHead{1<<(8*len(filter.KeyPrefix)) - 1, 1<<(8*max(len(filter.KeyPrefix)-8, 0)) - 1}
	result.signature.addKeyAndTopic(filter.Key, filter.Topic)
	for _, header := range filter.Headers {
		result.signature.addHeader(header)
	}
	return result
}

func (m *matcher) excludesSummary(summary *eventSummary) bool {
	return summary.signature&m.signature != m.signature || summary.keyHead.first&m.keyMask.first != m.keyHead.first ||
		summary.keyHead.second&m.keyMask.second != m.keyHead.second || !containsPartitionHash(m.Partitions, summary.partitionHash)
}

// yieldMatches is yieldViews for the events that match. Summaries only rule events out; Filter.Matches decides.
func (m *matcher) yieldMatches(batch *decodedBatch, view *RecordView, from, end Offset, yield func(*RecordView, error) bool) bool {
	if m.IsZero() {
		return batch.yieldViews(view, from, end, yield)
	}
	if batch.summaries == nil {
		return batch.yieldViews(view, from, end, func(view *RecordView, err error) bool {
			return err == nil && !m.Matches(view) || yield(view, err)
		})
	}
	first, end := batch.FirstOffset(), min(end, batch.EndOffset())
	for offset := max(from, first); offset < end; offset++ {
		summary := &batch.summaries[offset-first]
		if m.excludesSummary(summary) || len(m.KeyPrefix) > 0 && !bytes.HasPrefix(summary.key.getBytes(batch.payloads), m.KeyPrefix) {
			continue
		}
		if batch.restoreView(view, summary, offset); m.Matches(view) && !yield(view, nil) {
			return false
		}
	}
	return true
}
