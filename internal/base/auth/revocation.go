package auth

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// StartupTimeout is how long a new process holds requests while it fetches the revoked token IDs.
const StartupTimeout = 3 * time.Second

// mergeTimeout replaces it for the wait for a majority's lists. A client takes a member that holds its ping for 2 s for dead.
const mergeTimeout = time.Second

var (
	errUnconfirmed = problem.Errorf(problem.NoQuorum, "this member has not reached a quorum since it started, so it cannot check the token for revocation; retry later or through another member")
	errNoList      = problem.Errorf(problem.NoQuorum, "this member has reached no majority of voters with data since it started, so it cannot check the token for revocation; use another member, or run `quorlog status` and `recover` with the admin directory, which has the signing key")
)

// latch is a condition that becomes true once.
type latch struct {
	channel chan struct{}
	set     func()
}

func newLatch() latch {
	channel := make(chan struct{})
	return latch{channel: channel, set: sync.OnceFunc(func() { close(channel) })}
}

func (l latch) isSet() bool {
	select {
	case <-l.channel:
		return true
	default:
		return false
	}
}

// waitUntil reports whether l was set before timeout was.
func (l latch) waitUntil(timeout latch) bool {
	if l.isSet() {
		return true
	}
	select {
	case <-l.channel:
		return true
	case <-timeout.channel:
		return false
	}
}

// revocationState is what a member knows of revoked tokens. The set only grows, so lists from
// several voters merge in any order, and no message can undo a revocation.
//
// A gateway stores nothing, and would accept a revoked token after each restart. Events are
// therefore served only once a quorum has confirmed a list. Other requests must work without an
// elected leader, and use the merged lists of a majority of the voters. One voter may have missed a revocation.
type revocationState struct {
	// ids and listedIDs are guarded by Authenticator.mutex.
	ids, listedIDs map[TokenID]struct{}
	// hasListing is true once a confirmed list has filled listedIDs.
	hasListing atomic.Bool
	// received is set by any list, merged once the lists of a majority have been added, and confirmed by a lease.
	received, merged, confirmed latch
	mergeEnded, startupEnded    latch
	outdated                    notify.Signal
	lease                       leaseState
}

// waitForList returns an error unless the list is current enough for a request that needs required.
func (r *revocationState) waitForList(required Scope) error {
	if r.lease.current.Load() == nil {
		if isConfirmed, err := r.waitForFirstList(required); !isConfirmed {
			return err
		}
	}
	err := r.lease.waitForLease(time.Time{})
	// Reads and `quorlog recover` must work without a quorum. Grant.AuthorizeEvents and
	// Grant.RequireLease limit what they can then do.
	if err != nil && (required == ScopeAny || required != ScopeAppend && errors.Is(err, errLeaseWithoutQuorum)) {
		return nil
	}
	return err
}

// waitForFirstList returns neither isConfirmed nor an error if an unconfirmed list suffices.
func (r *revocationState) waitForFirstList(required Scope) (isConfirmed bool, err error) {
	switch {
	case !r.received.waitUntil(r.startupEnded), required == ScopeAny && !r.merged.waitUntil(r.mergeEnded):
		return false, errNoList
	case required == ScopeAny:
		return false, nil
	case r.confirmed.waitUntil(r.startupEnded):
		return true, nil
	case required == ScopeAppend || required == ScopeRead:
		return false, errUnconfirmed
	case !r.merged.isSet():
		return false, errNoList
	}
	return false, nil
}

// EndStartup releases the held requests early, so that they do not delay a shutdown.
func (a *Authenticator) EndStartup() {
	a.revocations.mergeEnded.set()
	a.revocations.startupEnded.set()
}

// AddRevocations ends the grants of ids.
func (a *Authenticator) AddRevocations(ids []TokenID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previousCount := len(a.revocations.ids)
	for _, id := range ids {
		a.revocations.ids[id] = struct{}{}
	}
	if len(a.revocations.ids) > previousCount {
		a.cancelInvalidGrantsLocked()
	}
	a.revocations.received.set()
}

// RecordMajorityList states that AddRevocations has got the lists of a majority of the voters.
func (a *Authenticator) RecordMajorityList() { a.revocations.merged.set() }

// HasMajorityList reports whether RecordMajorityList or RenewLease has been called.
func (a *Authenticator) HasMajorityList() bool { return a.revocations.merged.isSet() }

// ListRevocations returns the revoked IDs in any order.
func (a *Authenticator) ListRevocations() []TokenID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Collect(maps.Keys(a.revocations.ids))
}

// CountRevocations returns the number of revoked IDs.
func (a *Authenticator) CountRevocations() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.revocations.ids)
}

// ObservePeerCount takes another member's CountRevocations. It is only a hint to ask a voter.
func (a *Authenticator) ObservePeerCount(count int) {
	if count > a.CountRevocations() {
		a.revocations.outdated.Notify()
	}
}

// OutdatedSignal is notified when another member knows more revocations.
func (a *Authenticator) OutdatedSignal() notify.Signal { return a.revocations.outdated }

// HasRevocationList reports whether AddRevocations has been called.
func (a *Authenticator) HasRevocationList() bool { return a.revocations.received.isSet() }

// HasConfirmedRevocations reports whether RenewLease has been called.
func (a *Authenticator) HasConfirmedRevocations() bool { return a.revocations.confirmed.isSet() }
