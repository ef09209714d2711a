package client

import (
	"cmp"
	"slices"
)

// offsetRange includes both first and last.
type offsetRange struct{ first, last Offset }

// offsetSet contains every offset that was added. Once it has maxOffsetRanges ranges, a new range
// merges with a neighbor, so the set also contains the offsets between them.
type offsetSet struct {
	// ranges are sorted and disjoint.
	ranges []offsetRange
}

// findRange returns the index of the first range that ends at or after offset.
func (s *offsetSet) findRange(offset Offset) int {
	index, _ := slices.BinarySearchFunc(s.ranges, offset, func(r offsetRange, offset Offset) int { return cmp.Compare(r.last, offset) })
	return index
}

func (s *offsetSet) containsOffset(offset Offset) bool {
	index := s.findRange(offset)
	return index < len(s.ranges) && s.ranges[index].first <= offset
}

func (s *offsetSet) addRange(first, last Offset) {
	start := s.findRange(first)
	end := start
	for end < len(s.ranges) && s.ranges[end].first <= last {
		end++
	}
	if start == end && len(s.ranges) == maxOffsetRanges {
		start = max(start-1, 0)
		end = start + 1
	}
	if start < end {
		first, last = min(first, s.ranges[start].first), max(last, s.ranges[end-1].last)
	}
	s.ranges = slices.Replace(s.ranges, start, end, offsetRange{first, last})
}
