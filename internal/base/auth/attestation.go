package auth

import (
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// StoredToken is what the voters' logs hold about one token, committed or not.
type StoredToken struct {
	IsListed, IsRevoked bool
}

// SetMajorityLookup supplies a voter's function that searches the logs of a majority of the voters
// for a token. It needs no leader, and returns an error if too few answer.
func (a *Authenticator) SetMajorityLookup(findToken func(TokenID) (StoredToken, error)) {
	a.findInMajority.Store(&findToken)
}

// AuthorizeAttestation is Authorize for an attestation, which changes a voter that has no quorum.
// Its own list may lack a revocation, but every majority of the logs has each committed record.
// ScopeKeyHolder needs neither, so an operator can recover a cluster from fewer voters too.
func (g *Grant) AuthorizeAttestation() error {
	if g != nil && g.claims.isKeyHolder() {
		return g.checkValidity()
	}
	if err := g.Authorize(ScopeAdmin); g == nil || err != nil && !errors.Is(err, problem.NoQuorum) {
		return err
	}
	lease, findToken := g.authenticator.revocations.lease.current.Load(), g.authenticator.findInMajority.Load()
	if findToken == nil || lease != nil && lease.isValidAt(time.Now()) {
		return g.RequireLease()
	}
	// Forbidden leaves the grant and its connections alone, because the records may never commit.
	switch stored, err := (*findToken)(g.claims.ID); {
	case stored.IsRevoked:
		return problem.Errorf(problem.Forbidden, "a voter's log has a revocation of the token %q with ID %s; use another admin token", g.claims.Name, g.claims.ID)
	case err != nil:
		return err
	case !stored.IsListed && g.claims.needsListing():
		return problem.Errorf(problem.Forbidden, "the voters' logs do not list the token %q with ID %s; use another admin token", g.claims.Name, g.claims.ID)
	}
	return g.checkValidity()
}
