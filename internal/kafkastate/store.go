// Package kafkastate keeps what Kafka clients need across members in the replicated state.
//
//	kafka/group/NAME   the name of the member that coordinates the group, while it has consumers
//	kafka/producer/ID  version u8 = 1 | epoch uvarint | sequence floor uvarint
package kafkastate

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/logstate"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	groupPrefix    = logstate.KafkaPrefix + "group/"
	producerPrefix = logstate.KafkaPrefix + "producer/"
	// retainedProducerCount is how many of the newest producer entries are never evicted.
	retainedProducerCount = logstate.MaxNamespaceKeys / 2
)

// State is the part of *logstate.Client that a Store uses.
type State interface {
	GetEntry(ctx context.Context, key string) (service.StateEntry, error)
	ListState(ctx context.Context, prefix string) ([]service.StateEntry, error)
	WriteState(ctx context.Context, write service.StateWrite) (event.Index, error)
}

// Store reads and writes the entries. All its operations are linearizable.
type Store struct{ State State }

// getEntry returns version 0 for an absent key.
func (s Store) getEntry(ctx context.Context, key string) (service.StateEntry, error) {
	entry, err := s.State.GetEntry(ctx, key)
	if errors.Is(err, problem.NotFound) {
		return service.StateEntry{Key: key}, nil
	}
	return entry, err
}

// replaceEntry returns problem.VersionConflict unless the key has the version of expected.
func (s Store) replaceEntry(ctx context.Context, expected event.StateCondition, value []byte) (event.Index, error) {
	for {
		version, err := s.State.WriteState(ctx, service.StateWrite{Key: expected.Key, Value: value, Condition: expected})
		if !errors.Is(err, problem.TooLarge) {
			return version, err
		}
		if err := s.evictEntry(ctx); err != nil {
			return 0, err
		}
	}
}

// evictEntry makes room in the namespace, because nothing deletes the entry of a producer, or of a
// group that ended together with its coordinator. A live group without its entry only rebalances.
func (s Store) evictEntry(ctx context.Context) error {
	entries, err := s.State.ListState(ctx, producerPrefix)
	if err == nil && len(entries) <= retainedProducerCount {
		entries, err = s.State.ListState(ctx, groupPrefix)
	}
	if len(entries) == 0 {
		return cmp.Or(err, ctx.Err())
	}
	oldest := slices.MinFunc(entries, func(a, b service.StateEntry) int { return cmp.Compare(a.Version, b.Version) })
	_, err = s.State.WriteState(ctx, service.StateWrite{Key: oldest.Key, Condition: newCondition(oldest)})
	return err
}

func newCondition(entry service.StateEntry) event.StateCondition {
	return event.StateCondition{Key: entry.Key, Version: entry.Version}
}
