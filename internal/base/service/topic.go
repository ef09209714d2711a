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

// Topic is a name with a partition count. Each change of a topic gives a value that it has never had.
type Topic struct {
	Name           string `json:"name"`
	PartitionCount int    `json:"partition_count"`
	// FirstOffset is not after the topic's first event. In a deleted topic it follows all events. The registry sets it.
	FirstOffset event.Offset `json:"first_offset"`
	// IsVersioned means that each event needs a key and an event.Event.Version. It never changes, and needs feature level 4.
	IsVersioned bool `json:"versioned,omitzero"`
	// HasDenseOffsets means that Kafka's clients see consecutive offsets in each partition. It is fixed at creation, and needs feature level 4.
	HasDenseOffsets bool `json:"dense_offsets,omitzero"`
	// KafkaConfigs is set and read only through the Kafka API. It needs feature level 4.
	KafkaConfigs string `json:"-"`
	// Generation is 1 once the topic IsDeleted, and else 0.
	Generation uint64 `json:"-"`
	// EarlierCounts is empty until partitions are added.
	EarlierCounts EarlierCounts `json:"-"`
	// PartitionCountOffset is the offset from which PartitionCount applies, or 0 without EarlierCounts.
	PartitionCountOffset event.Offset `json:"partition_count_offset,omitzero"`
	// IsDeleted marks what remains of a deleted topic: its Name, Generation and FirstOffset.
	IsDeleted bool `json:"-"`
}

// Normalize validates a requested topic, and replaces a PartitionCount of 0 with the default. Its errors are *problem.Error.
func (t Topic) Normalize() (Topic, error) {
	if t.PartitionCount = cmp.Or(t.PartitionCount, DefaultPartitionCount); t.PartitionCount < 1 || t.PartitionCount > event.MaxPartitionCount {
		return t, problem.Errorf(problem.InvalidRequest, "the partition count is %d; use 1 to %d", t.PartitionCount, event.MaxPartitionCount)
	}
	return t, event.ValidateTopic(t.Name)
}

// NewDeletedNameError is the answer to each creation of a deleted topic's name.
func NewDeletedNameError(name string) error {
	return problem.Errorf(problem.InvalidRequest, "topic %q was deleted, and its name cannot be used again; use another name", name)
}

// TopicDeletionNotice is part of the answer to each deletion.
const TopicDeletionNotice = "the topic's events are not erased: they stay in the log until a trim removes them, and reads of the whole log or of a key still return them"

// TopicDeletion is the answer to the deletion of the topic with Name.
type TopicDeletion struct {
	Name   string `json:"name"`
	Notice string `json:"notice"`
}

// TopicView is a member's copy of all topics. A request that has used a topic to read calls RenewTopics
// afterwards, and answers only if PeekTopic then returns the same value. It applies no token's limit.
type TopicView interface {
	// PeekTopic does no I/O, and may be stale. It also returns a topic that IsDeleted.
	PeekTopic(name string) (_ Topic, isKnown bool)
	// CountTopicNames does no I/O. It counts the deleted topics too, as the limits do, and not event.WholeLogTopic.
	CountTopicNames() int
	// RefreshTopics makes the view cover every write that has committed before the call.
	RefreshTopics(ctx context.Context) error
	// RenewTopics makes the view cover every deletion and every added partition that was acknowledged before the call, mostly without I/O.
	// Without a leader, isCurrent is false. It then fails unless the view is right for all events that the member has read.
	RenewTopics(ctx context.Context) (isCurrent bool, _ error)
}

// TopicRegistry holds the partition counts of topics. A topic's first event registers it with DefaultPartitionCount, unless
// event.MaxAutomaticTopics names are in use, or its name was deleted. Appends and reads need no registered topic.
// Each operation sees all that were acknowledged before it. event.WholeLogTopic is always registered, with one partition.
type TopicRegistry interface {
	TopicView
	// CreateTopic takes a PartitionCount of 0 as DefaultPartitionCount. It succeeds if the topic already
	// has that count, and returns problem.VersionConflict if it has another count, IsVersioned or HasDenseOffsets.
	// Like ResolveTopic, it returns NewDeletedNameError for the name of a deleted topic.
	CreateTopic(ctx context.Context, requested Topic) (registered Topic, isCreated bool, err error)
	// GetTopic returns problem.NotFound for a topic that is not registered.
	GetTopic(ctx context.Context, name string) (Topic, error)
	// ResolveTopic is GetTopic that registers a missing topic with DefaultPartitionCount. Whoever tells a
	// client a count must get it here, or a later CreateTopic could move keys between that client's partitions.
	ResolveTopic(ctx context.Context, name string) (Topic, error)
	// ListTopics returns the registered topics, sorted by name.
	ListTopics(ctx context.Context) ([]Topic, error)
	// DeleteTopic needs the admin scope. It succeeds if the topic is deleted already.
	DeleteTopic(ctx context.Context, name string) (TopicDeletion, error)
	// AddPartitions needs the admin scope. It succeeds if the topic already has partitionCount, and returns problem.VersionConflict if it has more.
	AddPartitions(ctx context.Context, name string, partitionCount int) (Topic, error)
	// CheckTopicChange returns the error of those two that does not depend on their other arguments.
	CheckTopicChange(ctx context.Context, name string) error
}
