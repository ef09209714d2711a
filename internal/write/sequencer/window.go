package sequencer

import (
	"cmp"
	"sort"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// window holds the uncommitted batches, oldest first.
type window struct {
	batches                []inflightBatch
	appendCount, byteCount int
	// pendingBytes is the sum of inflightBatch.pendingBytes.
	pendingBytes int
	// lastBuiltAt is that of the newest batch with appends.
	lastBuiltAt clock.Instant
	// periodBytes were committed since periodStart, and commitRate is the bytes a second of the period before.
	periodStart clock.Instant
	periodBytes int
	commitRate  float64
	// minCommitDuration is that of the term, or 0 before its first commit.
	minCommitDuration time.Duration
}

func (w *window) add(batch inflightBatch) {
	w.batches = append(w.batches, batch)
	w.appendCount += len(batch.appends)
	w.byteCount += batch.byteCount
	w.pendingBytes += batch.pendingBytes
	if batch.builtAt != clock.Never {
		w.lastBuiltAt = batch.builtAt
	}
}

// findBatch returns the batch that has the event at offset.
func (w *window) findBatch(offset event.Offset) *inflightBatch {
	return &w.batches[sort.Search(len(w.batches), func(i int) bool { return offset < w.batches[i].endOffset })]
}

func (w *window) removeOldest(now clock.Instant) inflightBatch {
	if age := w.getOldestAge(now); age > 0 {
		w.minCommitDuration = min(cmp.Or(w.minCommitDuration, age), age)
	}
	oldest := w.batches[0]
	w.batches[0], w.batches = inflightBatch{}, w.batches[1:]
	w.appendCount -= len(oldest.appends)
	w.byteCount -= oldest.byteCount
	w.pendingBytes -= oldest.pendingBytes
	if elapsed := now.Sub(w.periodStart); elapsed >= commitRatePeriod {
		w.periodStart, w.periodBytes, w.commitRate = now, 0, float64(w.periodBytes)/elapsed.Seconds()
	}
	w.periodBytes += oldest.byteCount
	return oldest
}

func (w *window) getOldestAge(now clock.Instant) time.Duration {
	if len(w.batches) == 0 {
		return 0
	}
	return max(0, now.Sub(w.batches[0].builtAt))
}

// getByteLimit follows the bandwidth-delay product, because a fixed limit would cap the throughput between distant voters.
// A queue does not raise it, so appends wait where they can still be refused, and a transfer of the leadership has little to drain.
func (w *window) getByteLimit(limits *Limits) int {
	productBytes := int(w.commitRate * w.minCommitDuration.Seconds())
	return min(max(limits.MaxInflightBytes, windowGain*productBytes), maxWindowGrowth*limits.MaxInflightBytes)
}

// getAdmissionTime returns when a batch should be built from the ready appends, or clock.Never if that needs an arrival or a commit.
//
// A partial batch must have 1/PipelineDepth as many appends as are in flight. With only a count
// limit, a fast driver spends every free slot on one or two appends, and later appends wait for
// a whole commit. This rule spaces batches evenly over the commit latency: an idle log sends at once,
// and each arrival or commit brings a waiting batch closer. A long commit has more batches than that,
// at fixed intervals, so that distant voters cost an append one round trip and no wait that grows with it.
func (w *window) getAdmissionTime(now clock.Instant, readyCount, readyBytes int, limits *Limits, commitDuration time.Duration) clock.Instant {
	switch {
	case readyCount == 0 || len(w.batches) >= limits.MaxInflightBatches || w.byteCount >= w.getByteLimit(limits):
		return clock.Never
	case readyCount*limits.PipelineDepth >= w.appendCount || readyBytes >= limits.BatchBytes:
		return now
	case len(w.batches) >= limits.MaxInflightBatches/timedSlotDivisor:
		return clock.Never
	}
	return w.lastBuiltAt.Add(max(minBatchInterval, commitDuration/timedBatchesPerCommit))
}
