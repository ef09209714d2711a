package kafkaapi

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestMemberWithoutRevocationListNamesNoBroker(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)})
	authenticator.EndStartup()
	grant, err := authenticator.Authenticate(auth.SignToken(auth.Claims{Scopes: []auth.Scope{auth.ScopeRead}}, key))
	if err != nil {
		t.Fatal(err)
	}
	c := &connection{login: login{authenticator: authenticator, grant: grant}}
	for _, apiKey := range []kmsg.Key{kmsg.Metadata, kmsg.FindCoordinator} {
		if _, err := c.dispatchRequest(t.Context(), &request{key: apiKey}); !errors.Is(err, problem.NoQuorum) {
			t.Errorf("%s has error %v, expected no_quorum", apiKey.Name(), err)
		}
	}
}
