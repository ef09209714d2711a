package topic

import (
	"context"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// DeleteTopic implements service.TopicRegistry.
func (r *Registry) DeleteTopic(ctx context.Context, name string) (service.TopicDeletion, error) {
	err := r.changeTopic(ctx, name, "deleted", func(current service.Topic) (*service.Topic, *event.AuditNote, error) {
		if current.IsDeleted {
			return nil, nil, nil
		}
		deleted := &service.Topic{PartitionCount: 1, Generation: 1, IsDeleted: true}
		return deleted, auth.NewAuditNote(ctx, event.AuditTopicDelete, name, "partition count %d, first offset %d", current.PartitionCount, current.FirstOffset), nil
	})
	if err != nil {
		return service.TopicDeletion{}, err
	}
	return service.TopicDeletion{Name: name, Notice: service.TopicDeletionNotice}, nil
}

// AddPartitions implements service.TopicRegistry.
func (r *Registry) AddPartitions(ctx context.Context, name string, partitionCount int) (result service.Topic, err error) {
	err = r.changeTopic(ctx, name, "given more partitions", func(current service.Topic) (*service.Topic, *event.AuditNote, error) {
		switch result = current; {
		case partitionCount < 1 || partitionCount > event.MaxPartitionCount:
			return nil, nil, problem.Errorf(problem.InvalidRequest, "the partition count is %d; use 1 to %d", partitionCount, event.MaxPartitionCount)
		case current.IsDeleted:
			return nil, nil, newNotFoundError(name)
		case partitionCount < current.PartitionCount:
			return nil, nil, problem.Errorf(problem.VersionConflict, "topic %q has %d partitions, and cannot lose any; use a count above that", name, current.PartitionCount)
		case partitionCount == current.PartitionCount:
			return nil, nil, nil
		}
		note := auth.NewAuditNote(ctx, event.AuditTopicAddPartitions, name, "partition count %d, previously %d", partitionCount, current.PartitionCount)
		return new(current.WithPartitionCount(partitionCount, 0)), note, nil
	})
	return result, err
}

// CheckTopicChange implements service.TopicRegistry.
func (r *Registry) CheckTopicChange(ctx context.Context, name string) error {
	_, err := r.findChangeableTopic(ctx, name, "changed")
	return err
}

func (r *Registry) findChangeableTopic(ctx context.Context, name, participle string) (viewedTopic, error) {
	if err := auth.GetGrant(ctx).Authorize(auth.ScopeAdmin); err != nil {
		return viewedTopic{}, err
	}
	current, exists, err := r.refreshTopic(ctx, name)
	if err == nil && r.getFeatureLevel() < wire.FeatureLevel4 {
		_, err = r.log.ConfirmCommit(ctx) // A new member knows no feature level.
	}
	switch {
	case err != nil:
	case !exists:
		err = newNotFoundError(name)
	case name == event.WholeLogTopic:
		err = problem.Errorf(problem.InvalidRequest, "topic %q is the whole log, and cannot be %s; `quorlog trim` removes its oldest events", name, participle)
	case current.IsVersioned:
		err = problem.Errorf(problem.InvalidRequest, "topic %q is versioned, and cannot be %s, because the versions and the order of its keys must last; create another topic", name, participle)
	case r.getFeatureLevel() < wire.FeatureLevel4:
		err = problem.Errorf(problem.InvalidRequest, "a topic can be %s only from feature level 4; upgrade the members that `quorlog status` names", participle)
	}
	return current, err
}

// changeTopic writes the results of planChange until that returns no topic. Its answer then holds on every member.
// The replicated state replaces the offsets in a planned topic with those of the write's position in the log.
func (r *Registry) changeTopic(ctx context.Context, name, participle string, planChange func(service.Topic) (*service.Topic, *event.AuditNote, error)) error {
	for hasWritten := false; ; {
		current, err := r.findChangeableTopic(ctx, name, participle)
		if err != nil && hasWritten {
			return newUnconfirmedError(name, participle)
		} else if err != nil {
			return err
		}
		changed, note, err := planChange(current.Topic)
		if changed == nil {
			if !waitForLeases(ctx, current) && err == nil {
				return newUnconfirmedError(name, participle)
			}
			return err
		}
		key := logstate.TopicPrefix + name
		write := service.StateWrite{Key: key, Value: logstate.EncodeTopic(*changed), Condition: event.StateCondition{Key: key, Version: current.version}, Audit: note}
		switch _, err = r.state.WriteState(ctx, write); {
		case err == nil:
			hasWritten = true
		case errors.Is(err, problem.TooLarge):
			return problem.Errorf(problem.TooLarge, "topic %q cannot be %s, because the topics would exceed %d bytes; first delete one with a long list of configs", name, participle, logstate.MaxTopicBytes)
		case !errors.Is(err, problem.VersionConflict):
			return err
		}
	}
}

func newUnconfirmedError(name, participle string) error {
	return problem.Errorf(problem.OutcomeUnknown, "topic %q was %s, and the request ended before all members had to know that; repeat it", name, participle)
}

// waitForLeases returns true once no member can have a lease on a view from before the latest change of current.
func waitForLeases(ctx context.Context, current viewedTopic) bool {
	remaining := leaseWaitDuration - time.Since(current.arrivalTime)
	return !current.IsDeleted && current.EarlierCounts == "" || remaining <= 0 || notify.Sleep(ctx, remaining)
}
