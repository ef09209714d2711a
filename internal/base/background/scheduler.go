// Package background paces a member's background work by commit latency. One speed scales the rates
// of all classes of work: it halves while commits are slower than their baseline, and recovers while
// they are not. journal/decisions/background-scheduler.md has the measurements.
package background

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// ErrPastDeadline means that a step would start after the deadline of its context.
var ErrPastDeadline = errors.New("earlier background work lasts beyond the deadline")

// Commit is the measurement of one committed batch.
type Commit struct {
	Latency   time.Duration
	HasEvents bool
	// IsFetchTrafficNegligible is true if fetches between members cannot have delayed the batch.
	IsFetchTrafficNegligible bool
}

// Step is a unit of background work that takes about a millisecond or less.
type Step struct {
	Class     Class
	ByteCount int
	// RequiredRate, in bytes a second, applies if the class's rate is lower. Work that appends or the
	// disk's space wait for sets it to what keeps up with the log.
	RequiredRate float64
}

// Scheduler paces the background work of one member. It is safe for concurrent use, and the zero
// value is ready to use.
type Scheduler struct {
	mutex      sync.Mutex
	controller controller
	accounts   [classCount]account
}

// account is a token bucket whose rate may change while steps wait. A step starts once paidBytes
// reaches the chargedBytes that preceded it, so the steps of a class start in arrival order.
type account struct {
	chargedBytes, paidBytes float64
	updateTime              clock.Instant
}

// ObserveCommit adjusts the speed.
func (s *Scheduler) ObserveCommit(now clock.Instant, commit Commit) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.controller.observeCommit(now, commit)
}

// ObserveLeaderCommit records the time from this voter's own proposal to its commit. It ignores a latency of 0.
func (s *Scheduler) ObserveLeaderCommit(now clock.Instant, latency time.Duration) {
	if latency == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.controller.observeLeaderCommit(now, latency)
}

// IsCommitSlow reports whether transfers between members should yield. They have windows instead of
// rates, because the queues of the network limit them too.
func (s *Scheduler) IsCommitSlow(tolerance Tolerance) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.controller.monitor.IsCommitSlow(clock.Now(), tolerance)
}

// IsIdle reports whether no event has committed recently.
func (s *Scheduler) IsIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.controller.isIdle(clock.Now())
}

// GetRelativeSpeed returns the speed as a multiple of the normal one.
func (s *Scheduler) GetRelativeSpeed() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.controller.getSpeed(clock.Now()) / normalSpeed
}

// WaitForBudget returns when step may start. If it fails, with ErrPastDeadline or the error of ctx,
// step is not charged.
func (s *Scheduler) WaitForBudget(ctx context.Context, step Step) (err error) {
	deadline, hasDeadline := ctx.Deadline()
	turn := s.ReserveStep(step)
	for delay := turn.GetDelay(); delay > 0 && err == nil; delay = turn.GetDelay() {
		if hasDeadline && time.Until(deadline) < delay {
			err = ErrPastDeadline
		} else if !notify.Sleep(ctx, min(delay, recheckInterval)) {
			err = ctx.Err()
		}
	}
	if err != nil {
		s.CorrectCharge(step, 0)
	}
	return err
}

// CorrectCharge replaces the estimate in step.ByteCount, which has been charged, with actualBytes.
func (s *Scheduler) CorrectCharge(step Step, actualBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.accounts[step.Class].paidBytes += float64(step.ByteCount - actualBytes)
}

// Reservation is a step's position in the queue of its class.
type Reservation struct {
	scheduler      *Scheduler
	step           Step
	precedingBytes float64
}

// ReserveStep charges step, for a caller that has other duties while it waits.
func (s *Scheduler) ReserveStep(step Step) Reservation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, _ := s.updateAccountLocked(clock.Now(), step)
	turn := Reservation{scheduler: s, step: step, precedingBytes: current.chargedBytes}
	current.chargedBytes += float64(step.ByteCount)
	return turn
}

// GetDelay returns the time until the step may start at the present rate, or 0 if it may start now.
func (t Reservation) GetDelay() time.Duration {
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := clock.Now()
	current, rate := s.updateAccountLocked(now, t.step)
	delay := time.Duration(max(t.precedingBytes-current.paidBytes, 0) / rate * float64(time.Second))
	if rates := rateRanges[t.step.Class]; delay > 0 && rates.isForClients && !rates.isFixed {
		s.controller.observeClientWait(now, min(delay, recheckInterval))
	}
	return delay
}

func (s *Scheduler) updateAccountLocked(now clock.Instant, step Step) (current *account, rate float64) {
	current, rate = &s.accounts[step.Class], max(step.Class.computeRate(s.controller.getSpeed(now)), step.RequiredRate)
	limitBytes := current.chargedBytes + rate*burstDuration.Seconds()
	current.paidBytes, current.updateTime = min(current.paidBytes+rate*now.Sub(current.updateTime).Seconds(), limitBytes), now
	if current.chargedBytes == 0 || rateRanges[step.Class].isUnlimitedWhenIdle && s.controller.isIdle(now) {
		current.paidBytes = limitBytes
	}
	return current, rate
}
