package kafkastate

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

var errFencesInUse = problem.Errorf(problem.Overloaded,
	"the entries of Kafka producers are at their limit, and were written within the last %s; retry later, and create fewer idempotent producers", fenceLifetime)

// evictEntries frees the oldest keys of the namespace, because nothing deletes the entry of a producer.
func (s Store) evictEntries(ctx context.Context) error {
	candidates, count, err := s.listEvictionCandidates(ctx)
	if len(candidates) == 0 {
		return cmp.Or(err, ctx.Err())
	}
	slices.SortFunc(candidates, func(a, b service.StateEntry) int { return cmp.Compare(a.Version, b.Version) })
	var deletions errgroup.Group
	var hasProgress atomic.Bool
	deletions.SetLimit(maxConcurrentEvictions)
	for _, entry := range candidates[:min(max(count, 1), maxEvictedCount, len(candidates))] {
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

// listEvictionCandidates also returns how many of them to evict.
// Groups share the namespace only while their entries have no members, and then rebalance after an eviction.
func (s Store) listEvictionCandidates(ctx context.Context) (candidates []service.StateEntry, count int, err error) {
	if s.GetFeatureLevel() >= wire.FeatureLevel5 {
		return s.sampleEvictionCandidates(ctx)
	}
	producers, err := s.State.ListState(ctx, producerPrefix)
	if err == nil && len(producers) <= retainedProducerCount && !s.StoresMembership() {
		groups, err := s.State.ListState(ctx, groupPrefix)
		return groups, 1, err
	}
	return preferEntriesWithoutFloor(producers), (len(producers) - retainedProducerCount) / evictionDivisor, err
}

// sampleEvictionCandidates lists only the producers whose IDs have one first digit, because a list of all exceeds a frame.
// It omits the entries whose fences may still have to refuse a delayed batch.
func (s Store) sampleEvictionCandidates(ctx context.Context) (candidates []service.StateEntry, count int, err error) {
	for _, digit := range rand.Perm(10) {
		producers, err := s.State.ListState(ctx, producerPrefix+strconv.Itoa(digit))
		if err != nil {
			return nil, 0, err
		}
		count = len(producers) / evictionDivisor
		if candidates = slices.DeleteFunc(producers, hasRecentFence); len(candidates) > 0 {
			return preferEntriesWithoutFloor(candidates), count, nil
		}
	}
	select {
	case <-time.After(evictionRetryDelay):
	case <-ctx.Done():
	}
	return nil, 0, errFencesInUse
}

func hasRecentFence(entry service.StateEntry) bool {
	decoded, err := decodeProducer(entry.Value)
	return err == nil && time.Since(time.Unix(decoded.FenceUnixSeconds, 0)) < fenceLifetime
}

// preferEntriesWithoutFloor returns those if there are any. Without its Floor, a producer whose
// sequences or epochs have wrapped gets the request IDs of its first records again.
func preferEntriesWithoutFloor(producers []service.StateEntry) []service.StateEntry {
	withoutFloor := slices.DeleteFunc(slices.Clone(producers), func(entry service.StateEntry) bool {
		decoded, err := decodeProducer(entry.Value)
		return err != nil || decoded.Floor > 0
	})
	if len(withoutFloor) > 0 {
		return withoutFloor
	}
	return producers
}
