package kafkaapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// topicChange is one topic of a DeleteTopics or a CreatePartitions.
type topicChange struct {
	topic service.Topic
	err   error
}

// applyTopicChanges calls apply for each of changes without an error. All run at once, because each waits about a second for the other members.
func applyTopicChanges(changes []topicChange, apply func(index int) error) {
	mentionCounts := map[string]int{}
	for _, change := range changes {
		mentionCounts[change.topic.Name]++
	}
	var calls errgroup.Group
	calls.SetLimit(logstate.MaxTopicKeys / 4)
	for i := range changes {
		if change := &changes[i]; change.err == nil && mentionCounts[change.topic.Name] > 1 {
			change.err = fmt.Errorf("the request names topic %q more than once: %w", change.topic.Name, kerr.InvalidRequest)
		} else if change.err == nil {
			calls.Go(func() error {
				// The request is valid, and the topic's options or the feature level forbid it.
				if change.err = apply(i); errors.Is(change.err, problem.InvalidRequest) {
					change.err = addKafkaError(change.err, kerr.PolicyViolation)
				}
				return nil
			})
		}
	}
	_ = calls.Wait() // Each change has its own error.
}

// serveDeleteTopics adds service.TopicDeletionNotice to a success, from the version that has a message.
func (c *connection) serveDeleteTopics(ctx context.Context, received *request, body *kmsg.DeleteTopicsRequest) kmsg.Response {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	for _, name := range body.TopicNames {
		body.Topics = append(body.Topics, kmsg.DeleteTopicsRequestTopic{Topic: &name})
	}
	filter := c.newWriteFilter(received)
	changes := mapSlice(body.Topics, func(requested kmsg.DeleteTopicsRequestTopic) (change topicChange) {
		var name string
		switch {
		case requested.TopicID == topicID{} && requested.Topic != nil:
			name = *requested.Topic
		case requested.Topic != nil && *requested.Topic != "":
			change.err = fmt.Errorf("the request has a topic's name and an ID; give one of them: %w", kerr.InvalidRequest)
		default:
			name, change.err = filter.findTopicName(ctx, requested.TopicID)
		}
		if change.err == nil {
			change.topic, change.err = filter.admitTopic(ctx, name)
		}
		return change
	})
	applyTopicChanges(changes, func(index int) error {
		_, err := c.Backend.DeleteTopic(ctx, changes[index].topic.Name)
		return err
	})
	response := kmsg.NewPtrDeleteTopicsResponse()
	for i, requested := range body.Topics {
		change := &changes[i]
		result := kmsg.DeleteTopicsResponseTopic{Topic: requested.Topic, TopicID: requested.TopicID, ErrorCode: received.reportError(adminErrors, change.err), ErrorMessage: getErrorMessage(change.err)}
		if change.err == nil {
			result.Topic, result.TopicID, result.ErrorMessage = &change.topic.Name, hashTopicName(change.topic.Name), new(service.TopicDeletionNotice)
		}
		response.Topics = append(response.Topics, result)
	}
	return response
}

// serveCreatePartitions answers INVALID_PARTITIONS only if the topic has the requested partitions, because tools take that for success.
func (c *connection) serveCreatePartitions(ctx context.Context, received *request, body *kmsg.CreatePartitionsRequest) kmsg.Response {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	filter := c.newWriteFilter(received)
	changes := mapSlice(body.Topics, func(requested kmsg.CreatePartitionsRequestTopic) topicChange {
		existing, err := filter.admitTopic(ctx, requested.Topic)
		switch {
		case err != nil:
		case int(requested.Count) <= existing.PartitionCount:
			err = fmt.Errorf("topic %q already has %d partitions: %w", existing.Name, existing.PartitionCount, kerr.InvalidPartitions)
		case requested.Count > event.MaxPartitionCount:
			err = fmt.Errorf("the partition count is %d; use at most %d: %w", requested.Count, event.MaxPartitionCount, kerr.PolicyViolation)
		case len(requested.Assignment) > 0:
			err = fmt.Errorf("all voters store all partitions; state only the partition count: %w", kerr.InvalidReplicaAssignment)
		}
		return topicChange{existing, err}
	})
	applyTopicChanges(changes, func(index int) error {
		requested := body.Topics[index]
		if body.ValidateOnly {
			return c.Backend.CheckTopicChange(ctx, requested.Topic)
		}
		_, err := c.Backend.AddPartitions(ctx, requested.Topic, int(requested.Count))
		if errors.Is(err, problem.VersionConflict) {
			return addKafkaError(err, kerr.InvalidPartitions)
		}
		return err
	})
	response := kmsg.NewPtrCreatePartitionsResponse()
	for i, change := range changes {
		response.Topics = append(response.Topics, kmsg.CreatePartitionsResponseTopic{
			Topic: body.Topics[i].Topic, ErrorCode: received.reportError(adminErrors, change.err), ErrorMessage: getErrorMessage(change.err),
		})
	}
	return response
}
