package admission

import (
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// Marker decides on the leader which replies report congestion. It is safe for concurrent use.
type Marker struct {
	queueLength atomic.Int64
	// commitDuration is the last argument of ObserveCommitDuration.
	commitDuration time.Duration
	// diskLatency is the part of commitDuration that is no queue.
	diskLatency atomic.Int64
	// Both are a clock.Instant. lateSince is the first late reply after the last timely one of a stored append, or 0.
	lateSince, markedUntil atomic.Int64
}

// ObserveCommitDuration records the longest time from proposal to commit among the batches that
// have just committed. Calls must not overlap.
//
// A slower disk raises that time in a step, and a commit waits for at most two syncs. A gradual rise
// beyond targetDelay is a queue of batches.
func (m *Marker) ObserveCommitDuration(duration time.Duration) {
	m.diskLatency.Store(min(int64(duration), max(m.diskLatency.Load(), 2*int64(duration-m.commitDuration), int64(targetDelay))))
	m.commitDuration = duration
}

// ObserveArrival records an append from another member.
func (m *Marker) ObserveArrival() { m.queueLength.Add(1) }

// ObserveReply must follow each ObserveArrival, and delay is the time between the two. A slow disk
// alone marks nothing: its appends wait for one commit, and for the next batch.
//
// As in CoDel, only a standing queue starts the marks: no append was stored in time for targetDelay. A short
// stall, or an append that was held, so marks nothing. Each late stored append then marks all replies
// for a while, so that a member with few of them is limited like the others.
func (m *Marker) ObserveReply(now clock.Instant, delay time.Duration, isNewlyStored bool) (isMarked bool) {
	isMarked = now < clock.Instant(m.markedUntil.Load())
	lateSince := clock.Instant(m.lateSince.Load())
	switch isLate := m.queueLength.Add(-1) >= minBacklogLength && delay >= targetDelay+time.Duration(m.diskLatency.Load())*3/2; {
	case !isLate:
		if isNewlyStored && lateSince != 0 {
			m.lateSince.Store(0)
		}
	case isMarked && isNewlyStored, lateSince != 0 && now.Sub(lateSince) >= targetDelay:
		m.markedUntil.Store(int64(now.Add(stallTimeout)))
		return true
	case lateSince == 0:
		m.lateSince.Store(int64(now))
	}
	return isMarked
}

// HasBacklog reports whether at least minBacklogLength appends have no reply.
func (m *Marker) HasBacklog() bool { return m.queueLength.Load() >= minBacklogLength }
