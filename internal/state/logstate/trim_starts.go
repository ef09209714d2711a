package logstate

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// startChange has a partition's start offset before and after a trim. They are equal if the trim removes none of its events.
type startChange struct{ previous, next event.Offset }

// isLossAt reports whether the trim may remove an event that a reader at nextOffset has not read.
func (c startChange) isLossAt(nextOffset event.Offset) bool {
	return c.next > max(c.previous, nextOffset)
}

// compareStarts takes a registered topic, from feature level 5. Where record states nothing, a start becomes the highest that can be right.
func (m *Machine) compareStarts(name string, record TrimRecord) []startChange {
	entry, ends := m.entries[TopicPrefix+name], m.GetTopicEnds(name)
	registered, _ := DecodeTopic(entry) // The topic has ends, so it is valid.
	changes := make([]startChange, m.topicEnds[name].partitionCount)
	stated, isListed := record.Starts[name]
	isStated := name < record.FirstOmittedTopic && entry.Version <= record.PlanIndex && (!isListed || len(stated) == len(changes))
	for index := range event.Partition(len(changes)) {
		removedEnd, _ := m.topicEnds[name].findRemovedEnd(int(index), record.Last.EndOffset)
		if isStated && isListed {
			removedEnd = min(removedEnd, stated[index])
		}
		previous := ends.GetStartOffset(index)
		if isStated && !isListed || removedEnd <= max(registered.FirstOffset, ends.LogStart) {
			removedEnd = previous
		}
		changes[index] = startChange{previous, removedEnd}
	}
	return changes
}

func (t *topicEnds) setStarts(changes []startChange) {
	for index, change := range changes {
		if t.partitions == nil && change.next > 0 {
			t.partitions = make([]service.PartitionEnd, t.partitionCount)
		}
		if t.partitions != nil {
			t.partitions[index].StartOffset = change.next
		}
	}
	t.hasStatedStarts = true
}

// isUnusedTopic reports whether a name that is not registered is known to have no event.
func (m *Machine) isUnusedTopic(name string) bool {
	return name != event.WholeLogTopic && !event.IsReservedTopic(name) && !m.hasMaxAutomaticTopics() && len(m.unregisteredTopics) == 0
}
