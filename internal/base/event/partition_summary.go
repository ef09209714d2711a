package event

import (
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// From feature level 4, the extension of a batch with topics is followed by a partition summary. That is a second
// entry without events or payload, which the clients of all releases skip. Its content hash is partitionSummaryKind,
// and its request ID has, for each distinct topic in the order of their first events:
//
//	topic bytes                  empty for a topic of the extension, which has the same order
//	partition count uvarint      0 if the leader had not applied the topic's registration yet
//	tally count uvarint | (partition hash uvarint | event count uvarint | end uvarint)...
//
// With a partition count, each hash is a partition. Without one, it is Record.GetPartitionHash, and may repeat.
// An end is the offset after the tally's last event, minus the batch's first offset.
//
// The summary is omitted if it would exceed MaxBatchBytes, which takes one append with thousands of long topic names.
const partitionSummaryKind ContentHash = 1

// PartitionTally describes events of a batch that share a topic and a partition.
type PartitionTally struct {
	// PartitionHash modulo the topic's partition count is the partition.
	PartitionHash, EventCount uint32
	// End is the offset after the last of the events, minus the batch's first offset.
	End uint32
}

// TopicSummary describes all events of a batch that have one topic.
type TopicSummary struct {
	// Topic aliases the batch.
	Topic string
	// PartitionCount is the one by which the leader has reduced the hashes of Tallies, or 0.
	PartitionCount int
	Tallies        []PartitionTally
}

// PartitionSummary is reusable memory for the summary of one batch.
type PartitionSummary struct{ Topics []TopicSummary }

// addTopic reuses the memory of an earlier batch's tallies.
func (s *PartitionSummary) addTopic(topic string, partitionCount int) *TopicSummary {
	s.Topics = slices.Grow(s.Topics, 1)[:len(s.Topics)+1]
	added := &s.Topics[len(s.Topics)-1]
	added.Topic, added.PartitionCount, added.Tallies = topic, partitionCount, added.Tallies[:0]
	return added
}

// Reset also releases the memory that the topics alias.
func (s *PartitionSummary) Reset() {
	for i := range s.Topics {
		s.Topics[i].Topic = ""
	}
	s.Topics = s.Topics[:0]
}

// Decode replaces Topics, which is empty for a batch without a summary. It decodes no event.
func (s *PartitionSummary) Decode(batch Batch) error {
	s.Reset()
	directory := wire.NewDecoder(batch[BatchHeaderBytes:batch.getDirectoryEnd()])
	extension, entry := decodeDirectoryEntry(directory, 0), decodeDirectoryEntry(directory, 0)
	if directory.Err() != nil || extension.EventCount != 0 || entry.EventCount != 0 || entry.ContentHash != partitionSummaryKind {
		return nil
	}
	listedTopics, decoder := wire.NewDecoder(extension.RequestID), wire.NewDecoder(entry.RequestID)
	for decoder.Len() > 0 {
		topic := decoder.ReadAliasedString()
		if topic == "" {
			topic = listedTopics.ReadAliasedString()
		}
		current := s.addTopic(topic, int(min(decoder.ReadUvarint(), MaxPartitionCount+1)))
		for range decoder.ReadCount() {
			tally := PartitionTally{uint32(decoder.ReadUvarint()), uint32(decoder.ReadUvarint()), uint32(decoder.ReadUvarint())}
			if tally.EventCount == 0 || tally.EventCount > tally.End || int(tally.End) > batch.EventCount() {
				decoder.Failf("topic %.300q has %d events that end at %d of %d", topic, tally.EventCount, tally.End, batch.EventCount())
				break
			}
			current.Tallies = append(current.Tallies, tally)
		}
	}
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("%w: partition summary of batch %d: %w", ErrCorruptBatch, batch.Index(), err)
	}
	return nil
}

// topicEncoder collects a batch's topics and their tallies. The zero value is ready to use.
type topicEncoder struct {
	// getPartitionCount is nil for a batch without a summary.
	getPartitionCount func(topic string) int
	// While events are added, a topic with a partition count has one tally for each partition.
	summary PartitionSummary
	indexes map[string]int
	// previous spares most appends the lookup in indexes.
	previous *TopicSummary
	// eventCount counts the events of all added appends.
	eventCount uint32
	encoded    wire.Encoder
}

// addAppend also gives keys the key of each event, which spares it a second scan.
func (e *topicEncoder) addAppend(request *Append, keys *keyHashEncoder) {
	view := RecordView{Record: Record{RequestID: request.RequestID}}
	events, runs := wire.NewDecoder(request.Payload), wire.NewDecoder(request.Payload)
	for range request.EventCount {
		view.scanEvent(runs)
		keys.addKey(view.Key)
	}
	// scannedCount is the number of events that precede the position of events.
	for end, scannedCount := 0, 0; end < request.EventCount && runs.Len() > 0; {
		run := decodeTopicRun(runs)
		start := end
		if end += run.eventCount; run.topic == "" {
			continue
		}
		switch current := e.getTopic(run.topic); {
		case e.getPartitionCount == nil:
		case !run.partition.IsZero():
			current.addEvents(uint32(run.partition.Index()), uint32(run.eventCount), e.eventCount+uint32(end))
		case request.EventCount == 1:
			current.addEvents(view.GetPartitionHash(), 1, e.eventCount+1)
		default:
			for ; scannedCount < end; scannedCount++ {
				if view.scanEvent(events); scannedCount >= start {
					current.addEvents(view.GetPartitionHash(), 1, e.eventCount+uint32(scannedCount)+1)
				}
			}
		}
	}
	e.eventCount += uint32(request.EventCount)
}

func (e *topicEncoder) getTopic(topic string) *TopicSummary {
	if e.previous != nil && e.previous.Topic == topic {
		return e.previous
	}
	if index, exists := e.indexes[topic]; exists {
		e.previous = &e.summary.Topics[index]
		return e.previous
	}
	if e.indexes == nil {
		e.indexes = map[string]int{}
	}
	e.indexes[topic] = len(e.summary.Topics)
	added := e.summary.addTopic(topic, 0)
	if e.getPartitionCount != nil {
		added.PartitionCount = e.getPartitionCount(topic)
		added.Tallies = append(added.Tallies, make([]PartitionTally, added.PartitionCount)...)
	}
	e.previous = added
	return added
}

func (s *TopicSummary) addEvents(partitionHash, eventCount, end uint32) {
	index := len(s.Tallies) - 1
	if s.PartitionCount > 0 {
		partitionHash %= uint32(s.PartitionCount)
		index = int(partitionHash)
	} else if index < 0 || s.Tallies[index].PartitionHash != partitionHash {
		s.Tallies, index = append(s.Tallies, PartitionTally{}), index+1
	}
	s.Tallies[index] = PartitionTally{partitionHash, s.Tallies[index].EventCount + eventCount, end}
}

// encodeTopicList returns what Batch.IterateTopics reads. The result is valid until the next call of a method.
func (e *topicEncoder) encodeTopicList() []byte {
	e.encoded.Buffer = e.encoded.Buffer[:0]
	for i := range min(len(e.summary.Topics), MaxAutomaticTopics) {
		e.encoded.PutString(e.summary.Topics[i].Topic)
	}
	return e.encoded.Buffer
}

// encodeSummary returns what PartitionSummary.Decode reads, or nothing. No append may be added afterwards.
func (e *topicEncoder) encodeSummary() []byte {
	encoder := &e.encoded
	encoder.Buffer = encoder.Buffer[:0]
	for i := 0; i < len(e.summary.Topics) && e.getPartitionCount != nil; i++ {
		current := e.summary.Topics[i]
		if i < MaxAutomaticTopics {
			current.Topic = ""
		}
		tallies := slices.DeleteFunc(current.Tallies, func(tally PartitionTally) bool { return tally.EventCount == 0 })
		encoder.PutString(current.Topic)
		encoder.PutUvarint(uint64(current.PartitionCount))
		encoder.PutUvarint(uint64(len(tallies)))
		for _, tally := range tallies {
			encoder.PutUvarint(uint64(tally.PartitionHash))
			encoder.PutUvarint(uint64(tally.EventCount))
			encoder.PutUvarint(uint64(tally.End))
		}
	}
	return encoder.Buffer
}

// reset also releases the payloads that the topics alias.
func (e *topicEncoder) reset() {
	clear(e.indexes)
	e.summary.Reset()
	e.getPartitionCount, e.previous, e.eventCount = nil, nil, 0
}
