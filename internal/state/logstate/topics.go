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
	for name := range batch.IterateTopics {
		if m.featureLevel >= wire.FeatureLevel4 && event.IsReservedTopic(name) {
			continue
		}
		if _, exists := m.entries[TopicPrefix+name]; exists {
			continue
		}
		if !m.registerTopic(name, batch) && m.featureLevel >= wire.FeatureLevel4 {
			m.unregisteredTopics.addName(name)
		}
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
