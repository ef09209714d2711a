// Package topic keeps the partition counts of topics in the replicated state.
package topic

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// State is the part of logstate.Client that a Registry uses.
type State interface {
	GetEntry(ctx context.Context, key string) (service.StateEntry, error)
	ListState(ctx context.Context, prefix string) ([]service.StateEntry, error)
	WriteState(ctx context.Context, write service.StateWrite) (event.Index, error)
}

// Registry implements service.TopicRegistry, within the topic limit of each context's grant. It is safe for concurrent use.
type Registry struct {
	state           State
	log             service.CommitConfirmer
	getFeatureLevel func() wire.FeatureLevel
	// known maps names to service.Topic values. They are never stale, because a topic is neither changed nor deleted.
	known sync.Map
}

var wholeLog = service.Topic{Name: event.WholeLogTopic, PartitionCount: 1}

// NewRegistry returns the Registry that is stored in state.
func NewRegistry(state State, log service.CommitConfirmer, getFeatureLevel func() wire.FeatureLevel) *Registry {
	registry := &Registry{state: state, log: log, getFeatureLevel: getFeatureLevel}
	registry.known.Store(wholeLog.Name, wholeLog)
	return registry
}

// GetTopic implements service.TopicRegistry.
func (r *Registry) GetTopic(ctx context.Context, name string) (service.Topic, error) {
	if err := auth.GetGrant(ctx).AuthorizeTopic(name); err != nil {
		return service.Topic{}, err
	}
	if known, exists := r.known.Load(name); exists {
		return known.(service.Topic), nil
	}
	if err := event.ValidateTopic(name); err != nil {
		return service.Topic{}, err
	}
	entry, err := r.state.GetEntry(ctx, logstate.TopicPrefix+name)
	if errors.Is(err, problem.NotFound) {
		return service.Topic{}, problem.Errorf(problem.NotFound, "topic %q does not exist; `quorlog topics` and GET /v1/topics list those that do", name)
	} else if err != nil {
		return service.Topic{}, err
	}
	return r.decodeEntry(entry)
}

// ListTopics implements service.TopicRegistry.
func (r *Registry) ListTopics(ctx context.Context) ([]service.Topic, error) {
	entries, err := r.state.ListState(ctx, logstate.TopicPrefix)
	if err != nil {
		return nil, err
	}
	topics := []service.Topic{wholeLog}
	for _, entry := range entries {
		decoded, err := r.decodeEntry(entry)
		if err != nil {
			return nil, err
		}
		topics = append(topics, decoded)
	}
	slices.SortFunc(topics, func(a, b service.Topic) int { return cmp.Compare(a.Name, b.Name) })
	grant := auth.GetGrant(ctx)
	return slices.DeleteFunc(topics, func(listed service.Topic) bool { return !grant.PermitsTopic(listed.Name) }), nil
}

// CreateTopic implements service.TopicRegistry.
func (r *Registry) CreateTopic(ctx context.Context, requested service.Topic) (registered service.Topic, isCreated bool, err error) {
	if requested, err = requested.Normalize(); err != nil {
		return registered, false, err
	}
	registered, isCreated, err = r.getOrInsertTopic(ctx, requested, logstate.MaxTopicKeys)
	if err == nil && registered.PartitionCount != requested.PartitionCount {
		err = problem.Errorf(problem.VersionConflict, "topic %q already has a partition count of %d, and a change to %d would move keys between partitions; use that count or another name",
			requested.Name, registered.PartitionCount, requested.PartitionCount)
	} else if err == nil && registered.IsVersioned != requested.IsVersioned {
		err = problem.Errorf(problem.VersionConflict, "topic %q already exists with versioned=%t, which never changes; use another name", requested.Name, registered.IsVersioned)
	}
	return registered, isCreated, err
}

// ResolveTopic implements service.TopicRegistry.
func (r *Registry) ResolveTopic(ctx context.Context, name string) (service.Topic, error) {
	registered, _, err := r.getOrInsertTopic(ctx, service.Topic{Name: name, PartitionCount: service.DefaultPartitionCount}, event.MaxAutomaticTopics)
	return registered, err
}

// getOrInsertTopic inserts only while fewer than maxTopicCount exist.
func (r *Registry) getOrInsertTopic(ctx context.Context, requested service.Topic, maxTopicCount int) (registered service.Topic, isCreated bool, err error) {
	if registered, err = r.GetTopic(ctx, requested.Name); !errors.Is(err, problem.NotFound) {
		return registered, false, err
	}
	switch registered, err = r.insertTopic(ctx, requested, maxTopicCount); {
	case err == nil:
		return registered, true, nil
	case errors.Is(err, problem.VersionConflict):
		if registered, err = r.GetTopic(ctx, requested.Name); errors.Is(err, problem.NotFound) && requested.IsVersioned {
			err = problem.Errorf(problem.VersionConflict, "topic %q cannot be versioned, because the log may have events of it from beyond the %d automatic topics; use another name, "+
				"or another cluster if this one had %d topics or more before feature level 5",
				requested.Name, event.MaxAutomaticTopics, event.MaxAutomaticTopics-event.ReservedTopicCount)
		}
	case errors.Is(err, problem.TooLarge):
		err = problem.Errorf(problem.TooLarge, "topic %q exceeds the limit, which is %d topics for automatic creation, and %d in %d bytes for `quorlog topics create`",
			requested.Name, event.MaxAutomaticTopics, logstate.MaxTopicKeys, logstate.MaxTopicBytes)
	}
	return registered, false, err
}

// insertTopic returns problem.VersionConflict if a writer or an event registers the name first, or if a versioned topic may have events.
func (r *Registry) insertTopic(ctx context.Context, inserted service.Topic, maxTopicCount int) (service.Topic, error) {
	if event.IsReservedTopic(inserted.Name) {
		return service.Topic{}, problem.Errorf(problem.InvalidRequest, "the name %q is reserved for one of Kafka's internal topics; use another", inserted.Name)
	}
	commit, err := r.log.ConfirmCommit(ctx)
	if err != nil {
		return service.Topic{}, err
	}
	// The member has now heard from a leader. One of v0.1.0 would answer the write with an unrelated error.
	if r.getFeatureLevel() < wire.FeatureLevel2 {
		return service.Topic{}, event.ErrTopicsUnsupported
	}
	if (inserted.KafkaConfigs != "" || inserted.IsVersioned) && r.getFeatureLevel() < wire.FeatureLevel4 {
		return service.Topic{}, problem.Errorf(problem.InvalidRequest,
			"a topic that is versioned or has configs other than the defaults needs feature level 4; upgrade the members that `quorlog status` names")
	}
	switch entries, err := r.state.ListState(ctx, logstate.TopicPrefix); {
	case err != nil:
		return service.Topic{}, err
	case len(entries) >= maxTopicCount:
		return service.Topic{}, problem.TooLarge
	case len(entries) < event.MaxAutomaticTopics:
		// Every event before commit has registered its topic, so the write fails if one has this topic.
		inserted.FirstOffset = commit.EndOffset
	default:
		inserted.FirstOffset = 0
	}
	key := logstate.TopicPrefix + inserted.Name
	_, err = r.state.WriteState(ctx, service.StateWrite{Key: key, Value: logstate.EncodeTopic(inserted), Condition: event.StateCondition{Key: key}})
	return inserted, err
}

// decodeEntry adds the topic to known.
func (r *Registry) decodeEntry(entry service.StateEntry) (service.Topic, error) {
	decoded, err := logstate.DecodeTopic(entry)
	if err == nil {
		r.known.LoadOrStore(decoded.Name, decoded)
	}
	return decoded, err
}
