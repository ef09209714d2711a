package logstate

import (
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// The flags of an encoded topic.
const (
	topicIsVersioned uint8 = 1 << iota
	topicHasDenseOffsets
	topicIsDeleted
	topicHasHistory
)

func getTopicFlags(topic service.Topic) (flags uint8) {
	for bit, isSet := range [...]bool{topic.IsVersioned, topic.HasDenseOffsets, topic.IsDeleted, topic.Generation > 0 || topic.EarlierCounts != ""} {
		if isSet {
			flags |= 1 << bit
		}
	}
	return flags
}

// EncodeTopic returns the value of the topic's key. The optional fields need feature level 4.
//
//	partition count uvarint | first offset uvarint | [Kafka configs bytes | [flags u8 | [generation uvarint | earlier counts bytes]]]
func EncodeTopic(topic service.Topic) []byte {
	var encoder wire.Encoder
	encoder.PutUvarint(uint64(topic.PartitionCount))
	encoder.PutUvarint(uint64(topic.FirstOffset))
	flags := getTopicFlags(topic)
	if topic.KafkaConfigs != "" || flags != 0 {
		encoder.PutString(topic.KafkaConfigs)
	}
	if flags != 0 {
		encoder.PutUint8(flags)
	}
	if flags&topicHasHistory != 0 {
		encoder.PutUvarint(topic.Generation)
		encoder.PutString(string(topic.EarlierCounts))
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
		if decoded.KafkaConfigs = decoder.ReadString(); decoder.Len() > 0 {
			decodeTopicFlags(decoder, &decoded)
		} else if decoded.KafkaConfigs == "" {
			decoder.Failf("the Kafka configs are present and empty")
		}
	}
	if err := decoder.Finish(); err != nil {
		return service.Topic{}, fmt.Errorf("decode %q: %w", entry.Key, err)
	}
	return decoded, nil
}

func decodeTopicFlags(decoder *wire.Decoder, decoded *service.Topic) {
	flags := decoder.ReadUint8()
	decoded.IsVersioned, decoded.HasDenseOffsets, decoded.IsDeleted = flags&topicIsVersioned != 0, flags&topicHasDenseOffsets != 0, flags&topicIsDeleted != 0
	if flags&topicHasHistory != 0 {
		decoded.Generation, decoded.EarlierCounts = decoder.ReadUvarint(), service.EarlierCounts(decoder.ReadString())
		decoded.PartitionCountOffset = decoded.EarlierCounts.GetEndOffset()
	}
	if flags == 0 || flags != getTopicFlags(*decoded) || !decoded.EarlierCounts.IsValid() {
		decoder.Failf("the flags are %#x, with generation %d and %d bytes of earlier counts", flags, decoded.Generation, len(decoded.EarlierCounts))
	}
}

// registerTopics creates the topics whose first event is in batch, while fewer than event.MaxAutomaticTopics exist.
func (m *Machine) registerTopics(batch event.Batch) {
	listedCount := 0
	for name := range batch.IterateTopics {
		listedCount++
		m.recordTopicName(name, batch)
	}
	if listedCount >= event.MaxAutomaticTopics && m.featureLevel >= wire.FeatureLevel4 {
		m.recordUnlistedTopics(batch)
	}
}

// recordUnlistedTopics takes a batch whose list of topics is full. Only its summary, which it may lack, has the other names.
// The registry can still have room for them, because the list may have reserved names.
func (m *Machine) recordUnlistedTopics(batch event.Batch) {
	if len(m.summary.Topics) < event.MaxAutomaticTopics {
		m.unregisteredTopics.addAllNames()
		return
	}
	for _, unlisted := range m.summary.Topics[event.MaxAutomaticTopics:] {
		m.recordTopicName(unlisted.Topic, batch)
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
	if !m.registerTopic(name, batch) && m.featureLevel >= wire.FeatureLevel4 {
		m.unregisteredTopics.addName(name)
	}
}

// registerTopic also fails if topics with long configs have used MaxTopicBytes.
func (m *Machine) registerTopic(name string, batch event.Batch) (isRegistered bool) {
	if m.hasMaxAutomaticTopics() {
		return false
	}
	created := service.Topic{PartitionCount: service.DefaultPartitionCount, FirstOffset: batch.FirstOffset()}
	var countedFrom event.Offset
	if m.unregisteredTopics.mayContain(name) {
		created.FirstOffset, countedFrom = 0, batch.FirstOffset()
	}
	stored := m.storeEntry(service.StateEntry{Key: TopicPrefix + name, Value: EncodeTopic(created), Version: batch.Index()}, true)
	m.startCounting(TopicPrefix+name, countedFrom)
	return stored == verdictApplied
}

func (m *Machine) hasMaxAutomaticTopics() bool {
	return m.usages[findNamespace(TopicPrefix)].keyCount >= event.MaxAutomaticTopics
}
