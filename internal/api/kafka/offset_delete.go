package kafkaapi

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkagroup "github.com/quorlog/quorlog/internal/api/kafka/group"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/service"
)

// serveOffsetDelete has the effect of a commit of noCommittedOffset, for the topics to which no consumer of the group subscribes.
func (c *connection) serveOffsetDelete(ctx context.Context, received *request, body *kmsg.OffsetDeleteRequest) kmsg.Response {
	subscriptions, err := c.findSubscriptions(ctx, received, body.Group)
	if err != nil {
		return &kmsg.OffsetDeleteResponse{ErrorCode: received.reportError(groupErrors, err)}
	}
	filter := c.newPartitionFilter(received)
	var changes, admitted []*cursorChange
	for _, topic := range body.Topics {
		for _, requested := range topic.Partitions {
			change := &cursorChange{removesOffset: true}
			change.Name = kafkastate.FormatCursorName(body.Group, topic.Topic, requested.Partition)
			switch _, change.err = filter.admitPartition(ctx, topic.Topic, requested.Partition); {
			case change.err != nil:
			case subscriptions.Topics[topic.Topic]:
				change.err = kerr.GroupSubscribedToTopic
			case service.ValidateCursorName(change.Name) == nil: // No offset can have been committed under another name.
				admitted = append(admitted, change)
			}
			changes = append(changes, change)
		}
	}
	c.commitChanges(ctx, received, kafkagroup.Sender{GroupName: body.Group, Generation: -1}, subscriptions.Fence, admitted)
	response := kmsg.NewPtrOffsetDeleteResponse()
	for _, topic := range body.Topics {
		results := make([]kmsg.OffsetDeleteResponseTopicPartition, len(topic.Partitions))
		for i, requested := range topic.Partitions {
			// The group's consumers have changed since their subscriptions were checked.
			if err, changes = changes[0].err, changes[1:]; errors.Is(err, kerr.UnknownMemberID) {
				err = kerr.NonEmptyGroup
			}
			results[i].Partition, results[i].ErrorCode = requested.Partition, received.reportError(groupErrors, err)
		}
		response.Topics = append(response.Topics, kmsg.OffsetDeleteResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	return response
}

// findSubscriptions fails unless the group exists, and the request's token may change all its cursors.
func (s *server) findSubscriptions(ctx context.Context, received *request, groupName string) (subscriptions kafkagroup.Subscriptions, _ error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if err := s.authorizeGroupOwner(ctx, received, groupName); err != nil {
		return subscriptions, err
	}
	if described, _, err := s.describeGroup(ctx, received, groupName); err != nil {
		return subscriptions, err
	} else if described.State == kafkagroup.DeadStateName {
		return subscriptions, kerr.GroupIDNotFound
	}
	return s.coordinator.FindSubscriptions(ctx, groupName)
}
