package service

import (
	"cmp"
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// DefaultPartitionCount divides evenly among 1, 2, 3, 4, 6 or 12 consumers. It decides the
// replicated state, so a change needs a new feature level.
const DefaultPartitionCount = 12

// Topic is a name with a partition count, which never changes.
type Topic struct {
	Name           string `json:"name"`
	PartitionCount int    `json:"partition_count"`
	// FirstOffset is not after the topic's first event. The registry sets it.
	FirstOffset event.Offset `json:"first_offset"`
	// IsVersioned means that each event needs a key and an event.Event.Version. It never changes, and needs feature level 4.
	IsVersioned bool `json:"versioned,omitzero"`
	// KafkaConfigs is set and read only through the Kafka API. It needs feature level 4.
	KafkaConfigs string `json:"-"`
}

// Normalize validates a requested topic, and replaces a PartitionCount of 0 with the default. Its errors are *problem.Error.
func (t Topic) Normalize() (Topic, error) {
	if t.PartitionCount = cmp.Or(t.PartitionCount, DefaultPartitionCount); t.PartitionCount < 1 || t.PartitionCount > event.MaxPartitionCount {
		return t, problem.Errorf(problem.InvalidRequest, "the partition count is %d; use 1 to %d", t.PartitionCount, event.MaxPartitionCount)
	}
	return t, event.ValidateTopic(t.Name)
}

// TopicRegistry holds the partition counts of topics. A topic's first event registers it with
// DefaultPartitionCount, unless event.MaxAutomaticTopics exist. Appends and reads need no registered topic.
// All operations are linearizable. event.WholeLogTopic is always registered, with one partition.
type TopicRegistry interface {
	// CreateTopic takes a PartitionCount of 0 as DefaultPartitionCount. It succeeds if the topic already
	// has that count, and returns problem.VersionConflict if it has another, or another IsVersioned.
	CreateTopic(ctx context.Context, requested Topic) (registered Topic, isCreated bool, err error)
	// GetTopic returns problem.NotFound for a topic that is not registered.
	GetTopic(ctx context.Context, name string) (Topic, error)
	// ResolveTopic is GetTopic that registers a missing topic with DefaultPartitionCount. Whoever tells a
	// client a count must get it here, or a later CreateTopic could move keys between that client's partitions.
	ResolveTopic(ctx context.Context, name string) (Topic, error)
	// ListTopics returns the registered topics, sorted by name.
	ListTopics(ctx context.Context) ([]Topic, error)
}
