package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

var (
	errTopicDeletion   = fmt.Errorf("a topic is a view of an append-only log, and cannot be deleted: %w", kerr.TopicDeletionDisabled)
	errPartitionChange = fmt.Errorf("a topic's partition count is fixed, so that each key stays in one partition; create another topic: %w", kerr.InvalidPartitions)
)

// serveCreateTopics ignores replication factors, replicas and configs, which are those of the log.
func (c *connection) serveCreateTopics(ctx context.Context, received *request, body *kmsg.CreateTopicsRequest) kmsg.Response {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	return &kmsg.CreateTopicsResponse{Topics: mapSlice(body.Topics, func(requested kmsg.CreateTopicsRequestTopic) kmsg.CreateTopicsResponseTopic {
		result := kmsg.NewCreateTopicsResponseTopic()
		created := service.Topic{Name: requested.Topic, PartitionCount: int(requested.NumPartitions)}
		if requested.NumPartitions == -1 {
			created.PartitionCount = cmp.Or(len(requested.ReplicaAssignment), service.DefaultPartitionCount)
		}
		err := c.createTopic(ctx, received, created, body.ValidateOnly)
		if result.Topic, result.ErrorCode, result.ErrorMessage = created.Name, received.reportError(adminErrors, err), getErrorMessage(err); err == nil {
			result.TopicID, result.NumPartitions, result.ReplicationFactor = getTopicID(created.Name), int32(created.PartitionCount), max(requested.ReplicationFactor, 1)
			result.Configs = mapSlice(topicConfigs, func(current fixedConfig) kmsg.CreateTopicsResponseTopicConfig {
				return kmsg.CreateTopicsResponseTopicConfig{Name: current.name, Value: &current.value, ReadOnly: true, Source: int8(kmsg.ConfigSourceDefaultConfig)}
			})
		}
		return result
	})}
}

func (s *server) createTopic(ctx context.Context, received *request, created service.Topic, validatesOnly bool) error {
	existing, err := s.newPartitionFilter(received).admitTopic(ctx, created.Name)
	switch {
	case err == nil:
		return fmt.Errorf("topic %q exists, with %d partitions: %w", existing.Name, existing.PartitionCount, kerr.TopicAlreadyExists)
	case !errors.Is(err, kerr.UnknownTopicOrPartition):
		return err
	case created.PartitionCount < 1 || created.PartitionCount > event.MaxPartitionCount:
		return fmt.Errorf("the partition count is %d; use 1 to %d: %w", created.PartitionCount, event.MaxPartitionCount, kerr.InvalidPartitions)
	}
	if err := s.checkTopicQuota(ctx, received); err != nil || validatesOnly {
		return err
	}
	_, isCreated, err := s.Backend.CreateTopic(ctx, created)
	if err == nil && !isCreated || errors.Is(err, problem.VersionConflict) {
		return kerr.TopicAlreadyExists
	}
	return err
}

// checkTopicQuota keeps producers' tokens from filling the registry.
func (s *server) checkTopicQuota(ctx context.Context, received *request) error {
	if received.grant.IsAdmin() {
		return nil
	}
	err := s.topicList.refreshTopics(ctx)
	// The list includes the whole log.
	if topicCount := len(s.topicList.getTopicsByID()) - 1; topicCount >= event.MaxAutomaticTopics {
		return problem.Errorf(problem.TooLarge, "%d topics exist, and from %d on only an admin token may create one", topicCount, event.MaxAutomaticTopics)
	}
	return err
}

func (c *connection) serveDeleteTopics(_ context.Context, received *request, body *kmsg.DeleteTopicsRequest) kmsg.Response {
	for _, name := range body.TopicNames {
		body.Topics = append(body.Topics, kmsg.DeleteTopicsRequestTopic{Topic: &name})
	}
	return &kmsg.DeleteTopicsResponse{Topics: mapSlice(body.Topics, func(requested kmsg.DeleteTopicsRequestTopic) kmsg.DeleteTopicsResponseTopic {
		return kmsg.DeleteTopicsResponseTopic{Topic: requested.Topic, TopicID: requested.TopicID, ErrorCode: received.reportError(adminErrors, errTopicDeletion), ErrorMessage: getErrorMessage(errTopicDeletion)}
	})}
}

func (c *connection) serveCreatePartitions(_ context.Context, received *request, body *kmsg.CreatePartitionsRequest) kmsg.Response {
	return &kmsg.CreatePartitionsResponse{Topics: mapSlice(body.Topics, func(requested kmsg.CreatePartitionsRequestTopic) kmsg.CreatePartitionsResponseTopic {
		return kmsg.CreatePartitionsResponseTopic{Topic: requested.Topic, ErrorCode: received.reportError(adminErrors, errPartitionChange), ErrorMessage: getErrorMessage(errPartitionChange)}
	})}
}
