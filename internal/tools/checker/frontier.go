package checker

import (
	"cmp"
	"slices"
	"sort"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// Frontier is the highest acknowledged end offset as a function of time.
type Frontier struct {
	// Invariant: both fields are sorted.
	steps []frontierStep
}

type frontierStep struct {
	time      clock.Instant
	endOffset event.Offset
}

// BuildFrontier derives the Frontier from the acknowledged attempts.
func (r *Record) BuildFrontier() Frontier {
	var candidates []frontierStep
	for attempt := range r.Attempts.All() {
		if attempt.Outcome != Acknowledged {
			continue
		}
		endOffset := attempt.Offset + event.Offset(attempt.EventCount)
		if last := len(candidates) - 1; last >= 0 && candidates[last].time == attempt.End {
			candidates[last].endOffset = max(candidates[last].endOffset, endOffset)
		} else {
			candidates = append(candidates, frontierStep{attempt.End, endOffset})
		}
	}
	slices.SortFunc(candidates, func(a, b frontierStep) int { return cmp.Compare(a.time, b.time) })
	var steps []frontierStep
	for _, candidate := range candidates {
		if len(steps) == 0 || candidate.endOffset > steps[len(steps)-1].endOffset {
			steps = append(steps, candidate)
		}
	}
	return Frontier{steps}
}

// GetEndOffsetBefore returns the end of everything that was acknowledged before instant.
func (f Frontier) GetEndOffsetBefore(instant clock.Instant) event.Offset {
	index := sort.Search(len(f.steps), func(i int) bool { return f.steps[i].time >= instant })
	if index == 0 {
		return 0
	}
	return f.steps[index-1].endOffset
}

// FindTime returns when offset, or a higher one, was first acknowledged.
func (f Frontier) FindTime(offset event.Offset) (instant clock.Instant, isFound bool) {
	index := sort.Search(len(f.steps), func(i int) bool { return f.steps[i].endOffset > offset })
	if index == len(f.steps) {
		return 0, false
	}
	return f.steps[index].time, true
}
