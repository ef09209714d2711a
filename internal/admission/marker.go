package admission

import (
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

// minBacklogLength is the shortest queue that can explain a delay in the leader.
const minBacklogLength = 2048

// Marker decides on the leader which replies report congestion. It is safe for concurrent use.
type Marker struct {
	queueLength atomic.Int64
	// commitDuration is the last argument of ObserveCommitDuration.
	commitDuration time.Duration
	// diskLatency is the part of commitDuration that is no queue.
	diskLatency atomic.Int64
	// markedUntil is a clock.Instant.
	markedUntil atomic.Int64
}

// ObserveCommitDuration records the longest time from proposal to commit among the batches that
// have just committed. Calls must not overlap.
//
// A slower disk raises that time in a step, and a commit waits for at most two syncs. A gradual rise
// is a queue of batches.
func (m *Marker) ObserveCommitDuration(duration time.Duration) {
	m.diskLatency.Store(min(int64(duration), max(m.diskLatency.Load(), 2*int64(duration-m.commitDuration))))
	m.commitDuration = duration
}

// ObserveArrival records an append from another member.
func (m *Marker) ObserveArrival() { m.queueLength.Add(1) }

// ObserveReply must follow each ObserveArrival, and delay is the time between the two. A slow disk
// alone marks nothing: its appends wait for one commit, and for the next batch.
//
// One late reply marks all replies for a while, so that a member with few of them is limited like the others.
func (m *Marker) ObserveReply(now clock.Instant, delay time.Duration) (isMarked bool) {
	if m.queueLength.Add(-1) >= minBacklogLength && delay >= max(targetDelay, time.Duration(m.diskLatency.Load())*3/2) {
		m.markedUntil.Store(int64(now.Add(stallTimeout)))
	}
	return now < clock.Instant(m.markedUntil.Load())
}

// HasBacklog reports whether at least minBacklogLength appends have no reply.
func (m *Marker) HasBacklog() bool { return m.queueLength.Load() >= minBacklogLength }
