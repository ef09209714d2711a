package auth

import (
	"cmp"
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/problem"
)

// Grant holds the permissions of a verified token. A nil Grant belongs to a member without
// credentials, and permits everything. It is safe for concurrent use.
type Grant struct {
	claims Claims
	// revocations is nil in MemberGrant, which has no token.
	revocations *revocationState
	ctx         context.Context
	cancel      context.CancelCauseFunc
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

// Authorize returns a *problem.Error unless the token is still valid and has the required scope.
// It can block only during the first StartupTimeout of the process.
func (g *Grant) Authorize(required Scope) error {
	if g == nil || required == ScopePublic || g == MemberGrant && required == ScopeAny {
		return nil
	}
	if required != ScopeAny && !slices.Contains(g.claims.Scopes, required) && !slices.Contains(g.claims.Scopes, ScopeAdmin) {
		return problem.Errorf(problem.Forbidden, "this request needs the scope %s, and the token %q has %v; create another with `quorlog token create`",
			cmp.Or(required, ScopeAdmin), g.claims.Name, g.claims.Scopes)
	}
	if !g.claims.isKeyHolder() {
		if err := g.revocations.waitForList(required); err != nil {
			return err
		}
	}
	if g.ctx.Err() != nil {
		return context.Cause(g.ctx)
	}
	return nil
}
