package voter

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// replayTrend compares the progress of a replay with that of its sources, one period at a time.
type replayTrend struct {
	duration time.Duration
	// commitIndex and source are from the start of the period. source is zero without a gap.
	commitIndex event.Index
	source      peerRange
}

// detectDivergence returns true at the end of a period in which both ends of the source's log have advanced
// further than the replay, if the present gap would take another period. A replay that gains is never
// abandoned, because a copy may be just as slow.
func (t *replayTrend) detectDivergence(state catchUpState, elapsed, period time.Duration) bool {
	sources := rankCheckpointSources(state)
	if len(sources) == 0 {
		return false // One missed answer must not restart the period.
	}
	if !state.hasGap() {
		*t = replayTrend{}
		return false
	}
	start, source := *t, slices.MinFunc(sources, compareBases)
	hasStarted := start.source.baseIndex > 0
	if t.duration += elapsed; hasStarted && t.duration < period {
		return false
	}
	*t = replayTrend{commitIndex: state.commitIndex, source: source}
	batchCount := state.commitIndex - start.commitIndex
	return hasStarted && source.storedIndex > start.source.storedIndex+batchCount &&
		source.baseIndex > max(start.source.baseIndex, state.commitIndex)+batchCount
}
