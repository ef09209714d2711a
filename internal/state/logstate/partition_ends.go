package logstate

import (
	"maps"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// topicEnds is service.TopicEnds for a registered topic. From feature level 4 a Machine has one for each.
type topicEnds struct {
	partitionCount int
	countedFrom    event.Offset
	partitions     []service.PartitionEnd
	// hasStatedStarts is set by a trim from feature level 5.
	hasStatedStarts bool
	// gaps is nil, or has those of each partition, longest first.
	gaps [][]partitionGap
}

// restartCount follows events of the topic name of which no summary has the partitions. All of those precede offset.
// From feature level 5 the partitions keep their starts, which only a trim can change.
func (m *Machine) restartCount(name string, offset event.Offset) {
	ends, previous := m.topicEnds[name], m.GetTopicEnds(name)
	ends.countedFrom, ends.partitions, ends.hasStatedStarts, ends.gaps = offset, nil, false, nil
	if m.featureLevel >= wire.FeatureLevel5 && previous.LogStart > 0 {
		changes := make([]startChange, ends.partitionCount)
		for index := range changes {
			changes[index].next = previous.GetStartOffset(event.Partition(index))
		}
		ends.setStarts(changes)
	}
}

// startCounting follows the registration of the topic with key, or the rise to feature level 4.
func (m *Machine) startCounting(key string, countedFrom event.Offset) {
	if registered, err := DecodeTopic(m.entries[key]); err == nil && m.featureLevel >= wire.FeatureLevel4 {
		m.topicEnds[strings.Clone(registered.Name)] = &topicEnds{partitionCount: registered.PartitionCount, countedFrom: countedFrom}
	}
}

// startCountingAll follows the rise to feature level 4. Earlier snapshots have no counts, so no voter may count an earlier event.
func (m *Machine) startCountingAll(countedFrom event.Offset) {
	for key := range m.entries {
		if strings.HasPrefix(key, TopicPrefix) {
			m.startCounting(key, countedFrom)
		}
	}
}

// startCountingCreated follows a record that has created key. Beyond event.MaxAutomaticTopics, a topic may have earlier events.
func (m *Machine) startCountingCreated(key string) {
	switch {
	case !strings.HasPrefix(key, TopicPrefix):
	case m.usages[findNamespace(TopicPrefix)].keyCount > event.MaxAutomaticTopics:
		m.startCounting(key, m.logPosition.EndOffset)
	default:
		m.startCounting(key, 0)
	}
}

// countEvents takes the batch whose summary m.summary has.
func (m *Machine) countEvents(batch event.Batch) {
	if len(m.summary.Topics) == 0 {
		m.restartCounts(batch)
	}
	for _, summary := range m.summary.Topics {
		switch ends := m.topicEnds[summary.Topic]; {
		case ends == nil:
		case summary.PartitionCount != 0 && summary.PartitionCount != ends.partitionCount:
			// The leader had a checkpoint of another history, and had not yet compared it with its log.
			m.restartCount(summary.Topic, batch.EndOffset())
		default:
			if m.featureLevel >= wire.FeatureLevel5 {
				ends.addGaps(summary.Tallies, batch.FirstOffset())
			}
			ends.addTallies(summary.Tallies, batch.FirstOffset())
		}
	}
}

func (t *topicEnds) addTallies(tallies []event.PartitionTally, firstOffset event.Offset) {
	if t.partitions == nil {
		t.partitions = make([]service.PartitionEnd, t.partitionCount)
	}
	for _, tally := range tallies {
		current := &t.partitions[tally.PartitionHash%uint32(t.partitionCount)]
		current.EventCount, current.EndOffset = current.EventCount+uint64(tally.EventCount), max(current.EndOffset, firstOffset+event.Offset(tally.End))
	}
}

// restartCounts takes a batch without a summary. A leader builds those until it has learned that the level has risen.
func (m *Machine) restartCounts(batch event.Batch) {
	listedCount := 0
	for name := range batch.IterateTopics {
		if m.topicEnds[name] != nil {
			m.restartCount(name, batch.EndOffset())
		}
		listedCount++
	}
	if listedCount >= event.MaxAutomaticTopics {
		for name := range m.topicEnds {
			m.restartCount(name, batch.EndOffset())
		}
	}
}

// GetTopicEnds returns a result that is valid until the next Apply. It counts no event of a topic that is not registered.
func (m *Machine) GetTopicEnds(name string) service.TopicEnds {
	result := service.TopicEnds{LogStart: m.trim.Last.EndOffset, LogEnd: m.logPosition.EndOffset, CountedFrom: m.logPosition.EndOffset}
	if ends := m.topicEnds[name]; ends != nil {
		result.CountedFrom, result.Partitions, result.HasStatedStarts = ends.countedFrom, ends.partitions, ends.hasStatedStarts
	} else {
		result.HasStatedStarts = m.featureLevel >= wire.FeatureLevel5 && m.isUnusedTopic(name)
	}
	return result
}

// encodeTopicEnds writes:
//
//	counted from uvarint | partition count uvarint, or 0 | (event count uvarint | end offset uvarint | start offset uvarint)...
func encodeTopicEnds(encoder *wire.Encoder, ends service.TopicEnds) {
	encoder.PutUvarint(uint64(ends.CountedFrom))
	encoder.PutUvarint(uint64(len(ends.Partitions)))
	for _, current := range ends.Partitions {
		encoder.PutUvarint(current.EventCount)
		encoder.PutUvarint(uint64(current.EndOffset))
		encoder.PutUvarint(uint64(current.StartOffset))
	}
}

func decodeTopicEnds(decoder *wire.Decoder, logEnd event.Offset) service.TopicEnds {
	ends := service.TopicEnds{LogEnd: logEnd, CountedFrom: event.Offset(decoder.ReadUvarint())}
	for range min(decoder.ReadCount(), event.MaxPartitionCount) {
		ends.Partitions = append(ends.Partitions, service.PartitionEnd{
			EventCount: decoder.ReadUvarint(), EndOffset: event.Offset(decoder.ReadUvarint()), StartOffset: event.Offset(decoder.ReadUvarint()),
		})
	}
	return ends
}

// encodeAllTopicEnds writes the ends of each registered topic, sorted by name, and nothing below feature level 4.
// From level 5, a bool with HasStatedStarts and the gaps follow each.
func (m *Machine) encodeAllTopicEnds(encoder *wire.Encoder) {
	for _, name := range slices.Sorted(maps.Keys(m.topicEnds)) {
		if encodeTopicEnds(encoder, m.GetTopicEnds(name)); m.featureLevel >= wire.FeatureLevel5 {
			encoder.PutBool(m.topicEnds[name].hasStatedStarts)
			m.topicEnds[name].encodeGaps(encoder)
		}
	}
}

// decodeAllTopicEnds follows the decoding of the entries.
func (m *Machine) decodeAllTopicEnds(decoder *wire.Decoder) {
	m.startCountingAll(0)
	for _, name := range slices.Sorted(maps.Keys(m.topicEnds)) {
		ends, decoded := m.topicEnds[name], decodeTopicEnds(decoder, m.logPosition.EndOffset)
		if count := len(decoded.Partitions); count != 0 && count != ends.partitionCount {
			decoder.Failf("topic %q has the ends of %d partitions, expected %d", name, count, ends.partitionCount)
		}
		ends.countedFrom, ends.partitions = decoded.CountedFrom, decoded.Partitions
		if m.featureLevel >= wire.FeatureLevel5 {
			ends.hasStatedStarts = decoder.ReadBool()
			ends.decodeGaps(decoder)
		}
	}
}
