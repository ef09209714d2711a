// Package topic keeps the partition counts of topics in the replicated state.
package topic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/logstate"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/wire"
)

// MaxAutomaticTopics is the number of registered topics from which ResolveTopic adds no more. Any
// client can cause that call, so it must leave most of logstate.MaxTopicKeys to admins.
const MaxAutomaticTopics = 1000

// State is the part of logstate.Client that a Registry uses.
type State interface {
	GetEntry(ctx context.Context, key string) (service.StateEntry, error)
	ListState(ctx context.Context, prefix string) ([]service.StateEntry, error)
	WriteState(ctx context.Context, write service.StateWrite) (event.Index, error)
}

// Registry implements service.TopicRegistry. It is safe for concurrent use.
type Registry struct {
	state State
	// known maps names to service.Topic values. They are never stale, because a topic is neither changed nor deleted.
	known sync.Map
}

var wholeLog = service.Topic{Name: event.WholeLogTopic, PartitionCount: 1}

// NewRegistry returns the Registry that is stored in state.
func NewRegistry(state State) *Registry {
	registry := &Registry{state: state}
	registry.known.Store(wholeLog.Name, wholeLog)
	return registry
}

// GetTopic implements service.TopicRegistry.
func (r *Registry) GetTopic(ctx context.Context, name string) (service.Topic, error) {
	if known, exists := r.known.Load(name); exists {
		return known.(service.Topic), nil
	}
	if err := event.ValidateTopic(name); err != nil {
		return service.Topic{}, err
	}
	entry, err := r.state.GetEntry(ctx, logstate.TopicPrefix+name)
	if errors.Is(err, problem.NotFound) {
		return service.Topic{}, problem.Errorf(problem.NotFound,
			"topic %q has no partition count yet, though it may have events; `quorlog topics create` sets one", name)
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
	return topics, nil
}

// CreateTopic implements service.TopicRegistry.
func (r *Registry) CreateTopic(ctx context.Context, requested service.Topic) (registered service.Topic, isCreated bool, err error) {
	requested.PartitionCount = cmp.Or(requested.PartitionCount, service.DefaultPartitionCount)
	if requested.PartitionCount < 1 || requested.PartitionCount > event.MaxPartitionCount {
		return registered, false, problem.Errorf(problem.InvalidRequest, "the partition count is %d; use 1 to %d", requested.PartitionCount, event.MaxPartitionCount)
	}
	if registered, err = r.GetTopic(ctx, requested.Name); errors.Is(err, problem.NotFound) {
		registered, isCreated, err = r.insertTopic(ctx, requested)
	}
	if err == nil && registered != requested {
		err = problem.Errorf(problem.VersionConflict, "topic %q already has a partition count of %d, and a change to %d would move keys between partitions; use that count or another name",
			requested.Name, registered.PartitionCount, requested.PartitionCount)
	}
	return registered, isCreated, err
}

// ResolveTopic implements service.TopicRegistry.
func (r *Registry) ResolveTopic(ctx context.Context, name string) (service.Topic, error) {
	registered, err := r.GetTopic(ctx, name)
	if !errors.Is(err, problem.NotFound) {
		return registered, err
	}
	entries, err := r.state.ListState(ctx, logstate.TopicPrefix)
	if err != nil {
		return registered, err
	} else if len(entries) >= MaxAutomaticTopics {
		return registered, problem.Errorf(problem.TooLarge,
			"topic %q is not created automatically, because %d topics exist; use `quorlog topics create`", name, len(entries))
	}
	registered, _, err = r.insertTopic(ctx, service.Topic{Name: name, PartitionCount: service.DefaultPartitionCount})
	return registered, err
}

// insertTopic returns the winner's topic if another writer registers the name first.
func (r *Registry) insertTopic(ctx context.Context, requested service.Topic) (registered service.Topic, isCreated bool, err error) {
	key := logstate.TopicPrefix + requested.Name
	var value wire.Encoder
	value.PutUvarint(uint64(requested.PartitionCount))
	switch _, err = r.state.WriteState(ctx, service.StateWrite{Key: key, Value: value.Buffer, Condition: event.StateCondition{Key: key}}); {
	case err == nil:
		return requested, true, nil
	case errors.Is(err, problem.VersionConflict):
		registered, err = r.GetTopic(ctx, requested.Name)
	case errors.Is(err, problem.InvalidRequest):
		// A leader of v0.1.0 says that the key's prefix is unknown.
		err = event.ErrTopicsUnsupported
	case errors.Is(err, problem.TooLarge):
		err = problem.Errorf(problem.TooLarge, "topic %q exceeds the limit of %d topics in %d bytes; use an existing topic", requested.Name, logstate.MaxTopicKeys, logstate.MaxTopicBytes)
	}
	return registered, false, err
}

// decodeEntry adds the topic to known. The entry's value is:
//
//	partition count uvarint
func (r *Registry) decodeEntry(entry service.StateEntry) (service.Topic, error) {
	decoder := wire.NewDecoder(entry.Value)
	count := decoder.ReadUvarint()
	if count < 1 || count > event.MaxPartitionCount {
		decoder.Failf("the partition count is %d", count)
	}
	if err := decoder.Finish(); err != nil {
		return service.Topic{}, fmt.Errorf("decode %q: %w", entry.Key, err)
	}
	decoded := service.Topic{Name: strings.TrimPrefix(entry.Key, logstate.TopicPrefix), PartitionCount: int(count)}
	r.known.LoadOrStore(decoded.Name, decoded)
	return decoded, nil
}
