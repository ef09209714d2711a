package client

import (
	"context"
	"fmt"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

type (
	// Topic is a Name, a PartitionCount that never changes, and a FirstOffset that none of its events precedes.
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
func (c *Client) CreateTopic(ctx context.Context, name string, partitionCount int) (created Topic, err error) {
	requested, err := Topic{Name: name, PartitionCount: partitionCount}.Normalize()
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

// checkTopicSupport keeps a request from a member of v0.1.0, whose refusal would be final. Its error
// makes the client try another member, since the cluster may already refuse this one.
func (s *session) checkTopicSupport(request *clientproto.Request) error {
	if s.conn.Version() < wire.Version2 && (clientproto.IsTopicRequest(request.Kind) || request.Append.HasTopic()) {
		return fmt.Errorf("%w that supports topics: the member at %s runs v0.1.0; upgrade all members", ErrUnreachable, s.address)
	}
	return nil
}
