package checker

import (
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
)

// TopicOffsets maps each topic to the first offset of the earliest batch that has one of its events.
type TopicOffsets map[string]event.Offset

// RecordEvent ignores an empty topic, and does not retain the memory of topic.
func (t TopicOffsets) RecordEvent(topic string, batchOffset event.Offset) {
	if known, exists := t[topic]; topic != "" && (!exists || batchOffset < known) {
		t[strings.Clone(topic)] = batchOffset
	}
}

// MergeOffsets adds what other has recorded.
func (t TopicOffsets) MergeOffsets(other TopicOffsets) {
	for topic, batchOffset := range other {
		t.RecordEvent(topic, batchOffset)
	}
}
