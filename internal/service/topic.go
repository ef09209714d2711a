package service

import "context"

// DefaultPartitionCount divides evenly among 1, 2, 3, 4, 6 or 12 consumers.
const DefaultPartitionCount = 12

// Topic is a name with a partition count, which never changes.
type Topic struct {
	Name           string `json:"name"`
	PartitionCount int    `json:"partition_count"`
}

// TopicRegistry holds the partition counts of topics. Appends and reads need no registered topic.
// Its operations are linearizable. event.WholeLogTopic is always registered, with one partition.
type TopicRegistry interface {
	// CreateTopic takes a PartitionCount of 0 as DefaultPartitionCount. It succeeds if the topic already
	// has that count, and returns problem.VersionConflict if it has another.
	CreateTopic(ctx context.Context, requested Topic) (registered Topic, isCreated bool, err error)
	// GetTopic returns problem.NotFound for a topic that is not registered.
	GetTopic(ctx context.Context, name string) (Topic, error)
	// ResolveTopic is GetTopic that registers a missing topic with DefaultPartitionCount. Whoever tells a
	// client a count must get it here, or a later CreateTopic could move keys between that client's partitions.
	ResolveTopic(ctx context.Context, name string) (Topic, error)
	// ListTopics returns the registered topics, sorted by name.
	ListTopics(ctx context.Context) ([]Topic, error)
}
