package client

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// Topic is a name with a partition count.
type Topic struct {
	Name           string `json:"name"`
	PartitionCount int    `json:"partition_count"`
	// FirstOffset is not after the topic's first event.
	FirstOffset Offset `json:"first_offset"`
	// IsVersioned means that each event needs a key and an Event.Version. It never changes, and needs feature level 4.
	IsVersioned bool `json:"versioned,omitzero"`
	// HasDenseOffsets means that Kafka's clients see consecutive offsets in each partition. It never changes, and needs feature level 4.
	HasDenseOffsets bool `json:"dense_offsets,omitzero"`
	// PartitionCountOffset is the offset from which PartitionCount applies, or 0 if no partition was ever added.
	PartitionCountOffset Offset `json:"partition_count_offset,omitzero"`
}

// ProducerPartition is the partition that a producer chose for an event. With the zero value, the key decides, and the Index method returns -1.
type ProducerPartition = event.ProducerPartition

// The partition counts of topics.
const (
	DefaultPartitionCount = service.DefaultPartitionCount
	MaxPartitionCount     = event.MaxPartitionCount
)

// NewProducerPartition returns the zero ProducerPartition for a negative index.
func NewProducerPartition(index int32) ProducerPartition { return event.NewProducerPartition(index) }

// CreateTopic needs the admin scope. A topic's first event creates it too, with [DefaultPartitionCount],
// which a partitionCount of 0 selects. If the topic exists with another count, the error is [ErrVersionConflict].
// The name of a deleted topic gets [ErrInvalidRequest]. Otherwise repeating the call is harmless, also after an error.
func (c *Client) CreateTopic(ctx context.Context, name string, partitionCount int) (Topic, error) {
	return c.CreateTopicWithOptions(ctx, Topic{Name: name, PartitionCount: partitionCount})
}

// CreateVersionedTopic is [Client.CreateTopic] for a topic that stores an [Event] only if its Version is the next of its Key.
// If the topic exists and is not versioned, the error is [ErrVersionConflict].
func (c *Client) CreateVersionedTopic(ctx context.Context, name string, partitionCount int) (Topic, error) {
	return c.CreateTopicWithOptions(ctx, Topic{Name: name, PartitionCount: partitionCount, IsVersioned: true})
}

// CreateTopicWithOptions is [Client.CreateTopic] with the Name, PartitionCount, IsVersioned and HasDenseOffsets of options.
func (c *Client) CreateTopicWithOptions(ctx context.Context, options Topic) (created Topic, err error) {
	requested, err := service.Topic{Name: options.Name, PartitionCount: options.PartitionCount, IsVersioned: options.IsVersioned, HasDenseOffsets: options.HasDenseOffsets}.Normalize()
	if err == nil {
		err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindCreateTopic, Topic: &requested}, &created)
	}
	return created, err
}

// TopicDeletion is the answer to the deletion of the topic with Name. Notice says that its events are not erased.
type TopicDeletion struct {
	Name   string `json:"name"`
	Notice string `json:"notice"`
}

// DeleteTopic needs the admin scope and feature level 4, and takes about a second. It also deletes the offsets of the topic's Kafka groups.
// The events stay in the log, where only a read without [Filter.Topic] returns them. Appends to the topic then
// fail with [ErrNotFound], and its name can never be created again. Repeating the call is harmless.
func (c *Client) DeleteTopic(ctx context.Context, name string) (deletion TopicDeletion, _ error) {
	err := event.ValidateTopic(name)
	if err == nil {
		err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindDeleteTopic, Topic: &service.Topic{Name: name}}, &deletion)
	}
	return deletion, err
}

// AddPartitions raises a topic's partition count to partitionCount. It needs the admin scope and feature level 4, and takes about a second.
// Stored events keep their partitions, and later events of a key may get another. If the topic has more
// partitions, the error is [ErrVersionConflict]. Repeating the call is harmless.
func (c *Client) AddPartitions(ctx context.Context, name string, partitionCount int) (topic Topic, err error) {
	if err = event.ValidateTopic(name); err == nil {
		err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindAddPartitions, Topic: &service.Topic{Name: name, PartitionCount: max(partitionCount, 0)}}, &topic)
	}
	return topic, err
}

// GetTopic returns [ErrNotFound] if the topic does not exist.
func (c *Client) GetTopic(ctx context.Context, name string) (topic Topic, err error) {
	if err = event.ValidateTopic(name); err == nil {
		err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindGetTopic, Topic: &service.Topic{Name: name}}, &topic)
	}
	return topic, err
}

// ListTopics returns the topics that the client's token may use, sorted by name.
func (c *Client) ListTopics(ctx context.Context) (topics []Topic, err error) {
	err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindListTopics}, &topics)
	return topics, err
}
