package segment

import "slices"

// The functions in this file take and return ranges that ascend and neither overlap nor touch.
// They never modify their arguments.

func addRange(ranges []Range, added Range) []Range {
	var before, after []Range
	for _, current := range ranges {
		switch {
		case current.Last < added.First-1:
			before = append(before, current)
		case current.First-1 > added.Last:
			after = append(after, current)
		default:
			added = Range{First: min(added.First, current.First), Last: max(added.Last, current.Last)}
		}
	}
	return slices.Concat(before, []Range{added}, after)
}

func removeRange(ranges []Range, removed Range) (remaining []Range) {
	for _, current := range ranges {
		if current.First < removed.First {
			remaining = append(remaining, Range{First: current.First, Last: min(current.Last, removed.First-1)})
		}
		if current.Last > removed.Last {
			remaining = append(remaining, Range{First: max(current.First, removed.Last+1), Last: current.Last})
		}
	}
	return remaining
}
