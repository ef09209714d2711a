// Package kafkastate keeps what Kafka clients need across members in the replicated state.
//
//	kafka/group/NAME               version u8 = 1 | coordinator name bytes
//	                               version u8 = 2 | coordinator name bytes | rejoin timeout in milliseconds uvarint
//	                               version u8 = 3 | coordinator name bytes | state bytes | protocol type bytes, with a Membership attached
//	kafka/producer/ID[/PARTITION]  version u8 = 1 | epoch uvarint | sequence floor uvarint
//	                               version u8 = 2 | epoch uvarint | sequence floor uvarint | reused end uvarint | maximum record count uvarint
//	                               version u8 = 3 | the fields of version 2 | closed end uvarint
//	                               version u8 = 4 | the fields of version 3 | fence time in Unix seconds uvarint
//	kafka/producer/ID/epochs       version 1, with the floor of the unwrapped epochs instead of sequences
//
// A group has an entry while it may have consumers. ID is decimal.
package kafkastate

import (
	"context"
	"errors"

	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

const (
	formatVersion = 1
	// extendedProducerVersion and rejoinGroupVersion need wire.FeatureLevel3.
	extendedProducerVersion = 2
	rejoinGroupVersion      = 2
	// membershipGroupVersion and closedProducerVersion need wire.FeatureLevel4.
	membershipGroupVersion = 3
	closedProducerVersion  = 3
	// timedProducerVersion needs wire.FeatureLevel5.
	timedProducerVersion = 4

	groupPrefix    = logstate.KafkaGroupPrefix
	producerPrefix = logstate.KafkaProducerPrefix
	// barrierKey never exists.
	barrierKey = logstate.KafkaPrefix + "barrier"
)

// State is the part of *logstate.Client that a Store uses.
type State interface {
	GetEntry(ctx context.Context, key string) (service.StateEntry, error)
	GetWholeEntry(ctx context.Context, key string) (service.StateEntry, error)
	ListState(ctx context.Context, prefix string) ([]service.StateEntry, error)
	WriteState(ctx context.Context, write service.StateWrite) (event.Index, error)
}

// Store reads and writes the entries. All its operations are linearizable.
type Store struct {
	State State
	// GetFeatureLevel returns the cluster's level.
	GetFeatureLevel func() wire.FeatureLevel
	evictions       *singleflight.Group
}

// NewStore returns a Store whose copies share their evictions.
func NewStore(state State, getFeatureLevel func() wire.FeatureLevel) Store {
	return Store{State: state, GetFeatureLevel: getFeatureLevel, evictions: new(singleflight.Group)}
}

// WaitForOrderedBatches returns once all batches that the leader had ordered are committed or lost.
// It commits a write behind them, whose condition fails.
func (s Store) WaitForOrderedBatches(ctx context.Context) error {
	_, err := s.State.WriteState(ctx, service.StateWrite{Key: barrierKey, Condition: event.StateCondition{Key: barrierKey, Version: 1}})
	if errors.Is(err, problem.VersionConflict) {
		return nil
	}
	return err
}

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
		if _, err, _ := s.evictions.Do("", func() (any, error) { return nil, s.evictEntries(ctx) }); err != nil {
			return 0, err
		}
	}
}

func newCondition(entry service.StateEntry) event.StateCondition {
	return event.StateCondition{Key: entry.Key, Version: entry.Version}
}
