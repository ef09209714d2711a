package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

var errRepeatedPartition = fmt.Errorf("the request names the partition more than once: %w", kerr.InvalidRequest)

// partition is one that exists.
type partition struct {
	topic service.Topic
	index event.Partition
}

// partitionFilter admits the topics and partitions of one request that exist and that its token may use.
// It admits only the first mention of a partition, so that a request causes one append or read for each.
type partitionFilter struct {
	topics   topicLookup
	received *request
	deadline time.Time
	// first and others are the admitted partitions. Most requests of producers need no map.
	first  runKey
	others map[runKey]bool
	// lastTopic and lastError are the result for the topic that was named last.
	lastTopic service.Topic
	lastError error
	// unknownIDError is set once topics has been refreshed.
	unknownIDError error
}

func (s *server) newPartitionFilter(received *request) *partitionFilter {
	return &partitionFilter{topics: topicLookup{list: s.topicList}, received: received, deadline: time.Now().Add(registryTimeout)}
}

func (f *partitionFilter) findTopicName(ctx context.Context, id topicID) (string, error) {
	if found, exists := f.topics.list.getTopicsByID()[id]; exists {
		return found.Name, nil
	}
	if f.unknownIDError != nil {
		return "", f.unknownIDError
	}
	f.unknownIDError = cmp.Or[error](f.topics.list.refreshTopics(ctx), kerr.UnknownTopicID)
	return f.findTopicName(ctx, id)
}

func (f *partitionFilter) admitTopic(ctx context.Context, name string) (service.Topic, error) {
	if err := cmp.Or(f.received.authorizationError, f.received.authorizeTopic(name), validateTopicName(name)); err != nil {
		return service.Topic{}, err
	}
	if f.topics.list.isCached(name) {
		return f.topics.list.registry.GetTopic(ctx, name)
	}
	ctx, cancel := context.WithDeadline(ctx, f.deadline)
	defer cancel()
	found, err := f.topics.findTopic(ctx, name)
	if errors.Is(err, problem.NotFound) {
		err = fmt.Errorf("topic %q does not exist; create it, or let the client create topics: %w", name, kerr.UnknownTopicOrPartition)
	}
	return found, err
}

func (f *partitionFilter) admitPartition(ctx context.Context, topicName string, index int32) (partition, error) {
	if f.lastTopic.Name != topicName || topicName == "" {
		found, err := f.admitTopic(ctx, topicName)
		found.Name = topicName
		f.lastTopic, f.lastError = found, err
	}
	selected := partition{f.lastTopic, event.Partition(index)}
	switch count := selected.topic.PartitionCount; {
	case f.lastError != nil:
		return partition{}, f.lastError
	case index < 0 || int(index) >= count:
		return partition{}, fmt.Errorf("topic %q has no partition %d; use 0 to %d: %w", topicName, index, count-1, kerr.UnknownTopicOrPartition)
	case !f.addPartition(runKey{topicName, index}):
		return partition{}, errRepeatedPartition
	}
	return selected, nil
}

// addPartition returns false if the request has named the partition before.
func (f *partitionFilter) addPartition(added runKey) (isNew bool) {
	switch {
	case f.first.topic == "":
		f.first = added
	case f.first == added || f.others[added]:
		return false
	case f.others == nil:
		f.others = map[runKey]bool{added: true}
	default:
		f.others[added] = true
	}
	return true
}
