package nativeapi

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/readfilter"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestLimitedTokenGetsNoRequestIDOfAnotherTopic(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)})
	authenticator.RenewLease(auth.Lease{StartTime: time.Now(), Duration: time.Hour})
	newAppend := func(topic string) event.Append {
		created, err := event.NewAppend(topic+"-1", "", event.Event{Topic: topic, Data: []byte("data")})
		if err != nil {
			t.Fatal(err)
		}
		return created
	}
	log := servicetest.NewLog()
	log.CommitBatch(newAppend("orders"), newAppend("scans"))
	for _, test := range []struct {
		topic, expected string
		permittedTopics []string
	}{{"orders", "scans-1", nil}, {"orders", "", []string{"orders"}}, {"scans", "scans-1", []string{"scans"}}} {
		grant, err := authenticator.Authenticate(auth.SignToken(auth.Claims{Name: "reader", Scopes: []auth.Scope{auth.ScopeRead}, Limits: auth.Limits{Topics: test.permittedTopics}}, key))
		if err != nil {
			t.Fatal(err)
		}
		page, err := readfilter.Read(t.Context(), log, service.ReadRequest{Limit: 10, Filter: event.Filter{Topic: test.topic}})
		if err != nil {
			t.Fatal(err)
		}
		if removeForbiddenLogPositionAppend(page.Selection, grant); page.Selection.LogPositionAppend.RequestID != test.expected {
			t.Errorf("a read of %s with the topics %v got %+v, expected the request ID %q", test.topic, test.permittedTopics, page.Selection.LogPositionAppend, test.expected)
		}
	}
}
