// Package logclock selects the timestamps of new batches from the wall clocks of all voters.
//
// Timestamps never decrease, so one that is too high can never be corrected, while one that is
// too low affects only its own batch. Wherever the readings are ambiguous, the lower one is selected.
package logclock

import (
	"math"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

const (
	// ReadingInterval is how often each voter sends its wall clock to the others.
	ReadingInterval = 250 * time.Millisecond
	// Tolerance is the largest difference from the majority's time at which a clock counts as correct.
	Tolerance = 2 * time.Second
	// RetryDelay separates the calls of SelectTimestamp while it has no result.
	RetryDelay = 5 * time.Millisecond
	// maxStep bounds the time that is counted between two calls. Without it, a jump of this voter's
	// monotonic clock would advance the readings of all voters.
	maxStep = 4 * ReadingInterval
	// maxReadingAge is the age from which a reading no longer shows that its voter runs.
	maxReadingAge = 2 * maxStep
	// maxLogLead is how far the log's time may be ahead of a clock that is correct.
	maxLogLead = time.Minute
	// maxStackVoters is the voter count up to which selection does not allocate.
	maxStackVoters = 5
)

// Clock is one voter's estimate of all voters' wall clocks. Any method must be called at least
// once in each ReadingInterval. It is not safe for concurrent use.
type Clock struct {
	self int
	// readings is indexed by voter. A reading is retained while its voter is unreachable, unless it is wrong.
	readings []reading
	// elapsed is the monotonic time up to lastCall, with each step limited to maxStep.
	elapsed  time.Duration
	lastCall clock.Instant
	// staleUntil is the value of elapsed before which readings may predate a pause of this voter,
	// including those that arrive after it from a socket's buffer.
	staleUntil time.Duration
}

// reading is a voter's wall clock. It was read before it arrived, so estimates are lower bounds.
type reading struct {
	wallTime event.Timestamp
	// arrivalTime is a value of Clock.elapsed.
	arrivalTime time.Duration
	exists      bool
	// isInferred marks a reading from inferMissingReadings.
	isInferred bool
}

// New returns the Clock of voter self, which is below voterCount.
func New(self, voterCount int, now clock.Instant) *Clock {
	return &Clock{self: self, readings: make([]reading, voterCount), lastCall: now}
}

// ObserveReading replaces the reading of voter.
func (c *Clock) ObserveReading(now clock.Instant, voter int, wallTime event.Timestamp) {
	c.advanceElapsed(now)
	c.readings[voter] = reading{wallTime: wallTime, arrivalTime: c.elapsed, exists: true}
}

// observeOwnClock is ObserveReading for this voter, whose log ends with logTime.
func (c *Clock) observeOwnClock(now clock.Instant, wallTime, logTime event.Timestamp) {
	c.ObserveReading(now, c.self, wallTime)
	c.discardStaleReadings(wallTime)
	c.inferMissingReadings(logTime)
}

// discardStaleReadings forgets, for maxStep after a pause, the readings that are behind this voter's wallTime.
// They may predate the pause, and would then outvote the correct clocks.
func (c *Clock) discardStaleReadings(wallTime event.Timestamp) {
	if c.elapsed >= c.staleUntil {
		return
	}
	for voter, current := range c.readings {
		if current.exists && subtract(wallTime, c.estimateWallTime(current)) > Tolerance {
			c.readings[voter] = reading{}
		}
	}
}

// inferMissingReadings gives each voter without a reading the time on which a majority agrees, as if it had
// stopped with a correct clock. That later tells one clock that falls behind from two that get ahead.
func (c *Clock) inferMissingReadings(logTime event.Timestamp) {
	if !slices.Contains(c.readings, reading{}) {
		return
	}
	majorityTime, agreeingCount := c.estimateMajorityTime(logTime), 0
	for _, current := range c.readings {
		if current.exists && !current.isInferred && subtract(c.estimateWallTime(current), majorityTime).Abs() <= Tolerance {
			agreeingCount++
		}
	}
	if agreeingCount < c.getMajority() || subtract(logTime, majorityTime) > Tolerance {
		return
	}
	for voter, current := range c.readings {
		if !current.exists {
			c.readings[voter] = reading{wallTime: majorityTime, arrivalTime: c.elapsed, exists: true, isInferred: true}
		}
	}
}

func (c *Clock) advanceElapsed(now clock.Instant) {
	step := now.Sub(c.lastCall)
	c.elapsed += min(max(step, 0), maxStep)
	if step > maxStep {
		c.staleUntil = c.elapsed + maxStep
	}
	c.lastCall = max(c.lastCall, now)
	if step > maxStep+Tolerance {
		clear(c.readings) // Each lags by the part of step that is not counted, even if this voter's clock is too wrong to show that.
	}
	c.discardWrongReadings()
}

// discardWrongReadings forgets the old readings that disagree with the majority, as long as a majority
// of readings remains. Nothing corrects them, so voters that stop one by one with wrong clocks would become a majority.
func (c *Clock) discardWrongReadings() {
	readingCount := c.countReadings()
	for voter, current := range c.readings {
		if readingCount > c.getMajority() && current.exists && c.elapsed-current.arrivalTime > maxReadingAge &&
			subtract(c.estimateWallTime(current), c.estimateMajorityTime(math.MinInt64)).Abs() > Tolerance {
			c.readings[voter], readingCount = reading{}, readingCount-1
		}
	}
}

func (c *Clock) countReadings() (count int) {
	for _, current := range c.readings {
		if current.exists {
			count++
		}
	}
	return count
}

// SelectTimestamp returns the timestamp of a batch that follows one with logTime. It is wallTime,
// this voter's own clock, unless that is beyond Tolerance or below logTime.
//
// After a pause it returns 0 until a majority has readings again, because only other voters can tell a pause
// from a jump of both own clocks. The caller must then build no batch, and call again after RetryDelay.
func (c *Clock) SelectTimestamp(now clock.Instant, wallTime, logTime event.Timestamp) event.Timestamp {
	c.observeOwnClock(now, wallTime, logTime)
	if c.staleUntil > 0 && c.countReadings() < c.getMajority() {
		return 0
	}
	if majorityTime := c.estimateMajorityTime(logTime); subtract(wallTime, majorityTime).Abs() > Tolerance {
		wallTime = majorityTime
	}
	return max(wallTime, logTime)
}

// estimateMajorityTime returns the highest time that a majority of the clocks has reached, which
// is the median if all have a reading. With fewer readings than a majority, it returns the lowest.
func (c *Clock) estimateMajorityTime(logTime event.Timestamp) event.Timestamp {
	estimates := c.appendEstimates(make([]event.Timestamp, 0, maxStackVoters), logTime)
	return estimates[max(len(estimates)-c.getMajority(), 0)]
}

// EstimateLatestTime returns the lowest time that a majority of the clocks had not passed at the last call of SelectTimestamp, so
// no minority of slow clocks lowers it. It exceeds the selected timestamp if some voters have no reading and the others disagree.
func (c *Clock) EstimateLatestTime(logTime event.Timestamp) event.Timestamp {
	estimates := c.appendEstimates(make([]event.Timestamp, 0, maxStackVoters), logTime)
	return estimates[min(c.getMajority(), len(estimates))-1]
}

// appendEstimates appends the voters' times in ascending order to the empty estimates. At least one voter must have a reading.
func (c *Clock) appendEstimates(estimates []event.Timestamp, logTime event.Timestamp) []event.Timestamp {
	behindLogCount := 0
	for _, current := range c.readings {
		if current.exists {
			estimate := c.estimateWallTime(current)
			if estimates = append(estimates, estimate); subtract(logTime, estimate) > maxLogLead {
				behindLogCount++
			}
		}
	}
	slices.Sort(estimates)
	// A majority has already reached logTime, so a clock far behind it is wrong. It would otherwise
	// stop the log's time whenever only a bare majority has readings. If most are behind, the log is wrong.
	if 2*behindLogCount <= len(estimates) {
		estimates = estimates[behindLogCount:]
	}
	return estimates
}

// CountVoters returns the voterCount of New.
func (c *Clock) CountVoters() int { return len(c.readings) }

func (c *Clock) getMajority() int { return len(c.readings)/2 + 1 }

func (c *Clock) estimateWallTime(current reading) event.Timestamp {
	return current.wallTime + event.Timestamp(c.elapsed-current.arrivalTime)
}

// subtract saturates instead of overflowing.
func subtract(a, b event.Timestamp) time.Duration { return a.Time().Sub(b.Time()) }
