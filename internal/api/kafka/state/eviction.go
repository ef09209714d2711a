package kafkastate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// evictEntries frees the oldest keys of the namespace, because nothing deletes the entry of a producer.
// Groups share the namespace only while their entries have no members, and then rebalance after an eviction.
func (s Store) evictEntries(ctx context.Context) error {
	producers, err := s.State.ListState(ctx, producerPrefix)
	if err != nil {
		return err
	}
	candidates, err := s.listEvictionCandidates(ctx, producers)
	if len(candidates) == 0 {
		return cmp.Or(err, ctx.Err())
	}
	slices.SortFunc(candidates, func(a, b service.StateEntry) int { return cmp.Compare(a.Version, b.Version) })
	count := min(max((len(producers)-retainedProducerCount)/evictionDivisor, 1), len(candidates))
	var deletions errgroup.Group
	var hasProgress atomic.Bool
	deletions.SetLimit(maxConcurrentEvictions)
	for _, entry := range candidates[:count] {
		deletions.Go(func() error {
			_, err := s.State.WriteState(ctx, service.StateWrite{Key: entry.Key, Condition: newCondition(entry)})
			// Other gateways select the same entries.
			if err == nil || errors.Is(err, problem.VersionConflict) {
				hasProgress.Store(true)
			}
			return err
		})
	}
	if err := deletions.Wait(); !hasProgress.Load() {
		return err
	}
	return nil
}

// listEvictionCandidates prefers producers whose Floor is 0. Without its Floor, a producer whose
// sequences have wrapped gets the request IDs of its first 2^31 records again.
func (s Store) listEvictionCandidates(ctx context.Context, producers []service.StateEntry) ([]service.StateEntry, error) {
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
