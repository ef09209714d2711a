package chaos

import (
	"cmp"
	"fmt"
	"maps"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const loadTopicPrefix = "topic-"

// listLoadTopics starts with the most frequent choice, which is no topic.
func listLoadTopics() []string {
	topics := []string{""}
	for number := range loadTopicCount {
		topics = append(topics, fmt.Sprint(loadTopicPrefix, number))
	}
	return topics
}

// verifyTopicRegistries compares the checkpoint that each voter wrote at its stop with the events
// that were read back. A voter may have stopped before it applied the last batches.
func (r *run) verifyTopicRegistries() error {
	completeCount, createdTopics := 0, map[string]service.Topic{}
	for _, name := range selectRemainingVoters(r) {
		registered, logPosition, err := r.readTopicRegistry(name)
		if err != nil {
			return fmt.Errorf("read the topics of %s: %w", name, err)
		}
		expected := map[string]service.Topic{}
		for topic, firstOffset := range r.topicOffsets {
			if firstOffset < logPosition.EndOffset {
				expected[topic] = service.Topic{Name: topic, PartitionCount: service.DefaultPartitionCount, FirstOffset: firstOffset}
			}
		}
		// Kafka clients create their topics before the first event, so there the first voter sets the expectation.
		for _, topic := range registered {
			if firstOffset, hasEvents := r.topicOffsets[topic.Name]; !strings.HasPrefix(topic.Name, loadTopicPrefix) && (!hasEvents || topic.FirstOffset <= firstOffset) {
				createdTopics[topic.Name] = cmp.Or(createdTopics[topic.Name], topic)
				expected[topic.Name] = createdTopics[topic.Name]
			}
		}
		if !maps.Equal(registered, expected) {
			return fmt.Errorf("%s has the topics %v at end offset %d, expected %v", name, registered, logPosition.EndOffset, expected)
		}
		if len(registered) >= len(r.topicOffsets) {
			completeCount++
		}
	}
	r.logf("check  %d voters have all %d topics", completeCount, len(r.topicOffsets))
	if completeCount <= voterCount/2 {
		return fmt.Errorf("%d voters have all %d topics, expected a majority", completeCount, len(r.topicOffsets))
	}
	return nil
}

func (r *run) readTopicRegistry(voterName string) (map[string]service.Topic, event.LogPosition, error) {
	machine, err := logstate.ReadCheckpoint(vfs.OS, r.cluster.GetMember(voterName).DataDirectory, r.clusterID)
	if err != nil {
		return nil, event.LogPosition{}, err
	}
	topics, logPosition := map[string]service.Topic{}, machine.LogPosition()
	for _, entry := range machine.List(logstate.TopicPrefix) {
		topic, err := logstate.DecodeTopic(entry)
		if err != nil {
			return nil, logPosition, err
		}
		topics[topic.Name] = topic
	}
	return topics, logPosition, nil
}
