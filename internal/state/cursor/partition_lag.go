package cursor

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// PartitionLagStore is a Store whose lists have the lags of LimitPartitionLags.
type PartitionLagStore struct {
	Store
	Ends service.PartitionEndFinder
}

// ListCursors implements service.CursorStore.
func (s PartitionLagStore) ListCursors(ctx context.Context, prefix string) ([]service.CursorStatus, error) {
	cursors, err := s.Store.ListCursors(ctx, prefix)
	if err != nil {
		return nil, err
	}
	return cursors, LimitPartitionLags(ctx, cursors, s.Ends)
}

// LimitPartitionLags ends the lag of a Kafka group's cursor after the last event of its partition, instead of at the end of the log.
func LimitPartitionLags(ctx context.Context, cursors []service.CursorStatus, finder service.PartitionEndFinder) error {
	type partitionCursor struct {
		*service.CursorStatus
		partition event.Partition
	}
	var topics []string
	byTopic := map[string][]partitionCursor{}
	for i := range cursors {
		_, topic, partition := ParseName(cursors[i].Name)
		if topic == event.WholeLogTopic || cursors[i].Lag == 0 {
			continue
		}
		if byTopic[topic] == nil {
			topics = append(topics, topic)
		}
		byTopic[topic] = append(byTopic[topic], partitionCursor{&cursors[i], event.Partition(partition)})
	}
	if len(topics) == 0 {
		return nil
	}
	// Any name can look like that of a partition, and only so many topics exist.
	results, err := finder.FindPartitionEnds(ctx, topics[:min(len(topics), logstate.MaxTopicKeys)])
	for i, ends := range results {
		for _, current := range byTopic[topics[i]] {
			if len(ends.Partitions) == 0 || int(current.partition) < len(ends.Partitions) {
				endOffset := max(ends.GetPartition(current.partition).EndOffset, ends.CountedFrom)
				current.Lag = min(current.Lag, uint64(endOffset-min(current.NextOffset, endOffset)))
			}
		}
	}
	return err
}
