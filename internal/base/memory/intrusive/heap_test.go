package intrusive

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHeapHasTheLowestPriorityFirstAfterEachChange(t *testing.T) {
	var heap Heap[HeapLink]
	links, priorities, random := make([]HeapLink, 40), map[*HeapLink]Priority{}, rand.New(rand.NewPCG(1, 2))
	for order := range uint64(5000) {
		link := &links[random.IntN(len(links))]
		if random.IntN(2) == 0 {
			heap.Remove(link)
			delete(priorities, link)
		} else {
			priorities[link] = Priority{Key: random.Int64N(10) - 5, Order: order}
			heap.SetPriority(link, link, priorities[link])
		}
		var expected *HeapLink
		if len(priorities) > 0 {
			expected = slices.MinFunc(slices.Collect(maps.Keys(priorities)), func(a, b *HeapLink) int {
				return cmp.Or(cmp.Compare(priorities[a].Key, priorities[b].Key), cmp.Compare(priorities[a].Order, priorities[b].Order))
			})
		}
		if _, isLinked := priorities[link]; heap.GetFirst() != expected || heap.Len() != len(priorities) || link.IsLinked() != isLinked {
			t.Fatalf("after change %d, the first of %d has %v, expected %v of %d", order, heap.Len(), priorities[heap.GetFirst()], priorities[expected], len(priorities))
		}
	}
}
