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
	"github.com/quorlog/quorlog/internal/base/wire"
)

func (c *connection) serveCreateTopics(ctx context.Context, received *request, body *kmsg.CreateTopicsRequest) kmsg.Response {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	voterCount, mentionCounts := len(c.Backend.GetStatus().Voters), map[string]int{}
	for _, requested := range body.Topics {
		mentionCounts[requested.Topic]++
	}
	return &kmsg.CreateTopicsResponse{Topics: mapSlice(body.Topics, func(requested kmsg.CreateTopicsRequestTopic) kmsg.CreateTopicsResponseTopic {
		result := kmsg.NewCreateTopicsResponseTopic()
		created, err := c.checkTopicCreation(ctx, received, requested, voterCount)
		if mentionCounts[requested.Topic] > 1 {
			err = fmt.Errorf("the request names topic %.255q more than once: %w", requested.Topic, kerr.InvalidRequest)
		}
		if err == nil && !body.ValidateOnly {
			created, err = c.createTopic(ctx, created, requested.Configs, voterCount)
		}
		result.Topic, result.ErrorCode, result.ErrorMessage = requested.Topic, received.reportError(adminErrors, err), getErrorMessage(err)
		if err == nil {
			result.TopicID, result.NumPartitions, result.ReplicationFactor = hashTopicName(created.Name), int32(created.PartitionCount), int16(voterCount)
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
	existing, err := s.newWriteFilter(received).admitTopic(ctx, created.Name)
	switch {
	case err == nil:
		err = fmt.Errorf("topic %q exists, with %d partitions: %w", existing.Name, existing.PartitionCount, kerr.TopicAlreadyExists)
	case !errors.Is(err, kerr.UnknownTopicOrPartition):
	case s.isTopicDeleted(created.Name):
		err = newDeletedNameError(created.Name)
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
		// admitTopic has asked the leader, so this member knows the level.
		created.HasDenseOffsets = s.Store.GetFeatureLevel() >= wire.FeatureLevel4
		if err = applyTopicConfigs(&created, requested.Configs, voterCount); err == nil {
			err = s.checkTopicQuota(received)
		}
	}
	return created, err
}

// createTopic gives up the default of dense offsets for a name that may have events from beyond the automatic topics.
func (s *server) createTopic(ctx context.Context, requested service.Topic, configs []kmsg.CreateTopicsRequestTopicConfig, voterCount int) (service.Topic, error) {
	registered, isCreated, err := s.Backend.CreateTopic(ctx, requested)
	if errors.Is(err, problem.VersionConflict) && registered.Name == "" && requested.HasDenseOffsets {
		requested.HasDenseOffsets = false
		if applyTopicConfigs(&requested, configs, voterCount) != nil || requested.HasDenseOffsets {
			return registered, addKafkaError(err, kerr.InvalidConfig)
		}
		registered, isCreated, err = s.Backend.CreateTopic(ctx, requested)
	}
	if err != nil && s.isTopicDeleted(requested.Name) {
		err = newDeletedNameError(requested.Name)
	} else if err == nil && !isCreated || errors.Is(err, problem.VersionConflict) {
		err = kerr.TopicAlreadyExists
	}
	return registered, err
}

// isTopicDeleted does no I/O. A deletion is final, so true is never stale.
func (s *server) isTopicDeleted(name string) bool {
	found, _ := s.Backend.PeekTopic(name)
	return found.IsDeleted
}

// newDeletedNameError avoids TOPIC_ALREADY_EXISTS, which tools take for success.
func newDeletedNameError(name string) error {
	return addKafkaError(service.NewDeletedNameError(name), kerr.PolicyViolation)
}

// checkTopicQuota keeps producers' tokens from filling the registry. It follows the lookup that has not found the new topic.
func (s *server) checkTopicQuota(received *request) error {
	if nameCount := s.Backend.CountTopicNames(); nameCount >= event.MaxAutomaticTopics && !received.grant.IsAdmin() {
		return problem.Errorf(problem.TooLarge, "%d topics exist or were deleted, and from %d on only an admin token may create one", nameCount, event.MaxAutomaticTopics)
	}
	return nil
}
