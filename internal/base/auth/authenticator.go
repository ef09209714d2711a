package auth

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
)

var errInvalidSignature = problem.Errorf(problem.Unauthenticated, "the token was not signed by a current key of this cluster; create another with `quorlog token create`")

// Authenticator verifies tokens. It is safe for concurrent use.
type Authenticator struct {
	// grants maps the SHA-256 of each verified token to its *Grant, which saves a signature check
	// on each HTTP request. Only the holder of the signing key can make it grow.
	grants sync.Map
	// findInMajority is nil on a member that is not a voter.
	findInMajority atomic.Pointer[func(TokenID) (StoredToken, error)]
	refusals       refusalLog

	mutex       sync.Mutex
	keysByID    map[string]ed25519.PublicKey
	revocations revocationState
}

// NewAuthenticator returns an Authenticator that trusts keys and knows no revocation yet.
func NewAuthenticator(keys []ed25519.PublicKey) *Authenticator {
	a := &Authenticator{revocations: revocationState{
		ids: map[TokenID]struct{}{}, merged: newLatch(), mergeEnded: newLatch(), received: newLatch(), confirmed: newLatch(),
		outdated: notify.NewSignal(), startupEnded: newLatch(),
		listedIDs: map[TokenID]struct{}{}, lease: leaseState{demand: notify.NewSignal()},
	}}
	a.refusals.counts, a.refusals.tokens = map[RefusalReason]uint64{}, map[TokenID]Refusal{}
	time.AfterFunc(mergeTimeout, a.revocations.mergeEnded.set)
	time.AfterFunc(StartupTimeout, a.EndStartup)
	a.SetKeys(keys)
	return a
}

// SetKeys replaces the trusted keys, and ends the grants that depend on a removed one.
func (a *Authenticator) SetKeys(keys []ed25519.PublicKey) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.keysByID = map[string]ed25519.PublicKey{}
	for _, key := range keys {
		a.keysByID[ComputeKeyID(key)] = key
	}
	a.cancelInvalidGrantsLocked()
}

// Authenticate returns the Grant of token, or problem.Unauthenticated. A nil Authenticator
// belongs to a member without credentials, and returns the nil Grant. For a new token,
// it can block as Grant.Authorize does.
func (a *Authenticator) Authenticate(token string) (*Grant, error) {
	grant, verified, err := a.resolveToken(token)
	a.recordRefusal(err, verified)
	return grant, err
}

// CheckToken is Authenticate for a caller that passes a refused token to Authenticate afterwards. It records no refusal.
func (a *Authenticator) CheckToken(token string) (*Grant, error) {
	grant, _, err := a.resolveToken(token)
	return grant, err
}

// resolveToken also returns the claims of a token that is not cached and has a valid signature.
func (a *Authenticator) resolveToken(token string) (*Grant, *Claims, error) {
	if a == nil {
		return nil, nil, nil
	}
	digest := sha256.Sum256([]byte(token))
	if cached, exists := a.grants.Load(digest); exists {
		if grant := cached.(*Grant); grant.checkValidity() == nil && !grant.needsListingCheck() {
			return grant, nil, nil
		}
	}
	claims, err := a.verifySignature(token)
	if err != nil {
		return nil, nil, err
	}
	grant, err := a.admitClaims(digest, claims)
	return grant, &claims, err
}

func (a *Authenticator) verifySignature(token string) (Claims, error) {
	decoded, err := decodeToken(token)
	if err != nil {
		return Claims{}, err
	}
	if key := a.findKey(decoded.KeyID); key == nil || !ed25519.Verify(key, decoded.signedBytes, decoded.signature) {
		return Claims{}, errInvalidSignature
	}
	return decoded.Claims, nil
}

func (a *Authenticator) admitClaims(digest [sha256.Size]byte, claims Claims) (*Grant, error) {
	if !claims.isKeyHolder() {
		a.revocations.received.waitUntil(a.revocations.startupEnded)
	}
	grant, err := a.addGrant(digest, claims)
	if err != nil {
		return nil, err
	}
	// Authorize reports the other errors, for each request.
	if err := grant.checkListing(); errors.Is(err, problem.Unauthenticated) {
		return nil, err
	}
	return grant, nil
}

// HasKey reports whether the key with id is trusted.
func (a *Authenticator) HasKey(id string) bool { return a.findKey(id) != nil }

func (a *Authenticator) findKey(id string) ed25519.PublicKey {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.keysByID[id]
}

// addGrant checks and caches under one lock, so that a concurrent revocation finds the Grant.
func (a *Authenticator) addGrant(digest [sha256.Size]byte, claims Claims) (*Grant, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.checkClaimsLocked(claims); err != nil {
		return nil, err
	}
	if cached, exists := a.grants.Load(digest); exists {
		return cached.(*Grant), nil
	}
	grant := &Grant{claims: claims, authenticator: a, firstUseTime: time.Now()}
	grant.quota = event.TokenQuota{Quota: claims.Quota, CheckToken: grant.checkAfterQuotaWait}
	grant.recordUse(grant.firstUseTime)
	ctx, cancel := context.WithCancelCause(context.Background())
	grant.ctx, grant.cancel = ctx, func(cause error) {
		cancel(cause)
		a.grants.CompareAndDelete(digest, grant)
	}
	a.grants.Store(digest, grant)
	if !claims.ExpiresAt.IsZero() {
		time.AfterFunc(time.Until(claims.ExpiresAt), func() { grant.cancel(newExpiryError(claims)) })
	}
	return grant, nil
}

func (a *Authenticator) checkClaimsLocked(claims Claims) error {
	switch _, isRevoked := a.revocations.ids[claims.ID]; {
	case isRevoked:
		return problem.Errorf(problem.Unauthenticated, "the token %q with ID %s is revoked; create another with `quorlog token create`", claims.Name, claims.ID)
	case a.keysByID[claims.KeyID] == nil:
		return errInvalidSignature
	case claims.HasExpired(time.Now()):
		return newExpiryError(claims)
	}
	return nil
}

func newExpiryError(claims Claims) error {
	return problem.Errorf(problem.Unauthenticated, "the token %q expired at %s; create another with `quorlog token create`", claims.Name, claims.ExpiresAt.Format(time.RFC3339))
}

func (a *Authenticator) cancelInvalidGrantsLocked() {
	for _, cached := range a.grants.Range {
		grant := cached.(*Grant)
		if err := a.checkClaimsLocked(grant.claims); err != nil {
			grant.cancel(err)
		}
	}
}
