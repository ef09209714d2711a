package kafkastate

import (
	"cmp"
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

// evictEntry frees one key of the namespace, because nothing deletes the entry of a producer.
// Groups share the namespace only while their entries have no members, and then rebalance after an eviction.
func (s Store) evictEntry(ctx context.Context) error {
	candidates, err := s.listEvictionCandidates(ctx)
	if len(candidates) == 0 {
		return cmp.Or(err, ctx.Err())
	}
	oldest := slices.MinFunc(candidates, func(a, b service.StateEntry) int { return cmp.Compare(a.Version, b.Version) })
	_, err = s.State.WriteState(ctx, service.StateWrite{Key: oldest.Key, Condition: newCondition(oldest)})
	return err
}

// listEvictionCandidates prefers producers whose Floor is 0. Without its Floor, a producer whose
// sequences have wrapped gets the request IDs of its first 2^31 records again.
func (s Store) listEvictionCandidates(ctx context.Context) ([]service.StateEntry, error) {
	producers, err := s.State.ListState(ctx, producerPrefix)
	if err != nil {
		return nil, err
	}
	if len(producers) <= retainedProducerCount && !s.StoresMembership() {
		return s.State.ListState(ctx, groupPrefix)
	}
	withoutFloor := slices.DeleteFunc(slices.Clone(producers), func(entry service.StateEntry) bool {
		decoded, err := decodeProducer(entry.Value)
		return err != nil || decoded.Floor > 0
	})
	if len(withoutFloor) > 0 {
		return withoutFloor, nil
	}
	return producers, nil
}
