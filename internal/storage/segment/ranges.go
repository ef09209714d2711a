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

// joinRanges returns a copy of the ascending ranges in which neighbors are one range if one of spans overlaps both.
func joinRanges(ranges, spans []Range) (joined []Range) {
	for _, next := range ranges {
		last := len(joined) - 1
		if last >= 0 && slices.ContainsFunc(spans, func(span Range) bool { return span.First <= joined[last].Last && span.Last >= next.First }) {
			joined[last].Last = next.Last
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
