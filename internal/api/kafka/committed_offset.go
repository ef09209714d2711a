package kafkaapi

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// clampCursor returns an offset from the partition's earliest to its latest, from which the same records follow as from nextOffset.
// sarama silently replaces any other offset with its default. Such a cursor comes from another API.
func (s *server) clampCursor(ctx context.Context, topicName string, index int32, nextOffset event.Offset, getLogEnd func() (event.Offset, error)) (event.Offset, error) {
	topic, err := s.Backend.GetTopic(ctx, topicName)
	switch {
	case errors.Is(err, problem.NotFound), errors.Is(err, problem.InvalidRequest):
		return nextOffset, nil
	case err != nil:
		return 0, err
	case index < 0 || int(index) >= topic.PartitionCount:
		return nextOffset, nil
	}
	logEnd, err := getLogEnd()
	if err != nil || nextOffset <= getMinEndOffset(topic, logEnd) {
		return max(nextOffset, topic.FirstOffset), err
	}
	selected := partition{topic, event.Partition(index)}
	if isReached, err := s.probeEndOffset(ctx, selected, nextOffset, logEnd); isReached || err != nil {
		return nextOffset, err
	}
	latest, err := s.findEndOffset(ctx, selected, logEnd)
	return min(nextOffset, latest), err
}
