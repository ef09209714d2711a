package kafkaapi

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// selectBrokers ranks by rendezvous hashing. All members with the same view agree on the result,
// and the loss of a broker changes it only for the keys that had selected that broker.
func selectBrokers(candidates []broker, key routingKey, count int) []broker {
	type rankedIndex struct {
		rank  uint64
		index int
	}
	best := make([]rankedIndex, 0, count+1)
	for index := range candidates {
		rank := xxh3.HashStringSeed(candidates[index].name, uint64(key))
		position, _ := slices.BinarySearchFunc(best, rank, func(other rankedIndex, rank uint64) int { return cmp.Compare(other.rank, rank) })
		best = slices.Insert(best, position, rankedIndex{rank, index})[:min(len(best)+1, count)]
	}
	selected := make([]broker, len(best))
	for i, current := range best {
		selected[i] = candidates[current.index]
	}
	return selected
}
