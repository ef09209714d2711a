package kafkaapi

import (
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
	errPartitionChange = fmt.Errorf("a topic's partition count is fixed, so that each key stays in one partition; create another topic: %w", kerr.PolicyViolation)
)

func (c *connection) serveCreateTopics(ctx context.Context, received *request, body *kmsg.CreateTopicsRequest) kmsg.Response {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	voterCount := len(c.Backend.GetStatus().Voters)
	return &kmsg.CreateTopicsResponse{Topics: mapSlice(body.Topics, func(requested kmsg.CreateTopicsRequestTopic) kmsg.CreateTopicsResponseTopic {
		result := kmsg.NewCreateTopicsResponseTopic()
		created, err := c.checkTopicCreation(ctx, received, requested, voterCount)
		if err == nil && !body.ValidateOnly {
			err = c.createTopic(ctx, created)
		}
		result.Topic, result.ErrorCode, result.ErrorMessage = requested.Topic, received.reportError(adminErrors, err), getErrorMessage(err)
		if err == nil {
			result.TopicID, result.NumPartitions, result.ReplicationFactor = getTopicID(created.Name), int32(created.PartitionCount), int16(voterCount)
			result.Configs = mapSlice(listTopicConfigs(created), func(current describedConfig) kmsg.CreateTopicsResponseTopicConfig {
				return kmsg.CreateTopicsResponseTopicConfig{Name: current.name, Value: &current.value, ReadOnly: true, Source: int8(current.source)}
			})
		}
		return result
	})}
}

func (s *server) checkTopicCreation(ctx context.Context, received *request, requested kmsg.CreateTopicsRequestTopic, voterCount int) (service.Topic, error) {
	created := service.Topic{Name: requested.Topic, PartitionCount: int(requested.NumPartitions)}
	if requested.NumPartitions == -1 {
		created.PartitionCount = service.DefaultPartitionCount
	}
	existing, err := s.newPartitionFilter(received).admitTopic(ctx, created.Name)
	switch {
	case err == nil:
		err = fmt.Errorf("topic %q exists, with %d partitions: %w", existing.Name, existing.PartitionCount, kerr.TopicAlreadyExists)
	case !errors.Is(err, kerr.UnknownTopicOrPartition):
	case event.IsReservedTopic(created.Name):
		err = fmt.Errorf("the name %q is reserved for one of Kafka's internal topics; use another: %w", created.Name, kerr.InvalidTopicException)
	case created.PartitionCount < 1 || created.PartitionCount > event.MaxPartitionCount:
		err = fmt.Errorf("the partition count is %d; use 1 to %d: %w", created.PartitionCount, event.MaxPartitionCount, kerr.InvalidPartitions)
	case voterCount == 0:
		err = problem.Errorf(problem.NoQuorum, "this member knows no voter yet")
	case len(requested.ReplicaAssignment) > 0:
		err = fmt.Errorf("all voters store all partitions; state a partition count instead of replicas: %w", kerr.InvalidReplicaAssignment)
	case requested.ReplicationFactor < -1 || int(requested.ReplicationFactor) > voterCount:
		err = fmt.Errorf("the replication factor is %d, and the cluster stores each record on its %d voters; use at most that, or -1: %w",
			requested.ReplicationFactor, voterCount, kerr.InvalidReplicationFactor)
	default:
		if created.KafkaConfigs, err = encodeTopicConfigs(requested.Configs, configTarget{created.Name, voterCount}); err == nil {
			err = s.checkTopicQuota(ctx, received)
		}
	}
	return created, err
}

func (s *server) createTopic(ctx context.Context, created service.Topic) error {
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

// serveCreatePartitions answers INVALID_PARTITIONS only if the topic has the requested partitions, because tools take that for success.
func (c *connection) serveCreatePartitions(ctx context.Context, received *request, body *kmsg.CreatePartitionsRequest) kmsg.Response {
	filter := c.newPartitionFilter(received)
	return &kmsg.CreatePartitionsResponse{Topics: mapSlice(body.Topics, func(requested kmsg.CreatePartitionsRequestTopic) kmsg.CreatePartitionsResponseTopic {
		existing, err := filter.admitTopic(ctx, requested.Topic)
		if err == nil && int(requested.Count) > existing.PartitionCount {
			err = errPartitionChange
		} else if err == nil {
			err = fmt.Errorf("topic %q already has %d partitions: %w", existing.Name, existing.PartitionCount, kerr.InvalidPartitions)
		}
		return kmsg.CreatePartitionsResponseTopic{Topic: requested.Topic, ErrorCode: received.reportError(adminErrors, err), ErrorMessage: getErrorMessage(err)}
	})}
}
