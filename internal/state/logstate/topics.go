package logstate

import (
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// EncodeTopic returns the value of the topic's key:
//
//	partition count uvarint | first offset uvarint | [Kafka configs bytes | [true bool, for a versioned topic]]
func EncodeTopic(topic service.Topic) []byte {
	var encoder wire.Encoder
	encoder.PutUvarint(uint64(topic.PartitionCount))
	encoder.PutUvarint(uint64(topic.FirstOffset))
	if topic.KafkaConfigs != "" || topic.IsVersioned {
		encoder.PutString(topic.KafkaConfigs)
	}
	if topic.IsVersioned {
		encoder.PutBool(true)
	}
	return encoder.Buffer
}

// DecodeTopic converts an entry under TopicPrefix.
func DecodeTopic(entry service.StateEntry) (service.Topic, error) {
	decoder := wire.NewDecoder(entry.Value)
	count, firstOffset := decoder.ReadUvarint(), event.Offset(decoder.ReadUvarint())
	if count < 1 || count > event.MaxPartitionCount {
		decoder.Failf("the partition count is %d", count)
	}
	decoded := service.Topic{Name: strings.TrimPrefix(entry.Key, TopicPrefix), PartitionCount: int(count), FirstOffset: firstOffset}
	if decoder.Len() > 0 {
		decoded.KafkaConfigs = decoder.ReadString()
		if decoded.IsVersioned = decoder.Len() > 0; decoded.IsVersioned && !decoder.ReadBool() || !decoded.IsVersioned && decoded.KafkaConfigs == "" {
			decoder.Failf("an optional field is present and has its default value")
		}
	}
	if err := decoder.Finish(); err != nil {
		return service.Topic{}, fmt.Errorf("decode %q: %w", entry.Key, err)
	}
	return decoded, nil
}

// registerTopics creates the topics whose first event is in batch, while fewer than event.MaxAutomaticTopics exist.
func (m *Machine) registerTopics(batch event.Batch) {
	listedCount := 0
	for name := range batch.IterateTopics {
		m.recordTopicName(name, batch)
		listedCount++
	}
	if listedCount >= event.MaxAutomaticTopics && m.featureLevel >= wire.FeatureLevel5 {
		m.recordUnlistedTopics(batch)
	}
}

// recordUnlistedTopics takes a batch whose list of topics is full. Its summary has the other names, and without one only its events do.
func (m *Machine) recordUnlistedTopics(batch event.Batch) {
	if len(m.summary.Topics) >= event.MaxAutomaticTopics {
		for _, unlisted := range m.summary.Topics[event.MaxAutomaticTopics:] {
			m.recordTopicName(unlisted.Topic, batch)
		}
		return
	}
	for record, err := range batch.Records(batch.FirstOffset(), batch.EndOffset()) {
		if err != nil {
			m.unregisteredTopics.addAllNames()
			return
		} else if record.Topic != "" {
			m.recordTopicName(record.Topic, batch)
		}
	}
}

// recordTopicName registers the topic of an event in batch, or else adds it to unregisteredTopics.
func (m *Machine) recordTopicName(name string, batch event.Batch) {
	if m.featureLevel >= wire.FeatureLevel4 && event.IsReservedTopic(name) {
		return
	}
	if _, exists := m.entries[TopicPrefix+name]; exists {
		return
	}
	if m.registerTopic(name, batch) {
		m.coverUnregisteredEvents(TopicPrefix+name, batch.FirstOffset())
	} else if m.featureLevel >= wire.FeatureLevel4 {
		m.unregisteredTopics.addName(name)
	}
}

// recordTopicsOfLevel4 follows the rise to feature level 5. Earlier levels have not recorded the topics that a batch's list omitted.
// A batch with a full list has registered all names but the reserved ones, or has failed to register one.
func (m *Machine) recordTopicsOfLevel4() {
	if m.usages[findNamespace(TopicPrefix)].keyCount >= event.MaxAutomaticTopics-event.ReservedTopicCount || len(m.unregisteredTopics) > 0 {
		m.unregisteredTopics.addAllNames()
	}
}

// coverUnregisteredEvents follows the creation of key. If that is a topic which may have events before countedFrom, it moves the topic's FirstOffset to 0.
func (m *Machine) coverUnregisteredEvents(key string, countedFrom event.Offset) {
	name, isTopic := strings.CutPrefix(key, TopicPrefix)
	if !isTopic || m.featureLevel < wire.FeatureLevel5 || !m.unregisteredTopics.mayContain(name) {
		return
	}
	entry := m.entries[key]
	if created, err := DecodeTopic(entry); err == nil {
		created.FirstOffset = 0
		entry.Value = EncodeTopic(created)
		m.storeEntry(entry, false) // The value does not grow, so no quota refuses it.
		m.startCounting(key, countedFrom)
	}
}

// registerTopic also fails if topics with long configs have used MaxTopicBytes.
func (m *Machine) registerTopic(name string, batch event.Batch) (isRegistered bool) {
	if m.hasMaxAutomaticTopics() {
		return false
	}
	created := service.Topic{PartitionCount: service.DefaultPartitionCount, FirstOffset: batch.FirstOffset()}
	stored := m.storeEntry(service.StateEntry{Key: TopicPrefix + name, Value: EncodeTopic(created), Version: batch.Index()}, true)
	m.startCounting(TopicPrefix+name, 0)
	return stored == verdictApplied
}

func (m *Machine) hasMaxAutomaticTopics() bool {
	return m.usages[findNamespace(TopicPrefix)].keyCount >= event.MaxAutomaticTopics
}
