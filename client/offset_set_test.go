package client

import (
	"math/rand/v2"
	"testing"
)

func TestOffsetSetMatchesAMapUntilItsLimit(t *testing.T) {
	for _, rangeCount := range []int{maxOffsetRanges, 4 * maxOffsetRanges} {
		var set offsetSet
		isAdded, endOffset, random := map[Offset]bool{}, 10*rangeCount, rand.New(rand.NewPCG(1, 2))
		for range rangeCount {
			first := Offset(random.IntN(endOffset))
			last := first + Offset(random.IntN(6))
			set.addRange(first, last)
			for offset := first; offset <= last; offset++ {
				isAdded[offset] = true
			}
		}
		if len(set.ranges) > maxOffsetRanges {
			t.Fatalf("the set has %d ranges, expected at most %d", len(set.ranges), maxOffsetRanges)
		}
		for offset := range Offset(endOffset) {
			if expected := isAdded[offset]; set.containsOffset(offset) != expected && (expected || rangeCount <= maxOffsetRanges) {
				t.Fatalf("after %d ranges, containsOffset(%d) is %t", rangeCount, offset, !expected)
			}
		}
	}
}
