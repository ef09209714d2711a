package logstate

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// ListPassedCursors returns, lowest first, the cursors whose readers may lose events to record, apart from those that an earlier trim has passed.
// From feature level 5 that includes the cursors which a Kafka group lacks in a topic that it reads. They count as being at the partition's start.
func (m *Machine) ListPassedCursors(record TrimRecord) (passed []service.PassedCursor) {
	if m.featureLevel >= wire.FeatureLevel5 {
		passed = m.listLosingReaders(record)
	} else {
		for name, value := range m.iterateCursors {
			if startOffset, endOffset := m.getLevel4Range(name); value.NextOffset >= startOffset && value.NextOffset < min(endOffset, record.Last.EndOffset) {
				passed = append(passed, service.PassedCursor{Name: name, NextOffset: value.NextOffset})
			}
		}
	}
	slices.SortFunc(passed, func(a, b service.PassedCursor) int {
		return cmp.Or(cmp.Compare(a.NextOffset, b.NextOffset), cmp.Compare(a.Name, b.Name))
	})
	return passed
}

func (m *Machine) iterateCursors(yield func(name string, value CursorValue) bool) {
	for key, entry := range m.entries {
		if name, isCursor := strings.CutPrefix(key, CursorPrefix); isCursor && !yield(name, decodeCursorValue(entry)) {
			return
		}
	}
}

// listLosingReaders is ListPassedCursors from feature level 5, in any order.
func (m *Machine) listLosingReaders(record TrimRecord) (passed []service.PassedCursor) {
	wholeLog := startChange{m.trim.Last.EndOffset, record.Last.EndOffset}
	changesByTopic := map[string][]startChange{event.WholeLogTopic: {wholeLog}}
	getChanges := func(topic string) []startChange {
		if changesByTopic[topic] == nil && m.topicEnds[topic] != nil {
			changesByTopic[topic] = m.compareStarts(topic, record)
		}
		return changesByTopic[topic]
	}
	subscriptions := map[Subscription]bool{}
	for _, subscription := range record.Subscriptions {
		subscriptions[subscription] = true
	}
	lastSaveIndexes := map[string]event.Index{}
	for name, value := range m.iterateCursors {
		if group, _, _ := ParseCursorName(name); !value.HasNoKafkaOffset {
			lastSaveIndexes[group] = max(lastSaveIndexes[group], m.entries[CursorPrefix+name].Version)
		}
	}
	for name, value := range m.iterateCursors {
		// Such a cursor remains only for its owner.
		if value.HasNoKafkaOffset {
			continue
		}
		group, topic, partition := ParseCursorName(name)
		change := wholeLog
		if changes := getChanges(topic); int(partition) < len(changes) && topic != event.WholeLogTopic {
			change, subscriptions[Subscription{group, topic}] = changes[partition], true
		}
		nextOffset := max(value.NextOffset, value.PassEndOffset)
		isPassed := value.IsPassed && (name == group || lastSaveIndexes[group] <= value.PassIndex)
		if !isPassed && change.isLossAt(nextOffset) {
			passed = append(passed, service.PassedCursor{Name: name, NextOffset: nextOffset})
		}
	}
	for subscription := range subscriptions {
		registered, _ := DecodeTopic(m.entries[TopicPrefix+subscription.Topic]) // The whole log has no entry, and the first offset 0.
		for partition, change := range getChanges(subscription.Topic) {
			if !change.isLossAt(0) {
				continue
			}
			name := FormatCursorName(subscription.Group, subscription.Topic, int32(partition))
			entry, exists := m.entries[CursorPrefix+name]
			value := decodeCursorValue(entry)
			// A consumer commits only what it has read, so a group that has recovered cannot end the pass of an idle partition by itself.
			hasPassEnded := lastSaveIndexes[subscription.Group] > entry.Version && change.isLossAt(value.PassEndOffset)
			if !exists || value.HasNoKafkaOffset && (!value.IsPassed || hasPassEnded) {
				passed = append(passed, service.PassedCursor{Name: name, NextOffset: max(change.previous, registered.FirstOffset, value.PassEndOffset)})
			}
		}
	}
	return passed
}

// getLevel4Range returns the offsets at which feature level 4 protects a cursor. It takes any lower one for one that a trim has passed.
func (m *Machine) getLevel4Range(name string) (startOffset, endOffset event.Offset) {
	_, topic, partition := ParseCursorName(name)
	ends, index := m.GetTopicEnds(topic), event.Partition(partition)
	if len(ends.Partitions) > 0 && int(partition) >= len(ends.Partitions) {
		ends = m.GetTopicEnds(event.WholeLogTopic)
	}
	startOffset = ends.GetStartOffset(index)
	if registered, err := DecodeTopic(m.entries[TopicPrefix+topic]); err == nil && startOffset <= registered.FirstOffset {
		startOffset = 0
	}
	return startOffset, max(ends.GetPartition(index).EndOffset, ends.CountedFrom)
}

// markPassedCursors keeps the versions of the cursors with a Kafka offset. It creates those that a group with other cursors lacks,
// without a Kafka offset. If a quota refuses that, the next trim must name the group again. names are those of the trim.
func (m *Machine) markPassedCursors(passed []service.PassedCursor, names []string) {
	if len(passed) == 0 {
		return
	}
	groupOwners := map[string]string{}
	for name, value := range m.iterateCursors {
		group, _, _ := ParseCursorName(name)
		groupOwners[group] = max(groupOwners[group], value.Owner)
	}
	for _, cursor := range passed {
		group, _, _ := ParseCursorName(cursor.Name)
		entry, exists := m.entries[CursorPrefix+cursor.Name]
		value := decodeCursorValue(entry)
		if owner, hasCursors := groupOwners[group]; !exists {
			if !hasCursors || service.ValidateCursorName(cursor.Name) != nil {
				continue
			}
			entry = service.StateEntry{Key: CursorPrefix + cursor.Name}
			value = CursorValue{NextOffset: cursor.NextOffset, Owner: owner, HasNoKafkaOffset: true}
		}
		if value.HasNoKafkaOffset {
			entry.Version = m.logPosition.Index
		}
		// The pass of a plain cursor ends only with its own save.
		if value.HasNoKafkaOffset || cursor.Name != group {
			value.PassEndOffset, value.PassIndex = m.logPosition.EndOffset, m.logPosition.Index
			// A second pass by the cursor's own name states that the group does not read the partition.
			if value.IsPassed && slices.Contains(names, cursor.Name) {
				value.PassEndOffset = math.MaxInt64
			}
		}
		_, attachment := Detach(entry.Value)
		value.IsPassed, value.IsRewound = true, false
		entry.Value = Attach(value.Encode(), attachment)
		m.storeEntry(entry, !exists)
	}
}

// markCursorsOfLevel4Trim follows the rise to feature level 5. Level 4 has kept only the names of its last trim, so every other cursor is protected.
func (m *Machine) markCursorsOfLevel4Trim() {
	record := m.GetTrimRecord()
	var passed []service.PassedCursor
	for name, value := range m.iterateCursors {
		if m.entries[CursorPrefix+name].Version >= m.trim.RecordIndex || !IsCursorNamed(name, record.NamedCursors) {
			continue
		}
		if startOffset, _ := m.getLevel4Range(name); value.NextOffset < startOffset {
			passed = append(passed, service.PassedCursor{Name: name})
		}
	}
	m.markPassedCursors(passed, nil)
}

// ListGroupsWithOffsets returns the names of the Kafka groups that have a cursor with an offset.
func (m *Machine) ListGroupsWithOffsets() map[string]bool {
	groups := map[string]bool{}
	for name, value := range m.iterateCursors {
		if group, _, _ := ParseCursorName(name); !value.HasNoKafkaOffset {
			groups[group] = true
		}
	}
	return groups
}

// endRunningPass follows the creation of key. If that is a Kafka group's entry or cursor, the group has restarted or committed,
// so the latest trim's RunningNames lose the group and its cursors.
func (m *Machine) endRunningPass(key string) {
	group, isGroup := strings.CutPrefix(key, KafkaGroupPrefix)
	if name, isCursor := strings.CutPrefix(key, CursorPrefix); isCursor {
		group, _, _ = ParseCursorName(name)
	} else if !isGroup {
		return
	}
	entry := m.entries[TrimKey]
	if !bytes.Contains(entry.Value, []byte(group)) {
		return
	}
	record := m.GetTrimRecord()
	if names := ListGroupNames(record.RunningNames, group); len(names) > 0 {
		record.RunningNames = slices.DeleteFunc(record.RunningNames, func(name string) bool { return slices.Contains(names, name) })
		entry.Value = record.Encode()
		m.storeEntry(entry, false) // The value shrinks, so no quota refuses it.
	}
}
