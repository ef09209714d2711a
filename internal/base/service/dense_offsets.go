package service

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
)

// TopicPartition names a partition.
type TopicPartition struct {
	Topic string
	Index event.Partition
}

// DenseForest is where a search among a partition's dense offsets starts.
type DenseForest struct {
	// IsDense and Generation describe the topic that has the name in the log from LogStart to LogEnd.
	IsDense          bool
	Generation       uint64
	LogStart, LogEnd event.Offset
	Roots            event.DenseRoots
}

// DenseStatus is the result of a DenseQuery.
type DenseStatus uint8

// The results.
const (
	// DenseUnanswered means that the batch has not been read.
	DenseUnanswered DenseStatus = iota
	DenseFound
	// DenseOtherPartition means that the event is not in the partition.
	DenseOtherPartition
	// DenseAbsent means that the topic had no dense offsets at that position in the log.
	DenseAbsent
)

// DenseQuery asks for the dense offset of the committed event at Offset, which has the topic.
type DenseQuery struct {
	TopicPartition
	Offset event.Offset

	Status      DenseStatus
	DenseOffset event.DenseOffset
}

// AnswerDenseQueries takes a first query whose event is in batch. It answers that one, and those
// directly after it with the same batch and partition. It returns their number.
func AnswerDenseQueries(queries []*DenseQuery, batch event.Batch) (answeredCount int, _ error) {
	partition, status := queries[0].TopicPartition, DenseAbsent
	var node event.DenseNode
	for encoded, err := range batch.IterateDenseNodes {
		if err != nil {
			return 0, err
		} else if encoded.Topic != partition.Topic {
			continue
		}
		if status = DenseOtherPartition; encoded.Partition == partition.Index {
			if err := encoded.Decode(&node); err != nil {
				return 0, err
			}
			break
		}
	}
	for i, query := range queries {
		if i > 0 && (query.TopicPartition != partition || query.Offset < batch.FirstOffset() || query.Offset >= batch.EndOffset()) {
			return i, nil
		}
		if query.Status = status; node.Runs != nil {
			if dense, isExact := node.FindDenseOffset(query.Offset); isExact {
				query.Status, query.DenseOffset = DenseFound, dense
			}
		}
	}
	return len(queries), nil
}

// DenseOffsetFinder asks the leader about topics with dense offsets.
type DenseOffsetFinder interface {
	// FindDenseForests returns an element for each of partitions. Each covers every append that was acknowledged before the call.
	FindDenseForests(ctx context.Context, partitions []TopicPartition) ([]DenseForest, error)
	// AnswerRecentQueries answers those of queries whose batch is in the leader's memory.
	AnswerRecentQueries(ctx context.Context, queries []*DenseQuery) error
}
