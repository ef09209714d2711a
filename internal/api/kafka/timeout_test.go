package kafkaapi

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// deadlineRecorder receives the deadline of each append, whose outcome is unknown.
type deadlineRecorder chan time.Time

func (r deadlineRecorder) Append(_ event.Append, deadline time.Time, callback service.AppendCallback) {
	r <- deadline
	callback(event.Receipt{}, problem.OutcomeUnknown)
}

func TestProduceTimeoutIncludesTheWaitForRevocations(t *testing.T) {
	key, deadlines := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make(deadlineRecorder, 1)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)})
	authenticator.AddRevocations(nil)
	config := newConfig(servicetest.NewLog())
	config.Backend.Appender, config.Backend.Authenticator = deadlines, authenticator
	conn, token := dialNewServer(t, config), auth.SignToken(auth.Claims{Scopes: []auth.Scope{auth.ScopeAppend}}, key)
	conn.roundTrip(&kmsg.SASLHandshakeRequest{Mechanism: plainMechanism})
	conn.roundTrip(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00\x00" + token)})

	conn.sendBatch(testBatch{}, "a")
	time.Sleep(time.Second)
	confirmationTime := time.Now()
	authenticator.RenewLease(auth.Lease{StartTime: time.Now(), Duration: time.Hour})
	conn.expectProduceError(kerr.RequestTimedOut)
	if timeout := (<-deadlines).Sub(confirmationTime); timeout >= service.DefaultTimeout {
		t.Fatalf("the timeout after the confirmation is %s, expected less than %s", timeout, service.DefaultTimeout)
	}
}
