package client

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

type (
	// Topic is a Name, a PartitionCount and an IsVersioned that never change, and a FirstOffset that none of its events precedes.
	Topic = service.Topic
	// ProducerPartition is the partition that a producer chose for an event. With the zero value, the key decides.
	ProducerPartition = event.ProducerPartition
)

// The partition counts of topics.
const (
	DefaultPartitionCount = service.DefaultPartitionCount
	MaxPartitionCount     = event.MaxPartitionCount
)

// NewProducerPartition returns the zero ProducerPartition for a negative index.
func NewProducerPartition(index int32) ProducerPartition { return event.NewProducerPartition(index) }

// CreateTopic needs the admin scope. A topic's first event creates it too, with [DefaultPartitionCount],
// which a partitionCount of 0 selects. If the topic exists with another count, the error is [ErrVersionConflict].
// Otherwise repeating the call is harmless, also after an error.
func (c *Client) CreateTopic(ctx context.Context, name string, partitionCount int) (Topic, error) {
	return c.createTopic(ctx, Topic{Name: name, PartitionCount: partitionCount})
}

// CreateVersionedTopic is [Client.CreateTopic] for a topic that stores an [Event] only if its Version is the next of its Key.
// If the topic exists and is not versioned, the error is [ErrVersionConflict].
func (c *Client) CreateVersionedTopic(ctx context.Context, name string, partitionCount int) (Topic, error) {
	return c.createTopic(ctx, Topic{Name: name, PartitionCount: partitionCount, IsVersioned: true})
}

func (c *Client) createTopic(ctx context.Context, requested Topic) (created Topic, err error) {
	requested, err = requested.Normalize()
	if err == nil {
		err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindCreateTopic, Topic: &requested}, &created)
	}
	return created, err
}

// GetTopic returns [ErrNotFound] if the topic does not exist.
func (c *Client) GetTopic(ctx context.Context, name string) (topic Topic, err error) {
	if err = event.ValidateTopic(name); err == nil {
		err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindGetTopic, Topic: &Topic{Name: name}}, &topic)
	}
	return topic, err
}

// ListTopics returns the topics that the client's token may use, sorted by name.
func (c *Client) ListTopics(ctx context.Context) (topics []Topic, err error) {
	err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindListTopics}, &topics)
	return topics, err
}
