package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/base/event"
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
	list     *topicList
	// first and others are the admitted partitions. Most requests of producers need no map.
	first  runKey
	others map[runKey]bool
	// lastTopic and lastError are the result for the topic that was named last.
	lastTopic service.Topic
	lastError error
	// unknownIDError is set once list has been refreshed.
	unknownIDError error
}

func (s *server) newPartitionFilter(received *request) *partitionFilter {
	return &partitionFilter{topics: s.newTopicLookup(), received: received, list: s.topicList}
}

// newWriteFilter is newPartitionFilter for a request whose write depends on the topic.
func (s *server) newWriteFilter(received *request) *partitionFilter {
	filter := s.newPartitionFilter(received)
	filter.topics = s.newLeaderTopicLookup()
	return filter
}

// findTopicName refuses the ID of a deleted topic, also if another has its name.
func (f *partitionFilter) findTopicName(ctx context.Context, id topicID) (string, error) {
	if listed, exists := f.list.getTopicsByID()[id]; exists {
		found, err := f.topics.findTopic(ctx, listed.Name)
		if errors.Is(err, kerr.UnknownTopicOrPartition) {
			return "", kerr.UnknownTopicID
		}
		return found.Name, err
	}
	if f.unknownIDError != nil {
		return "", f.unknownIDError
	}
	f.unknownIDError = cmp.Or[error](f.list.refreshTopics(ctx), kerr.UnknownTopicID)
	return f.findTopicName(ctx, id)
}

func (f *partitionFilter) checkTopicName(name string) error {
	return cmp.Or(f.received.authorizationError, f.received.authorizeTopic(name), validateTopicName(name))
}

func (f *partitionFilter) admitTopic(ctx context.Context, name string) (service.Topic, error) {
	if err := f.checkTopicName(name); err != nil {
		return service.Topic{}, err
	}
	return f.topics.findTopic(ctx, name)
}

// admitBatch accepts a batch by the member's view of any age, because the leader refuses a partition that no longer exists.
func (f *partitionFilter) admitBatch(ctx context.Context, produced producedBatch) (service.Topic, error) {
	known, isKnown := f.topics.view.PeekTopic(produced.topic)
	if !isKnown || known.IsDeleted || uint32(produced.partition) >= uint32(known.PartitionCount) || checkBatchBytes(known, len(produced.encoded)) != nil {
		selected, err := f.admitPartition(ctx, produced.topic, produced.partition)
		return selected.topic, cmp.Or(err, checkBatchBytes(selected.topic, len(produced.encoded)))
	}
	if err := cmp.Or(f.received.authorizationError, f.received.authorizeTopic(produced.topic)); err != nil {
		return known, err
	}
	if !f.addPartition(runKey{produced.topic, produced.partition}) {
		return known, errRepeatedPartition
	}
	return known, nil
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
