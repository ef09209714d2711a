package logstate

import (
	"maps"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// A topic changes in two ways, each from feature level 4: it is deleted, or it gets more partitions.
// A deleted topic keeps its key, whose value is final, so neither an event nor a write registers its name again.

// topicChanges is what the leader needs of the changed topics. It is replaced and never modified.
type topicChanges struct {
	// lastIndex is that of the batch with the latest change.
	lastIndex    event.Index
	deletedNames map[string]bool
}

func hasHistory(topic service.Topic) bool { return topic.Generation > 0 || topic.EarlierCounts != "" }

func (c topicChanges) addTopic(changed service.Topic, index event.Index) topicChanges {
	if c.lastIndex = max(c.lastIndex, index); changed.IsDeleted {
		names := map[string]bool{changed.Name: true}
		maps.Copy(names, c.deletedNames)
		c.deletedNames = names
	}
	return c
}

// findTopicChanges follows the decoding of a snapshot's entries.
func (m *Machine) findTopicChanges() {
	m.topicChanges.deletedNames = map[string]bool{}
	for _, entry := range m.List(TopicPrefix) {
		if registered, err := DecodeTopic(entry); err == nil && hasHistory(registered) {
			added := topicChanges{}.addTopic(registered, entry.Version)
			m.topicChanges.lastIndex = max(m.topicChanges.lastIndex, added.lastIndex)
			maps.Copy(m.topicChanges.deletedNames, added.deletedNames)
		}
	}
}

// resolveTopicWrite returns the value to store for write, with the offsets of its position in the log. It returns any other write's value unchanged.
func (m *Machine) resolveTopicWrite(write event.StateWrite) (value []byte, isPermitted bool) {
	if m.featureLevel < wire.FeatureLevel4 || !strings.HasPrefix(write.Key, TopicPrefix) {
		return write.Value, true
	}
	entry, exists := m.entries[write.Key]
	requested, err := DecodeTopic(service.StateEntry{Key: write.Key, Value: write.Value})
	if !exists {
		return write.Value, !requested.IsDeleted && !hasHistory(requested)
	}
	endOffset := m.logPosition.EndOffset
	switch current, currentErr := DecodeTopic(entry); {
	case err != nil || currentErr != nil || current.IsVersioned || requested.IsVersioned:
	case current.IsDeleted:
	case requested.IsDeleted:
		return EncodeTopic(service.Topic{PartitionCount: 1, FirstOffset: endOffset, Generation: 1, IsDeleted: true}), true
	case requested.EarlierCounts != "" && requested.PartitionCount > current.PartitionCount:
		return EncodeTopic(current.WithPartitionCount(requested.PartitionCount, endOffset)), true
	}
	return nil, false
}

// applyTopicChange follows a write that has replaced the value of key, which is under TopicPrefix.
func (m *Machine) applyTopicChange(key string) {
	changed, err := DecodeTopic(m.entries[key])
	if err != nil || m.featureLevel < wire.FeatureLevel4 {
		return
	}
	m.topicChanges = m.topicChanges.addTopic(changed, m.logPosition.Index)
	if changed.EarlierCounts != "" {
		m.topicEnds[changed.Name].addPartitions(changed.PartitionCount)
		return
	}
	if m.startCounting(key, 0); changed.IsDeleted {
		m.removeCommits(changed)
	}
}

func (t *topicEnds) addPartitions(partitionCount int) {
	if t.partitionCount = partitionCount; t.partitions != nil {
		t.partitions = append(t.partitions, make([]service.PartitionEnd, partitionCount-len(t.partitions))...)
	}
}

// removeCommits deletes the cursors of a deleted topic's partitions. One with an owner is only
// marked, because only its cursors record a group's owner, and any token could take a group that has none left.
func (m *Machine) removeCommits(deleted service.Topic) {
	infix := "@" + deleted.Name + ":"
	for key, entry := range m.entries {
		if !strings.Contains(key, infix) || GetCursorTopic(key) != deleted.Name {
			continue
		}
		removed := service.StateEntry{Key: key, Version: m.logPosition.Index}
		if owner := decodeCursorValue(entry).Owner; owner != "" {
			removed.Value = CursorValue{NextOffset: deleted.FirstOffset, Owner: owner, HasNoKafkaOffset: true}.Encode()
		}
		m.storeEntry(removed, false) // The quota of existing cursors has room for the longest offset.
	}
}

// GetCursorTopic returns the topic of a key that holds a Kafka group's offset, or "".
func GetCursorTopic(key string) string {
	if name, isCursor := strings.CutPrefix(key, CursorPrefix); isCursor {
		if _, topic, _ := ParseCursorName(name); topic != event.WholeLogTopic {
			return topic
		}
	}
	return ""
}

// isDeletedCommit reports whether write commits an offset of a deleted topic, as a consumer does that has not learned of the deletion.
func (m *Machine) isDeletedCommit(write event.StateWrite) bool {
	if len(m.topicChanges.deletedNames) == 0 || write.Value == nil {
		return false
	}
	// Each commit would otherwise pay for the regular expression.
	suffix := write.Key[strings.LastIndexByte(write.Key, '@')+1:]
	name, _, _ := strings.Cut(suffix, ":")
	return m.topicChanges.deletedNames[name] && GetCursorTopic(write.Key) == name && !decodeCursorValue(service.StateEntry{Value: write.Value}).HasNoKafkaOffset
}

// GetTopicChangeIndex returns the index of the batch with the latest change of a topic, or 0.
func (v *ConditionView) GetTopicChangeIndex() event.Index { return v.topicChanges.lastIndex }

// HasDeletedTopics reports whether any topic was deleted.
func (v *ConditionView) HasDeletedTopics() bool { return len(v.topicChanges.deletedNames) > 0 }

// IsDeleted reports whether topic was deleted. It takes no lock.
func (v *ConditionView) IsDeleted(topic string) bool { return v.topicChanges.deletedNames[topic] }
