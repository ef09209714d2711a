package client

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// Topic is a name with a partition count, which never changes.
type Topic struct {
	Name           string `json:"name"`
	PartitionCount int    `json:"partition_count"`
	// FirstOffset is not after the topic's first event.
	FirstOffset Offset `json:"first_offset"`
	// IsVersioned means that each event needs a key and an Event.Version. It never changes, and needs feature level 4.
	IsVersioned bool `json:"versioned,omitzero"`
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
// Otherwise repeating the call is harmless, also after an error.
func (c *Client) CreateTopic(ctx context.Context, name string, partitionCount int) (Topic, error) {
	return c.createTopic(ctx, service.Topic{Name: name, PartitionCount: partitionCount})
}

// CreateVersionedTopic is [Client.CreateTopic] for a topic that stores an [Event] only if its Version is the next of its Key.
// If the topic exists and is not versioned, the error is [ErrVersionConflict].
func (c *Client) CreateVersionedTopic(ctx context.Context, name string, partitionCount int) (Topic, error) {
	return c.createTopic(ctx, service.Topic{Name: name, PartitionCount: partitionCount, IsVersioned: true})
}

func (c *Client) createTopic(ctx context.Context, requested service.Topic) (created Topic, err error) {
	requested, err = requested.Normalize()
	if err == nil {
		err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindCreateTopic, Topic: &requested}, &created)
	}
	return created, err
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
