package kafkaapi

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/kafkagroup"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

// serveOffsetCommit writes the cursor that has the group's name.
func (c *connection) serveOffsetCommit(ctx context.Context, received *request, body *kmsg.OffsetCommitRequest) kmsg.Response {
	response := kmsg.NewPtrOffsetCommitResponse()
	sender := kafkagroup.Sender{GroupName: body.Group, Generation: body.Generation, MemberID: body.MemberID, InstanceID: body.InstanceID}
	var filter partitionFilter
	for _, topic := range body.Topics {
		topicResponse := kmsg.OffsetCommitResponseTopic{Topic: topic.Topic}
		for _, partition := range topic.Partitions {
			err := filter.admitPartition(received, topic.Topic, partition.Partition)
			if err == nil {
				// A negative offset converts to one beyond the end of the log, which is refused.
				err = c.writeGroupCursor(ctx, received, sender, service.CursorWrite{NextOffset: event.Offset(partition.Offset)})
			}
			topicResponse.Partitions = append(topicResponse.Partitions, kmsg.OffsetCommitResponseTopicPartition{Partition: partition.Partition, ErrorCode: commitErrors.getCode(err)})
		}
		response.Topics = append(response.Topics, topicResponse)
	}
	return response
}

func (c *connection) writeGroupCursor(ctx context.Context, received *request, sender kafkagroup.Sender, write service.CursorWrite) (err error) {
	write.Name = sender.GroupName
	if write.Fence, err = c.coordinator.GetCommitFence(ctx, sender); err == nil {
		err = c.checkPosition(received, write.NextOffset)
	}
	if err == nil {
		_, err = c.Backend.WriteCursor(ctx, write)
	}
	return err
}

func (c *connection) serveOffsetFetch(ctx context.Context, received *request, body *kmsg.OffsetFetchRequest) kmsg.Response {
	offset, err := int64(-1), received.authorizationError
	if err == nil {
		offset, err = c.getCommittedOffset(ctx, body.Group)
	}
	response, requested := &kmsg.OffsetFetchResponse{ErrorCode: groupErrors.getCode(err)}, body.Topics
	if requested == nil && offset >= 0 {
		requested = []kmsg.OffsetFetchRequestTopic{{Topic: Topic, Partitions: []int32{0}}}
	}
	for _, topic := range requested {
		topicResponse := kmsg.OffsetFetchResponseTopic{Topic: topic.Topic}
		for _, partition := range topic.Partitions {
			result := kmsg.OffsetFetchResponseTopicPartition{Partition: partition, Offset: -1, LeaderEpoch: -1, Metadata: new(""), ErrorCode: response.ErrorCode}
			if topic.Topic == Topic && partition == 0 {
				result.Offset = offset
			}
			topicResponse.Partitions = append(topicResponse.Partitions, result)
		}
		response.Topics = append(response.Topics, topicResponse)
	}
	return response
}

// getCommittedOffset returns -1 if the group has no cursor.
func (s *server) getCommittedOffset(ctx context.Context, groupName string) (int64, error) {
	switch stored, err := s.Backend.GetCursor(ctx, groupName); {
	case err == nil:
		return int64(stored.NextOffset), nil
	case errors.Is(err, problem.NotFound):
		return -1, nil
	case errors.Is(err, problem.InvalidRequest):
		return -1, kerr.InvalidGroupID
	default:
		return -1, err
	}
}
