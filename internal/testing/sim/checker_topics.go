package sim

import (
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// recordTopic takes the topic of a decoded event, and so does not rely on the list of topics in batch.
func (k *checker) recordTopic(name string, batch event.Batch) {
	index, exists := slices.BinarySearchFunc(k.topics, name, func(topic service.Topic, name string) int { return strings.Compare(topic.Name, name) })
	if name != "" && !exists && !strings.HasPrefix(name, ledgerPrefix) {
		k.topics = slices.Insert(k.topics, index, service.Topic{Name: name, PartitionCount: service.DefaultPartitionCount, FirstOffset: batch.FirstOffset()})
	}
}

// checkTopicRegistry requires exactly the topics of the committed events before the log position of v's state.
func (k *checker) checkTopicRegistry(v *voter) {
	var registered []service.Topic
	for _, entry := range v.state.machine.List(logstate.TopicPrefix) {
		topic, err := logstate.DecodeTopic(entry)
		k.requireSuccess(err)
		if !strings.HasPrefix(topic.Name, ledgerPrefix) {
			registered = append(registered, topic)
		}
	}
	endOffset := v.state.machine.LogPosition().EndOffset
	expected := slices.DeleteFunc(slices.Clone(k.topics), func(topic service.Topic) bool { return topic.FirstOffset >= endOffset })
	if !slices.Equal(registered, expected) {
		k.failf("P2: %s has the topics %v at end offset %d, expected %v", v.name, registered, endOffset, expected)
	}
}
