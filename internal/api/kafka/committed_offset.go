package kafkaapi

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// cursorClamper converts the cursors of one OffsetFetch, with one call to the leader for the ends of all its topics.
type cursorClamper struct {
	*server
	// findTopics omits the topics that do not exist.
	findTopics func() (topicEndsSet, error)
}

func (s *server) newCursorClamper(ctx context.Context, requested []kmsg.OffsetFetchRequestTopic) cursorClamper {
	return cursorClamper{s, sync.OnceValues(func() (topicEndsSet, error) {
		topics, lookup := topicEndsSet{}, s.newTopicLookup()
		lookup.timeout = service.DefaultTimeout
		for _, current := range requested {
			if auth.GetGrant(ctx).AuthorizeTopic(current.Topic) != nil || event.ValidateTopic(current.Topic) != nil {
				continue
			}
			switch topic, err := lookup.findTopic(ctx, current.Topic); {
			case err == nil:
				topics.addTopic(s.partitionEnds.getTopicEnds(topic))
			case !errors.Is(err, kerr.UnknownTopicOrPartition):
				return nil, err
			}
		}
		return topics, s.partitionEnds.refreshEnds(ctx, topics)
	})}
}

// submitIdleCursors takes the cursors for which clampCursor has succeeded.
func (c cursorClamper) submitIdleCursors(grant *auth.Grant, topicName string, cursors []uncountedCursor) {
	if len(cursors) == 0 {
		return
	}
	if topics, _ := c.findTopics(); topics[topicName] != nil {
		ends := topics[topicName]
		c.idleCursors.submitCursors(grant, ends, slices.DeleteFunc(cursors, func(current uncountedCursor) bool {
			return current.index < 0 || int(current.index) >= ends.topic.PartitionCount
		}))
	}
}

// convertToDenseOffsets takes a response with the results of clampCursor.
func (c cursorClamper) convertToDenseOffsets(ctx context.Context, received *request, response *kmsg.OffsetFetchResponse) {
	var searches []denseSearch
	for _, topic := range response.Topics {
		for i := range topic.Partitions {
			result := &topic.Partitions[i]
			if result.Offset == noCommittedOffset {
				continue
			}
			if topics, _ := c.findTopics(); topics[topic.Topic] != nil && topics[topic.Topic].topic.HasDenseOffsets {
				selected := partition{topics[topic.Topic].topic, event.Partition(result.Partition)}
				searches = append(searches, newDenseConversion(selected, &result.Offset, func(err error) {
					result.ErrorCode = received.reportError(offsetFetchErrors, err)
					response.ErrorCode = result.ErrorCode
				}))
			}
		}
	}
	c.runDenseSearches(ctx, searches)
}

// clampCursor returns an offset from the partition's earliest to its latest, from which the same records follow as from listed.
// sarama silently replaces any other offset with its default. Such a cursor comes from another API.
func (c cursorClamper) clampCursor(ctx context.Context, topicName string, index int32, listed service.Cursor) (event.Offset, error) {
	topics, err := c.findTopics()
	ends, nextOffset := topics[topicName], listed.NextOffset
	// Either the topic was deleted after the cursors were listed, or an append has moved the cursor since that deletion.
	if current, _ := c.Backend.PeekTopic(topicName); err == nil && current.IsDeleted {
		if stored, err := c.Backend.GetCursor(ctx, listed.Name); err != nil || stored.Version != listed.Version {
			return 0, errTopicChanged
		}
	}
	if err != nil || ends == nil || index < 0 || int(index) >= ends.topic.PartitionCount {
		return nextOffset, err
	}
	known := ends.getKnownEnd(event.Partition(index))
	if nextOffset <= known.offset {
		return max(nextOffset, ends.topic.FirstOffset), nil
	}
	if nextOffset <= known.searchEnd {
		if isReached, err := c.probeEndOffset(ctx, ends, event.Partition(index), nextOffset, known.searchEnd); isReached || err != nil {
			return nextOffset, err
		}
	}
	latest, err := c.findEndOffset(ctx, ends, event.Partition(index))
	return min(nextOffset, latest), err
}
