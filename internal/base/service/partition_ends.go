package service

import (
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// PartitionEnd describes a partition's events from TopicEnds.CountedFrom on. EventCount and EndOffset are zero if there are none.
type PartitionEnd struct {
	EventCount uint64
	// EndOffset is the offset after the last of them.
	EndOffset event.Offset
	// StartOffset exceeds the offsets of those that a trim has removed. It is at most the start of the log.
	StartOffset event.Offset
}

// TopicEnds describes a topic's partitions in the log that ends at LogEnd.
type TopicEnds struct {
	LogStart, LogEnd event.Offset
	// CountedFrom never falls. It is 0 if all events of the topic are counted, and LogEnd below feature level 4.
	CountedFrom event.Offset
	// Partitions has all partitions, or none if all are zero.
	Partitions []PartitionEnd
	// HasStatedStarts means that each StartOffset also covers the events before CountedFrom. It needs feature level 5.
	HasStatedStarts bool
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
	if t.HasStatedStarts {
		return t.GetPartition(index).StartOffset
	}
	return max(t.GetPartition(index).StartOffset, min(t.CountedFrom, t.LogStart))
}

// GetFilterStart is the highest GetStartOffset among the partitions that may have events of selected, which is zero for all.
func (t TopicEnds) GetFilterStart(selected event.PartitionSet) (startOffset event.Offset) {
	for index := range event.Partition(max(len(t.Partitions), 1)) {
		if selected.Count == 0 || selected.Count != len(t.Partitions) || slices.Contains(selected.Indexes, index) {
			startOffset = max(startOffset, t.GetStartOffset(index))
		}
	}
	return startOffset
}

// PartitionEndFinder reads the ends of partitions from the replicated state.
type PartitionEndFinder interface {
	// FindPartitionEnds returns an element for each of topics. Each covers every append that was acknowledged before the call.
	FindPartitionEnds(ctx context.Context, topics []string) ([]TopicEnds, error)
}
