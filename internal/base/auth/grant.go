package auth

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// Grant holds the permissions of a verified token. A nil Grant belongs to a member without
// credentials, and permits everything. It is safe for concurrent use.
type Grant struct {
	claims Claims
	quota  event.TokenQuota
	// authenticator is nil in MemberGrant, which has no token.
	authenticator *Authenticator
	// isListed is true once the token is known to be in the cluster's list, or to need no entry.
	isListed atomic.Bool
	// firstUseTime and lastUseSecond, in Unix time, select the notice of the token's expiry.
	firstUseTime  time.Time
	lastUseSecond atomic.Int64
	ctx           context.Context
	cancel        context.CancelCauseFunc
}

// MemberGrant is what a member's certificate permits in the client APIs: only ScopeAny.
var MemberGrant = &Grant{claims: Claims{Name: "member certificate"}, ctx: context.Background()}

// Context ends when the token expires, is revoked or loses its key. Its cause is the error to report.
func (g *Grant) Context() context.Context {
	if g == nil {
		return context.Background()
	}
	return g.ctx
}

// MayBlock reports whether Authorize may wait if it is called now.
func (g *Grant) MayBlock() bool {
	if g == nil || g == MemberGrant || g.claims.isKeyHolder() {
		return false
	}
	lease := g.authenticator.revocations.lease.current.Load()
	return lease == nil || !lease.isValidAt(time.Now()) || g.needsListingCheck()
}

// Authorize returns a *problem.Error unless the token is still valid and has the required scope.
// It blocks for up to 3 s while the member has no valid Lease, or checks a token that is new to it.
func (g *Grant) Authorize(required Scope) error {
	if g == nil || required == ScopePublic || g == MemberGrant && required == ScopeAny {
		return nil
	}
	if !g.HasScope(required) {
		return problem.Errorf(problem.Forbidden, "this request needs the scope %s, and the token %q has %v; create another with `quorlog token create`",
			cmp.Or(required, ScopeAdmin), g.claims.Name, g.claims.Scopes)
	}
	if g.claims.isKeyHolder() {
		return g.checkValidity()
	}
	return g.checkList(required)
}

// checkList returns an error unless a list that is current enough for required admits the token.
func (g *Grant) checkList(required Scope) error {
	err := g.authenticator.revocations.waitForList(required)
	if err == nil {
		err = g.checkListing()
	}
	// A revocation is applied before the lease that confirms it, so this check comes last.
	return cmp.Or(g.checkValidity(), err)
}

// checkValidity returns the cause of the grant's end. It reads the wall clock, because the expiry
// timer follows neither a clock step nor a suspension of the machine.
func (g *Grant) checkValidity() error {
	now := time.Now()
	if g.recordUse(now); g.claims.HasExpired(now) {
		g.cancel(newExpiryError(g.claims))
	}
	return context.Cause(g.ctx)
}

// HasScope is the part of Authorize that depends only on the token. It never blocks.
func (g *Grant) HasScope(scope Scope) bool {
	return scope == ScopeAny || g.IsAdmin() || slices.Contains(g.claims.Scopes, scope)
}

// AuthorizeEvents is Authorize for events before endOffset that the caller has already read.
// Without a valid Lease it permits only those that committed while there was one.
func (g *Grant) AuthorizeEvents(endOffset event.Offset) error {
	if g == nil {
		return nil
	}
	if err := g.Authorize(ScopeRead); err != nil {
		return err
	}
	if endOffset <= g.authenticator.revocations.lease.current.Load().endOffset {
		return nil
	}
	return g.RequireLease()
}

// RequireLease precedes a write that Authorize permitted. Without a quorum that may have used an
// outdated list or only revocations, and the quorum may have returned since.
func (g *Grant) RequireLease() error {
	if g == nil || g == MemberGrant {
		return nil
	}
	return g.checkList(ScopeAppend)
}

type grantKey struct{}

// WithGrant returns a context for work that outlasts its first authorization.
func WithGrant(ctx context.Context, grant *Grant) context.Context {
	if grant == nil {
		return ctx
	}
	return context.WithValue(ctx, grantKey{}, grant)
}

// WithoutGrant returns a context for work whose result the client does not receive.
func WithoutGrant(ctx context.Context) context.Context {
	return context.WithValue(ctx, grantKey{}, nil)
}

// GetGrant returns the argument of WithGrant, or the nil Grant.
func GetGrant(ctx context.Context) *Grant {
	grant, _ := ctx.Value(grantKey{}).(*Grant)
	return grant
}
