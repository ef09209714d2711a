package auth

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
)

const (
	// LeaseDuration is how long a member uses its list of tokens after it asked a quorum to confirm it.
	LeaseDuration = 5 * time.Second
	// MaxConfirmationAge is how long the leader may answer renewals from one heartbeat round.
	MaxConfirmationAge = 100 * time.Millisecond
	// RevocationDelay is the time from the commit of a revocation until every lease that predates it
	// has expired. It allows for clocks whose rates differ by 5 %.
	RevocationDelay = (LeaseDuration + MaxConfirmationAge) * 105 / 100

	// renewalWaitTimeout is how long requests wait for the renewal of an expired lease.
	renewalWaitTimeout = 3 * time.Second
	quorumPollInterval = 20 * time.Millisecond
)

var (
	errLeaseWithoutQuorum = problem.Errorf(problem.NoQuorum, "this member reaches no majority of the voters, so it cannot check the token for revocation, and serves only its status and the events that it already had; retry later or through another member")
	errRenewalTimeout     = problem.Errorf(problem.NoQuorum, "the leader did not confirm this member's list of tokens within %s; retry later or through another member", renewalWaitTimeout)
)

// Lease states that the member's list has every change that committed before StartTime.
type Lease struct {
	StartTime time.Time
	// Duration is LeaseDuration, except in tests.
	Duration time.Duration
	// endOffset is an end of the committed log that the member read while the lease was valid.
	// Every token that the list admits was entitled to the events before it.
	endOffset event.Offset
}

// isValidAt compares the wall clock too, because the monotonic clock stops while a machine is suspended.
func (l *Lease) isValidAt(now time.Time) bool {
	return now.Sub(l.StartTime) < l.Duration && now.UnixNano()-l.StartTime.UnixNano() < int64(l.Duration)
}

// leaseState lets requests wait for a renewal. A timer could not end a lease: after a pause of the
// process, requests would run before it.
type leaseState struct {
	// current is nil until the first confirmation.
	current atomic.Pointer[Lease]
	renewed notify.Broadcast
	demand  notify.Signal

	mutex           sync.Mutex
	isWithoutQuorum func() bool
	// waitStartTime is when the first request began to wait for the pending renewal. Later ones
	// share its timeout, so that pipelined requests do not wait one after another.
	waitStartTime time.Time
}

// waitForLease returns errLeaseWithoutQuorum or errRenewalTimeout unless a lease that started
// at or after minStartTime is valid. current must not be nil.
func (s *leaseState) waitForLease(minStartTime time.Time) error {
	isSatisfied := func() bool {
		lease := s.current.Load()
		return lease.isValidAt(time.Now()) && !lease.StartTime.Before(minStartTime)
	}
	for !isSatisfied() {
		renewed := s.renewed.Subscribe()
		if isSatisfied() {
			break
		}
		if err := s.checkWait(); err != nil {
			return err
		}
		s.demand.Notify()
		select {
		case <-renewed:
		case <-time.After(quorumPollInterval):
		}
	}
	return nil
}

func (s *leaseState) checkWait() error {
	s.mutex.Lock()
	// A wait that began before a long pause says nothing about the leader's availability now.
	if time.Since(s.waitStartTime) >= LeaseDuration {
		s.waitStartTime = time.Now()
	}
	isWithoutQuorum, waitDuration := s.isWithoutQuorum, time.Since(s.waitStartTime)
	s.mutex.Unlock()
	switch {
	case isWithoutQuorum != nil && isWithoutQuorum():
		return errLeaseWithoutQuorum
	case waitDuration >= renewalWaitTimeout:
		return errRenewalTimeout
	}
	return nil
}

// RenewLease must follow the AddRevocations and AddListedTokens that lease confirms. It ignores a
// lease that started before the current one.
func (a *Authenticator) RenewLease(lease Lease) {
	s := &a.revocations.lease
	s.mutex.Lock()
	if current := s.current.Load(); current == nil || !lease.StartTime.Before(current.StartTime) {
		if current != nil {
			lease.endOffset = current.endOffset
		}
		s.current.Store(&lease)
		s.waitStartTime = time.Time{}
	}
	s.mutex.Unlock()
	a.revocations.received.set()
	a.revocations.merged.set()
	a.revocations.confirmed.set()
	s.renewed.Notify()
}

// RecordEndOffset extends what may be read without a quorum, if the lease is still valid. The caller reads endOffset first.
func (a *Authenticator) RecordEndOffset(endOffset event.Offset) {
	s := &a.revocations.lease
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.current.Load(); current != nil && endOffset > current.endOffset && current.isValidAt(time.Now()) {
		s.current.Store(&Lease{StartTime: current.StartTime, Duration: current.Duration, endOffset: endOffset})
	}
}

// SetQuorumCheck supplies the test of whether the member refuses everything that needs the leader.
func (a *Authenticator) SetQuorumCheck(isWithoutQuorum func() bool) {
	s := &a.revocations.lease
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isWithoutQuorum = isWithoutQuorum
}

// RenewalSignal is notified while a request waits for RenewLease.
func (a *Authenticator) RenewalSignal() notify.Signal { return a.revocations.lease.demand }
