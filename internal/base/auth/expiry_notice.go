package auth

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxExpiryNotice is the earliest notice of a token's expiry.
	maxExpiryNotice = 7 * 24 * time.Hour
	// noticeDivisor limits the notice to a part of the time for which a member knows a token. A client that
	// replaces short-lived tokens in time would otherwise cause a permanent warning.
	noticeDivisor = 4
)

// recordUse writes at most once a second, because all requests of a token share its Grant.
func (g *Grant) recordUse(now time.Time) {
	if second := now.Unix(); g.lastUseSecond.Load() != second {
		g.lastUseSecond.Store(second)
	}
}

// ListExpiringTokens returns the tokens that clients use and that expire soon, the earliest first.
// Only the token of each name that was used last counts, because the others may have been replaced.
func (a *Authenticator) ListExpiringTokens(now time.Time) (expiring []Claims) {
	latestByName := map[string]*Grant{}
	for _, cached := range a.grants.Range {
		grant := cached.(*Grant)
		latest := latestByName[grant.claims.Name]
		if latest == nil || grant.lastUseSecond.Load() > latest.lastUseSecond.Load() ||
			grant.lastUseSecond.Load() == latest.lastUseSecond.Load() && !grant.claims.ExpiresAt.IsZero() && !latest.claims.HasExpired(grant.claims.ExpiresAt) {
			latestByName[grant.claims.Name] = grant
		}
	}
	for _, grant := range latestByName {
		notice := min(maxExpiryNotice, grant.claims.ExpiresAt.Sub(grant.firstUseTime)/noticeDivisor)
		if !grant.claims.isKeyHolder() && grant.claims.HasExpired(now.Add(notice)) {
			expiring = append(expiring, grant.claims)
		}
	}
	slices.SortFunc(expiring, compareExpiries)
	return expiring
}

func compareExpiries(a, b Claims) int {
	return cmp.Or(a.ExpiresAt.Compare(b.ExpiresAt), cmp.Compare(a.Name, b.Name))
}
