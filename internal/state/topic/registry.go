// Package topic keeps the partition counts of topics in the replicated state.
package topic

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// State is the part of logstate.Client that a Registry uses.
type State interface {
	ListChanges(ctx context.Context, query logstate.ChangeQuery) ([]service.StateEntry, event.Index, error)
	WriteState(ctx context.Context, write service.StateWrite) (event.Index, error)
}

// Registry implements service.TopicRegistry, within the topic limit of each context's grant. It is safe for concurrent use.
type Registry struct {
	viewCache
	log             service.CommitConfirmer
	getFeatureLevel func() wire.FeatureLevel
}

// NewRegistry returns the Registry that is stored in state. reader is the member's source of events.
func NewRegistry(state State, log service.CommitConfirmer, reader service.Reader, getFeatureLevel func() wire.FeatureLevel) *Registry {
	registry := &Registry{viewCache: viewCache{state: state, reader: reader}, log: log, getFeatureLevel: getFeatureLevel}
	registry.current.Store(&view{topics: map[string]viewedTopic{event.WholeLogTopic: {Topic: service.Topic{Name: event.WholeLogTopic, PartitionCount: 1}}}})
	return registry
}

func newNotFoundError(name string) error {
	return problem.Errorf(problem.NotFound, "topic %q does not exist; `quorlog topics` and GET /v1/topics list those that do", name)
}

// GetTopic implements service.TopicRegistry.
func (r *Registry) GetTopic(ctx context.Context, name string) (service.Topic, error) {
	found, exists, err := r.findTopic(ctx, name)
	if err == nil && (!exists || found.IsDeleted) {
		return service.Topic{}, newNotFoundError(name)
	}
	return found.Topic, err
}

// findTopic is refreshTopic that needs no leader for an existing topic while the member has a lease.
func (r *Registry) findTopic(ctx context.Context, name string) (_ viewedTopic, exists bool, _ error) {
	isCurrent := r.hasLease() || name == event.WholeLogTopic
	if found, exists := r.current.Load().topics[name]; exists && !found.IsDeleted && isCurrent {
		return found, true, auth.GetGrant(ctx).AuthorizeTopic(name)
	}
	return r.refreshTopic(ctx, name)
}

// refreshTopic asks the leader. It also returns a topic that IsDeleted.
func (r *Registry) refreshTopic(ctx context.Context, name string) (found viewedTopic, exists bool, err error) {
	if err = cmp.Or(auth.GetGrant(ctx).AuthorizeTopic(name), event.ValidateTopic(name)); err == nil {
		err = r.RefreshTopics(ctx)
	}
	if err == nil {
		found, exists = r.current.Load().topics[name]
	}
	return found, exists, err
}

// ListTopics implements service.TopicRegistry.
func (r *Registry) ListTopics(ctx context.Context) ([]service.Topic, error) {
	if err := r.RefreshTopics(ctx); err != nil {
		return nil, err
	}
	topics, grant := []service.Topic{}, auth.GetGrant(ctx)
	for name, listed := range r.current.Load().topics {
		if !listed.IsDeleted && grant.PermitsTopic(name) {
			topics = append(topics, listed.Topic)
		}
	}
	slices.SortFunc(topics, func(a, b service.Topic) int { return cmp.Compare(a.Name, b.Name) })
	return topics, nil
}

// CreateTopic implements service.TopicRegistry.
func (r *Registry) CreateTopic(ctx context.Context, requested service.Topic) (registered service.Topic, isCreated bool, err error) {
	if requested, err = requested.Normalize(); err != nil {
		return registered, false, err
	}
	registered, isCreated, err = r.getOrInsertTopic(ctx, requested, logstate.MaxTopicKeys)
	if err == nil && registered.PartitionCount != requested.PartitionCount {
		err = problem.Errorf(problem.VersionConflict, "topic %q already has a partition count of %d, and not %d; use that count, `quorlog topics add-partitions`, or another name",
			requested.Name, registered.PartitionCount, requested.PartitionCount)
	} else if err == nil && registered.IsVersioned != requested.IsVersioned {
		err = problem.Errorf(problem.VersionConflict, "topic %q already exists with versioned=%t, which never changes; use another name", requested.Name, registered.IsVersioned)
	} else if err == nil && registered.HasDenseOffsets != requested.HasDenseOffsets {
		err = problem.Errorf(problem.VersionConflict, "topic %q already exists with dense_offsets=%t, which never changes; use another name", requested.Name, registered.HasDenseOffsets)
	}
	return registered, isCreated, err
}

// ResolveTopic implements service.TopicRegistry.
func (r *Registry) ResolveTopic(ctx context.Context, name string) (service.Topic, error) {
	registered, _, err := r.getOrInsertTopic(ctx, service.Topic{Name: name, PartitionCount: service.DefaultPartitionCount}, event.MaxAutomaticTopics)
	return registered, err
}

// getOrInsertTopic takes a new name only while fewer than maxTopicCount are in use.
func (r *Registry) getOrInsertTopic(ctx context.Context, requested service.Topic, maxTopicCount int) (_ service.Topic, isCreated bool, _ error) {
	for conflictCount := 0; ; conflictCount++ {
		found, exists, err := r.findTopic(ctx, requested.Name)
		switch {
		case err != nil:
			return service.Topic{}, false, err
		case exists && !found.IsDeleted:
			return found.Topic, false, nil
		case exists:
			return service.Topic{}, false, service.NewDeletedNameError(requested.Name)
		case conflictCount > 1:
			return service.Topic{}, false, problem.Errorf(problem.VersionConflict, "topic %q cannot be versioned or have dense offsets, because the log may have events of it from beyond the %d automatic topics; "+
				"use another name, or another cluster if this one had that many topics before feature level 4", requested.Name, event.MaxAutomaticTopics)
		default:
			if requested, err = r.insertTopic(ctx, requested, maxTopicCount, conflictCount > 0); err == nil {
				return requested, true, nil
			}
		}
		switch {
		case errors.Is(err, problem.TooLarge):
			return service.Topic{}, false, problem.Errorf(problem.TooLarge, "topic %q exceeds the limit, which is %d topics for automatic creation, and %d in %d bytes for `quorlog topics create`; "+
				"the names of deleted topics count too", requested.Name, event.MaxAutomaticTopics, logstate.MaxTopicKeys, logstate.MaxTopicBytes)
		case !errors.Is(err, problem.VersionConflict):
			return service.Topic{}, false, err
		}
	}
}

// insertTopic returns problem.VersionConflict if a writer or an event registers the name first, or if the topic may have events that its options or its FirstOffset forbid.
func (r *Registry) insertTopic(ctx context.Context, inserted service.Topic, maxTopicCount int, mayHaveEvents bool) (service.Topic, error) {
	if event.IsReservedTopic(inserted.Name) {
		return inserted, problem.Errorf(problem.InvalidRequest, "the name %q is reserved for one of Kafka's internal topics; use another", inserted.Name)
	}
	commit, err := r.log.ConfirmCommit(ctx)
	if err != nil {
		return inserted, err
	}
	// The member has now heard from a leader. One of v0.1.0 would answer the write with an unrelated error.
	if r.getFeatureLevel() < wire.FeatureLevel2 {
		return inserted, event.ErrTopicsUnsupported
	}
	if (inserted.KafkaConfigs != "" || inserted.IsVersioned || inserted.HasDenseOffsets) && r.getFeatureLevel() < wire.FeatureLevel4 {
		return inserted, problem.Errorf(problem.InvalidRequest,
			"a topic that is versioned, or has dense offsets or configs other than the defaults, needs feature level 4; upgrade the members that `quorlog status` names")
	}
	if err := r.RefreshTopics(ctx); err != nil {
		return inserted, err
	}
	switch nameCount := r.CountTopicNames(); {
	case nameCount >= maxTopicCount:
		return inserted, problem.TooLarge
	case nameCount < event.MaxAutomaticTopics && !mayHaveEvents:
		// Every event before commit has registered its topic or marked its name as unregistered, so the write fails if one has this topic.
		inserted.FirstOffset = commit.EndOffset
	default:
		inserted.FirstOffset = 0
	}
	key := logstate.TopicPrefix + inserted.Name
	note := auth.NewAuditNote(ctx, event.AuditTopicCreate, inserted.Name, "partition count %d, versioned %t", inserted.PartitionCount, inserted.IsVersioned)
	_, err = r.state.WriteState(ctx, service.StateWrite{Key: key, Value: logstate.EncodeTopic(inserted), Condition: event.StateCondition{Key: key}, Audit: note})
	return inserted, err
}

// CountTopicNames implements service.TopicView.
func (r *Registry) CountTopicNames() int { return len(r.current.Load().topics) - 1 }
