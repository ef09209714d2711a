package auth

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

func newDepotClaims() Claims {
	return Claims{Name: "depot-7", Limits: Limits{Topics: []string{"returns", "scans"}, RequestIDPrefix: "depot-7/", CursorPrefix: "depot-7"}}
}

func TestLimitsAreSigned(t *testing.T) {
	token := SignToken(newDepotClaims(), trustedKey)
	if decoded, err := ReadClaims(token); err != nil || !reflect.DeepEqual(decoded.Limits, newDepotClaims().Limits) {
		t.Errorf("the token decodes as %+v with the error %v", decoded, err)
	}
	encoded, _ := tokenEncoding.DecodeString(strings.TrimPrefix(token, tokenPrefix))
	changed := tokenPrefix + tokenEncoding.EncodeToString(bytes.Replace(encoded, []byte("scans"), []byte("bills"), 1))
	if _, err := newConfirmedAuthenticator().Authenticate(changed); !errors.Is(err, errInvalidSignature) {
		t.Errorf("a token with a changed topic got %v, expected %v", err, problem.Unauthenticated)
	}
}

// Clients of v0.3.0 refuse a token with a newer version.
func TestQuotaIsSignedInTheFirstVersion(t *testing.T) {
	for _, quota := range []event.Quota{{MaxRate: 1}, {MaxBytesRate: event.MaxQuota}, {MaxRate: 200, MaxBytesRate: 5000}} {
		claims := Claims{Scopes: []Scope{ScopeAppend}, Quota: quota}
		decoded, err := ReadClaims(SignToken(claims, trustedKey))
		if err != nil || decoded.Quota != quota || !reflect.DeepEqual(decoded.Scopes, claims.Scopes) || claims.GetVersion() != unlimitedClaimsVersion {
			t.Errorf("%+v has version %d, and decodes as %+v with the error %v", claims, claims.GetVersion(), decoded, err)
		}
	}
}

func prepareAppendCheck(t testing.TB) (check func()) {
	grant := &Grant{claims: newDepotClaims()}
	request, err := event.NewAppend("depot-7/a", "", event.Event{Topic: "scans", Data: make([]byte, 500)})
	return func() {
		if refusal := grant.AuthorizeAppend(&request); err != nil || refusal != nil || request.Writer != "depot-7" {
			t.Fatalf("the writer is %q, with the errors %v and %v", request.Writer, err, refusal)
		}
	}
}

func TestNoClientStatesTheEpochOfAKafkaProducer(t *testing.T) {
	var grant *Grant
	for after, expected := range map[string]error{"7/1/5ca1-3/": problem.InvalidRequest, "7/1/5ca1-3/9": nil} {
		if err := grant.AuthorizeAppend(&event.Append{RequestID: "a", After: event.KafkaBatchIDPrefix + after}); !errors.Is(err, expected) {
			t.Errorf("after %q gives %v, expected %v", after, err, expected)
		}
	}
}

func TestAuthorizeAppendAllocatesNothing(t *testing.T) {
	if count := testing.AllocsPerRun(100, prepareAppendCheck(t)); count > 0 {
		t.Errorf("got %v allocations", count)
	}
}

func BenchmarkAuthorizeAppend(b *testing.B) {
	for check := prepareAppendCheck(b); b.Loop(); {
		check()
	}
}
