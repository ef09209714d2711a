package kafkaapi

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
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
		topics, lookup := topicEndsSet{}, topicLookup{list: s.topicList}
		for _, current := range requested {
			switch topic, err := lookup.findTopic(ctx, current.Topic); {
			case err == nil:
				topics.addTopic(s.partitionEnds.getTopicEnds(topic))
			case !errors.Is(err, problem.NotFound) && !errors.Is(err, problem.InvalidRequest) && !errors.Is(err, problem.Forbidden):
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

// clampCursor returns an offset from the partition's earliest to its latest, from which the same records follow as from stored.
// sarama silently replaces any other offset with its default. Such a cursor comes from another API.
// One below a trim's start stays there unless it is rewound, so that its consumer learns of the loss.
func (c cursorClamper) clampCursor(ctx context.Context, topicName string, index int32, stored service.Cursor) (event.Offset, error) {
	topics, err := c.findTopics()
	ends, nextOffset := topics[topicName], stored.NextOffset
	if err != nil || ends == nil || index < 0 || int(index) >= ends.topic.PartitionCount {
		return nextOffset, err
	}
	known := ends.getKnownEnd(event.Partition(index))
	if stored.IsRewound {
		nextOffset = max(nextOffset, ends.getStartOffset(event.Partition(index)))
	}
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
