package service

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
)

// PartitionEnd describes a partition's events from TopicEnds.CountedFrom on. It is zero if there are none.
type PartitionEnd struct {
	EventCount uint64
	// EndOffset is the offset after the last of them.
	EndOffset event.Offset
	// StartOffset exceeds the offsets of those that a trim has removed. It is at most EndOffset and the start of the log.
	StartOffset event.Offset
}

// TopicEnds describes a topic's partitions in the log that ends at LogEnd.
type TopicEnds struct {
	LogStart, LogEnd event.Offset
	// CountedFrom never falls. It is 0 if all events of the topic are counted, and LogEnd below feature level 4.
	CountedFrom event.Offset
	// Partitions is empty if no event is counted, and otherwise has all partitions.
	Partitions []PartitionEnd
}

// GetPartition takes an index that the topic has.
func (t TopicEnds) GetPartition(index event.Partition) PartitionEnd {
	if len(t.Partitions) == 0 {
		return PartitionEnd{}
	}
	return t.Partitions[index]
}

// GetStartOffset returns the lowest offset from which no trim can have removed an event of the partition.
func (t TopicEnds) GetStartOffset(index event.Partition) event.Offset {
	return max(t.GetPartition(index).StartOffset, min(t.CountedFrom, t.LogStart))
}

// PartitionEndFinder reads the ends of partitions from the replicated state.
type PartitionEndFinder interface {
	// FindPartitionEnds returns an element for each of topics. Each covers every append that was acknowledged before the call.
	FindPartitionEnds(ctx context.Context, topics []string) ([]TopicEnds, error)
}
