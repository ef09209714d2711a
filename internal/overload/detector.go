// Package overload decides when members refuse new appends. The leader's Detector marks its replies,
// and each member's Window then bounds what that member leaves unanswered.
//
// The package does no I/O, starts no goroutine and reads no clock.
package overload

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/problem"
)

const (
	// A backlog lasts while appends spend backlogDelay in the leader.
	backlogDelay = 100 * time.Millisecond
	// backlogTimeout without a delayed reply ends a backlog, so each pause of the leader starts its own.
	backlogTimeout = 600 * time.Millisecond
	// An overload exceeds the backlog's initial length by 1/queueGrowthDivisor, and by minQueueGrowth appends.
	queueGrowthDivisor = 4
	minQueueGrowth     = 256
	// MinQueueLength is the shortest queue that can be an overload. A shorter one does not explain a delay, and refusals would not shorten that.
	MinQueueLength = 2048
	// minDelayGrowth is required too, because more load on a slow disk also lengthens the queue.
	minDelayGrowth = 100 * time.Millisecond
	// overloadTimeout without a delayed reply ends an overload. It outlasts the stalls of an overloaded leader.
	overloadTimeout = 2 * time.Second
)

// Detector decides on the leader whether it is offered more appends than it can commit.
//
// A delay alone shows no overload, because a pause, a failover or a slower disk causes the same.
// The queue that those leave has stopped growing one such delay later. In an overload it has not.
type Detector struct {
	queueLength atomic.Int64
	// overloadedUntil is a clock.Instant.
	overloadedUntil atomic.Int64
	// storedArrivalTime is a clock.Instant, about the latest arrival of a stored append, or 0.
	storedArrivalTime atomic.Int64
	// commitDuration is the last argument of ObserveCommitDuration.
	commitDuration atomic.Int64

	// BacklogMutex, unless nil, makes the Detector safe for concurrent use. It guards the fields below, and is taken only during a backlog.
	BacklogMutex interface {
		Lock()
		Unlock()
	}
	backlogUntil clock.Instant
	// initialDelay belongs to the backlog's first reply. initialLength is the highest queueLength
	// before initialPeriodEnd, which is that long after the reply.
	initialDelay     time.Duration
	initialLength    int64
	initialPeriodEnd clock.Instant
}

// ObserveCommitDuration records the longest time from proposal to commit among the batches that
// have just committed. It never blocks.
func (d *Detector) ObserveCommitDuration(duration time.Duration) {
	d.commitDuration.Store(int64(duration))
}

// ObserveArrival records an append from another member.
func (d *Detector) ObserveArrival() { d.queueLength.Add(1) }

// GetQueueLength returns the number of appends that have arrived and have no reply.
func (d *Detector) GetQueueLength() int64 { return d.queueLength.Load() }

// ObserveReply must follow each ObserveArrival. delay is the time between the two, and err the outcome.
func (d *Detector) ObserveReply(now clock.Instant, delay time.Duration, err error) (isOverloaded bool) {
	if queueLength := d.queueLength.Add(-1); delay >= backlogDelay && !d.wasOvertaken(now.Add(-delay)) && (!d.isOverloaded(now) || d.hasQueued(delay)) {
		d.observeBacklog(now, delay, queueLength, errors.Is(err, problem.Overloaded))
	}
	return d.isOverloaded(now)
}

// ObserveStoredAppend records the arrival time of an append that has committed and is no duplicate.
func (d *Detector) ObserveStoredAppend(arrivalTime clock.Instant) {
	if arrivalTime.Sub(clock.Instant(d.storedArrivalTime.Load())) >= time.Millisecond {
		d.storedArrivalTime.Store(int64(arrivalTime))
	}
}

// wasOvertaken reports whether an append that arrived backlogDelay later has been stored. The
// earlier one has then waited for its predecessor or the archive, and its delay shows no overload.
func (d *Detector) wasOvertaken(arrivalTime clock.Instant) bool {
	storedArrivalTime := clock.Instant(d.storedArrivalTime.Load())
	return storedArrivalTime != 0 && storedArrivalTime.Sub(arrivalTime) >= backlogDelay
}

// hasQueued reports whether delay is too long for the commit alone, and the wait for the next batch.
// Only such a delay prolongs an overload. A disk that became slow during one would otherwise prolong
// it indefinitely, and every fairWindow would mistake the disk's latency for a queue and shrink.
func (d *Detector) hasQueued(delay time.Duration) bool {
	return delay >= time.Duration(d.commitDuration.Load())*3/2
}

func (d *Detector) isOverloaded(now clock.Instant) bool {
	return now < clock.Instant(d.overloadedUntil.Load())
}

func (d *Detector) observeBacklog(now clock.Instant, delay time.Duration, queueLength int64, hasExpired bool) {
	if d.BacklogMutex != nil {
		d.BacklogMutex.Lock()
		defer d.BacklogMutex.Unlock()
	}
	if now >= d.backlogUntil {
		d.initialDelay, d.initialLength, d.initialPeriodEnd = delay, 0, now.Add(delay)
	}
	d.backlogUntil = now.Add(backlogTimeout)
	if now < d.initialPeriodEnd {
		d.initialLength = max(d.initialLength, queueLength)
	}
	hasGrown := queueLength > d.initialLength+max(d.initialLength/queueGrowthDivisor, minQueueGrowth)
	// A queue that is as long as the appends' timeout cannot grow. In a short queue, appends expire
	// for another reason, such as a lookup in an archive that is down.
	isStillExpiring := hasExpired && now >= d.initialPeriodEnd && queueLength >= minQueueGrowth
	isGrowing := hasGrown && delay >= d.initialDelay+minDelayGrowth
	if queueLength >= MinQueueLength && (isGrowing || d.isOverloaded(now)) || isStillExpiring {
		d.overloadedUntil.Store(int64(now.Add(overloadTimeout)))
	}
}
