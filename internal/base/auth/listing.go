package auth

import (
	"context"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// InitialTokenName is the name of the admin token that is signed without a cluster.
const InitialTokenName = "admin"

// needsListing is false for the tokens that are signed offline. The cluster lists every other token
// before it is handed out. One that it does not list is from a lost part of the log, or from an earlier
// cluster with the same credentials, and its revocation may be lost too.
func (c Claims) needsListing() bool {
	isInitial := c.Name == InitialTokenName && c.ExpiresAt.IsZero() && slices.Equal(c.Scopes, []Scope{ScopeAdmin})
	return !isInitial && !c.isKeyHolder()
}

// AddListedTokens records that the cluster lists ids.
func (a *Authenticator) AddListedTokens(ids []TokenID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, id := range ids {
		a.revocations.listedIDs[id] = struct{}{}
	}
	a.revocations.hasListing.Store(true)
}

func (g *Grant) needsListingCheck() bool {
	state := &g.authenticator.revocations
	return !g.isListed.Load() && state.hasListing.Load() && state.lease.current.Load() != nil
}

// checkListing ends the grant if a lease that starts after this call does not list its token.
func (g *Grant) checkListing() error {
	state := &g.authenticator.revocations
	if !g.needsListingCheck() || g.findListing() {
		return nil
	}
	if err := state.lease.waitForLease(time.Now()); err != nil {
		return problem.Errorf(problem.NoQuorum, "the token %q is not in this member's list, and no quorum confirms that it was created since; retry later, or use an older token", g.claims.Name)
	}
	if !g.findListing() {
		g.cancel(problem.Errorf(problem.Unauthenticated,
			"the cluster does not list the token %q with ID %s, as after a restore to a time before its creation; create another with `quorlog token create`", g.claims.Name, g.claims.ID))
	}
	return context.Cause(g.ctx)
}

func (g *Grant) findListing() bool {
	g.authenticator.mutex.Lock()
	defer g.authenticator.mutex.Unlock()
	_, isListed := g.authenticator.revocations.listedIDs[g.claims.ID]
	g.isListed.Store(isListed || !g.claims.needsListing())
	return g.isListed.Load()
}
