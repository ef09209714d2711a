package sequencer

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// window holds the uncommitted batches, oldest first.
type window struct {
	batches                []inflightBatch
	appendCount, byteCount int
}

type inflightBatch struct {
	states    []*idState
	byteCount int
	// builtAt is clock.Never for a control batch.
	builtAt clock.Instant
}

func (w *window) add(states []*idState, byteCount int, builtAt clock.Instant) {
	w.batches = append(w.batches, inflightBatch{states: states, byteCount: byteCount, builtAt: builtAt})
	w.appendCount += len(states)
	w.byteCount += byteCount
}

func (w *window) removeOldest() []*idState {
	oldest := w.batches[0]
	w.batches[0], w.batches = inflightBatch{}, w.batches[1:]
	w.appendCount -= len(oldest.states)
	w.byteCount -= oldest.byteCount
	return oldest.states
}

func (w *window) getOldestAge(now clock.Instant) time.Duration {
	if len(w.batches) == 0 {
		return 0
	}
	return max(0, now.Sub(w.batches[0].builtAt))
}

func (w *window) getNewest(count int) []inflightBatch { return w.batches[len(w.batches)-count:] }

// admitsBatch reports whether a batch should be built from ready now.
//
// A partial batch must have 1/PipelineDepth as many appends as are in flight. With only a count
// limit, a fast driver spends every free slot on one or two appends, and later appends wait for
// a whole commit. This rule spaces batches evenly over the commit latency without a timer: an
// idle log sends at once, and each arrival or commit brings a waiting batch closer.
func (w *window) admitsBatch(ready *attemptList, limits *Limits) bool {
	if ready.count == 0 || len(w.batches) >= limits.MaxInflightBatches || w.byteCount >= limits.MaxInflightBytes {
		return false
	}
	return ready.count*limits.PipelineDepth >= w.appendCount || ready.byteCount >= limits.BatchBytes
}
