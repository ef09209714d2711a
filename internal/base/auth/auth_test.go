package auth

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

var trustedKey, otherKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, 32))

func newUnconfirmedAuthenticator() *Authenticator {
	return NewAuthenticator([]ed25519.PublicKey{trustedKey.Public().(ed25519.PublicKey)})
}

func newConfirmedAuthenticator() *Authenticator {
	authenticator := newUnconfirmedAuthenticator()
	authenticator.RenewLease(Lease{StartTime: time.Now(), Duration: time.Hour})
	return authenticator
}

func requireGrant(t *testing.T, authenticator *Authenticator, claims Claims) *Grant {
	t.Helper()
	grant, err := authenticator.Authenticate(SignToken(claims, trustedKey))
	if err != nil {
		t.Fatal(err)
	}
	return grant
}

func TestGrantPermitsOnlyItsScopes(t *testing.T) {
	all := []Scope{ScopeAppend, ScopeRead, ScopeAdmin, ScopeAny, ScopePublic, ""}
	for held, permitted := range map[Scope][]Scope{ScopeAppend: {ScopeAppend, ScopeAny, ScopePublic}, ScopeRead: {ScopeRead, ScopeAny, ScopePublic}, ScopeAdmin: all} {
		grant := requireGrant(t, newConfirmedAuthenticator(), Claims{Scopes: []Scope{held}})
		for _, required := range all {
			var expected error = problem.Forbidden
			if slices.Contains(permitted, required) {
				expected = nil
			}
			if err := grant.Authorize(required); !errors.Is(err, expected) {
				t.Errorf("scope %q for a request that needs %q: %v, expected %v", held, required, err, expected)
			}
		}
	}
}

func TestInvalidTokensAreRejectedAndNotQuoted(t *testing.T) {
	claims := Claims{Name: "depot", Scopes: []Scope{ScopeRead}}
	valid := SignToken(claims, trustedKey)
	tokens := []string{"", "secret", valid[:len(valid)-1], valid + "A", valid[:20] + "\n" + valid[20:], SignToken(claims, otherKey)}
	for index := range valid {
		altered := []byte(valid)
		altered[index] ^= 1
		tokens = append(tokens, string(altered))
	}
	authenticator := newConfirmedAuthenticator()
	for _, token := range tokens {
		if _, err := authenticator.Authenticate(token); !errors.Is(err, problem.Unauthenticated) || token != "" && strings.Contains(err.Error(), token) {
			t.Errorf("token %q: %v", token, err)
		}
	}
}

func TestGrantEndsWithItsToken(t *testing.T) {
	for name, invalidate := range map[string]func(*Authenticator){
		"revoked": func(a *Authenticator) {
			a.AddRevocations([]TokenID{{1}})
			a.RenewLease(Lease{StartTime: time.Now(), Duration: time.Hour})
		},
		"current key": func(a *Authenticator) { a.SetKeys([]ed25519.PublicKey{otherKey.Public().(ed25519.PublicKey)}) },
		"expired":     func(*Authenticator) { time.Sleep(time.Hour) },
	} {
		synctest.Test(t, func(t *testing.T) {
			authenticator, claims := newConfirmedAuthenticator(), Claims{ID: TokenID{1}, Scopes: []Scope{ScopeAdmin}, ExpiresAt: time.Now().Add(time.Hour)}
			grant := requireGrant(t, authenticator, claims)
			invalidate(authenticator)
			<-grant.Context().Done()
			_, repeatError := authenticator.Authenticate(SignToken(claims, trustedKey))
			for _, err := range []error{grant.Authorize(ScopeAny), repeatError} {
				if !errors.Is(err, problem.Unauthenticated) || !strings.Contains(err.Error(), name) {
					t.Errorf("error is %v, expected %q in it", err, name)
				}
			}
		})
	}
}

func TestEventsNeedConfirmedRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator := newUnconfirmedAuthenticator()
		grant := requireGrant(t, authenticator, Claims{Scopes: []Scope{ScopeAdmin}})
		for _, scope := range []Scope{ScopeAppend, ScopeRead, ScopeAny, ScopeAdmin} {
			if err := grant.Authorize(scope); !errors.Is(err, problem.NoQuorum) {
				t.Errorf("scope %s before any voter's list: %v, expected no_quorum", scope, err)
			}
		}
		authenticator.AddRevocations(nil)
		if err := grant.Authorize(ScopeAdmin); !errors.Is(err, problem.NoQuorum) {
			t.Errorf("scope admin with only one voter's list: %v, expected no_quorum", err)
		}
		authenticator.RecordMajorityList()
		for scope, expected := range map[Scope]error{ScopeAppend: problem.NoQuorum, ScopeRead: problem.NoQuorum, ScopeAny: nil, ScopeAdmin: nil} {
			if err := grant.Authorize(scope); !errors.Is(err, expected) {
				t.Errorf("scope %s: %v, expected %v", scope, err, expected)
			}
		}
	})
}

func TestHeldRequestSeesTheFirstConfirmedList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator := newUnconfirmedAuthenticator()
		authenticator.AddRevocations(nil)
		grant := requireGrant(t, authenticator, Claims{ID: TokenID{1}, Scopes: []Scope{ScopeAppend}})
		time.AfterFunc(time.Second, func() { authenticator.AddRevocations([]TokenID{{1}}) })
		if err := grant.Authorize(ScopeAppend); !errors.Is(err, problem.Unauthenticated) {
			t.Errorf("error is %v, expected unauthenticated", err)
		}
	})
}

func FuzzAuthenticate(f *testing.F) {
	valid := SignToken(Claims{Name: "depot", Scopes: []Scope{ScopeRead}}, trustedKey)
	f.Add(valid)
	authenticator := newConfirmedAuthenticator()
	f.Fuzz(func(t *testing.T, token string) {
		if _, err := authenticator.Authenticate(token); (err == nil) != (token == valid) {
			t.Errorf("token %q: %v", token, err)
		}
	})
}

func TestOnlyTheKeyHolderSeesTheStatusWithoutAList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator := newUnconfirmedAuthenticator()
		for _, held := range [][]Scope{{ScopeKeyHolder}, {ScopeKeyHolder, ScopeAdmin}, {ScopeAdmin}, {ScopeMonitor}} {
			grant := requireGrant(t, authenticator, Claims{Scopes: held})
			for _, required := range []Scope{ScopeAny, ScopeAppend, ScopeRead, ScopeAdmin} {
				isPermitted := required == ScopeAny && slices.Equal(held, []Scope{ScopeKeyHolder})
				if err := grant.Authorize(required); (err == nil) != isPermitted {
					t.Errorf("the scopes %q for a request that needs %q got %v", held, required, err)
				}
			}
		}
	})
	if _, err := ParseScopes([]string{string(ScopeKeyHolder)}); err == nil {
		t.Errorf("a new token may have the scope %q", ScopeKeyHolder)
	}
}

func TestWriteNeedsTheListingThatAuthorizeCouldNotCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator := newUnconfirmedAuthenticator()
		authenticator.AddRevocations(nil)
		authenticator.RecordMajorityList()
		grant := requireGrant(t, authenticator, Claims{ID: TokenID{1}, Name: "ops", Scopes: []Scope{ScopeAdmin}})
		if err := grant.Authorize(ScopeAdmin); err != nil {
			t.Fatal(err)
		}
		authenticator.AddListedTokens(nil)
		authenticator.RenewLease(Lease{StartTime: time.Now(), Duration: time.Hour})
		if err := grant.RequireLease(); !errors.Is(err, problem.Unauthenticated) {
			t.Errorf("error is %v, expected unauthenticated", err)
		}
	})
}

func TestGrantEndsWhenTheClockStepsPastItsExpiry(t *testing.T) {
	for _, scope := range []Scope{ScopeAdmin, ScopeKeyHolder} {
		grant := requireGrant(t, newConfirmedAuthenticator(), Claims{Scopes: []Scope{scope}, ExpiresAt: time.Now().Add(time.Hour)})
		// A step changes the relation of ExpiresAt to the wall clock, and leaves the timer alone.
		grant.claims.ExpiresAt = grant.claims.ExpiresAt.Add(-2 * time.Hour)
		if err := grant.Authorize(ScopeAny); !errors.Is(err, problem.Unauthenticated) || grant.Context().Err() == nil {
			t.Errorf("scope %s has error %v, expected unauthenticated and a cancelled context", scope, err)
		}
	}
}

func TestAttestationWithoutALeaseNeedsAMajorityOrTheKey(t *testing.T) {
	for _, test := range []struct {
		name                  string
		scope                 Scope
		stored                StoredToken
		lookupError, expected error
	}{
		{"ops", ScopeAdmin, StoredToken{IsListed: true}, nil, nil},
		{"ops", ScopeAdmin, StoredToken{IsListed: true}, problem.NoQuorum, problem.NoQuorum},
		{"ops", ScopeAdmin, StoredToken{IsListed: true, IsRevoked: true}, nil, problem.Forbidden},
		{"ops", ScopeAdmin, StoredToken{}, nil, problem.Forbidden},
		{"ops", ScopeMonitor, StoredToken{IsListed: true}, nil, problem.Forbidden},
		{InitialTokenName, ScopeAdmin, StoredToken{}, nil, nil},
		{InitialTokenName, ScopeAdmin, StoredToken{}, problem.NoQuorum, problem.NoQuorum},
		{"key", ScopeKeyHolder, StoredToken{}, problem.NoQuorum, nil},
	} {
		authenticator := newUnconfirmedAuthenticator()
		authenticator.AddRevocations(nil)
		authenticator.EndStartup()
		authenticator.SetMajorityLookup(func(TokenID) (StoredToken, error) { return test.stored, test.lookupError })
		if err := requireGrant(t, authenticator, Claims{Name: test.name, Scopes: []Scope{test.scope}}).AuthorizeAttestation(); !errors.Is(err, test.expected) {
			t.Errorf("%+v has error %v", test, err)
		}
	}
}
