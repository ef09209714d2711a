package tokenstore

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

var signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// mockCluster is the leader and the log of one member, which receives no gossip and can dial no voter.
type mockCluster struct {
	t             *testing.T
	authenticator *auth.Authenticator

	mutex     sync.Mutex
	entries   []service.StateEntry
	endOffset event.Offset
	callCount int
	// replyDelay passes between the leader's read of entries and the arrival of its reply.
	replyDelay      time.Duration
	isWithoutQuorum bool
}

func runWithSubscriber(t *testing.T, test func(*testing.T, *mockCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &mockCluster{t: t, authenticator: auth.NewAuthenticator([]ed25519.PublicKey{signingKey.Public().(ed25519.PublicKey)})}
		c.authenticator.RenewLease(auth.Lease{StartTime: time.Now(), Duration: auth.LeaseDuration})
		subscriber := &Subscriber{
			Dialer:     transport.Dialer{Identity: &transport.Identity{Security: transport.Security{Authenticator: c.authenticator}}},
			ListVoters: func() []service.Endpoint { return nil }, ListChanges: c.listChanges, Logger: slog.New(slog.DiscardHandler),
			IsWithoutQuorum: func() (isWithoutQuorum bool) {
				c.updateState(func() { isWithoutQuorum = c.isWithoutQuorum })
				return isWithoutQuorum
			},
			GetEndOffset: func() (endOffset event.Offset) {
				c.updateState(func() { endOffset = c.endOffset })
				return endOffset
			},
		}
		go subscriber.Run(t.Context())
		time.Sleep(renewalInterval)
		test(t, c)
	})
}

func (c *mockCluster) updateState(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
}

func (c *mockCluster) listChanges(ctx context.Context, query logstate.ChangeQuery) ([]service.StateEntry, event.Index, error) {
	c.mutex.Lock()
	c.callCount++
	entries, replyDelay, isWithoutQuorum := c.entries, c.replyDelay, c.isWithoutQuorum
	c.mutex.Unlock()
	if !isWithoutQuorum {
		select {
		case <-time.After(replyDelay):
			// Batch 1 has no record.
			return entries[max(query.AfterIndex, 1)-1:], event.Index(len(entries) + 1), nil
		case <-ctx.Done():
		}
	}
	return nil, 0, problem.NoQuorum
}

func (c *mockCluster) putRecord(record Record) {
	c.updateState(func() { c.entries = append(c.entries, service.StateEntry{Value: record.encode()}) })
}

func (c *mockCluster) createGrant() (*auth.Grant, auth.Claims) {
	c.t.Helper()
	claims := auth.Claims{ID: auth.NewTokenID(), Name: "operator", Scopes: []auth.Scope{auth.ScopeAdmin}}
	c.putRecord(Record{Claims: claims})
	grant, err := c.authenticator.Authenticate(auth.SignToken(claims, signingKey))
	if err != nil {
		c.t.Fatalf("a token that was just created has error %v", err)
	}
	return grant, claims
}

func requireError(t *testing.T, description string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("%s has error %v, expected %v", description, err, expected)
	}
}

func TestRevocationEndsAnIdleGrantWithoutGossip(t *testing.T) {
	runWithSubscriber(t, func(t *testing.T, c *mockCluster) {
		grant, claims := c.createGrant()
		c.putRecord(Record{Claims: claims, IsRevoked: true})
		time.Sleep(auth.RevocationDelay)
		requireError(t, "the grant's context", context.Cause(grant.Context()), problem.Unauthenticated)
	})
}

func TestDelayedRenewalNeverAdmitsARevokedToken(t *testing.T) {
	for _, replyDelay := range []time.Duration{renewalTimeout - time.Millisecond, time.Hour} {
		for phase := time.Duration(0); phase < 2*renewalInterval; phase += renewalInterval / 10 {
			runWithSubscriber(t, func(t *testing.T, c *mockCluster) {
				grant, claims := c.createGrant()
				c.updateState(func() { c.replyDelay = replyDelay })
				time.Sleep(phase)
				c.putRecord(Record{Claims: claims, IsRevoked: true})
				time.Sleep(auth.RevocationDelay)
				for _, scope := range []auth.Scope{auth.ScopeAppend, auth.ScopeRead, auth.ScopeAdmin} {
					if grant.Authorize(scope) == nil {
						t.Fatalf("scope %s is permitted with replyDelay %s and phase %s", scope, replyDelay, phase)
					}
				}
			})
		}
	}
}

func TestMemberWithoutQuorumServesOnlyItsStatusAndOlderEvents(t *testing.T) {
	runWithSubscriber(t, func(t *testing.T, c *mockCluster) {
		grant, claims := c.createGrant()
		// Events up to offset 10 arrive after the last renewal.
		c.updateState(func() { c.isWithoutQuorum, c.endOffset = true, 10 })
		c.putRecord(Record{Claims: claims, IsRevoked: true})
		time.Sleep(auth.RevocationDelay)
		c.updateState(func() { c.endOffset = 11 })
		time.Sleep(time.Minute)

		startTime := time.Now()
		requireError(t, "the status", grant.Authorize(auth.ScopeAny), nil)
		requireError(t, "an attestation", grant.Authorize(auth.ScopeAdmin), nil)
		requireError(t, "reading older events", grant.AuthorizeEvents(10), nil)
		requireError(t, "reading a newer event", grant.AuthorizeEvents(11), problem.NoQuorum)
		requireError(t, "an append", grant.Authorize(auth.ScopeAppend), problem.NoQuorum)
		requireError(t, "a write of the state", grant.RequireLease(), problem.NoQuorum)
		if elapsed := time.Since(startTime); elapsed != 0 {
			t.Errorf("the requests waited for %s, expected 0s", elapsed)
		}
		c.updateState(func() { c.isWithoutQuorum = false })
		requireError(t, "the first request with a quorum", grant.Authorize(auth.ScopeAny), problem.Unauthenticated)
	})
}

func TestRequestsShareOneWaitForARenewal(t *testing.T) {
	runWithSubscriber(t, func(t *testing.T, c *mockCluster) {
		grant, _ := c.createGrant()
		c.updateState(func() { c.replyDelay = time.Hour })
		time.Sleep(auth.LeaseDuration)
		startTime := time.Now()
		for range 100 {
			requireError(t, "an append", grant.Authorize(auth.ScopeAppend), problem.NoQuorum)
		}
		requireError(t, "the status", grant.Authorize(auth.ScopeAny), nil)
		if elapsed := time.Since(startTime); elapsed >= service.DefaultTimeout {
			t.Errorf("the requests waited for %s, expected less than %s", elapsed, service.DefaultTimeout)
		}
	})
}

func TestFailoverHoldsNoRequestAndRequestsCauseNoRenewal(t *testing.T) {
	runWithSubscriber(t, func(t *testing.T, c *mockCluster) {
		grant, _ := c.createGrant()
		c.updateState(func() { c.replyDelay, c.callCount = 1300*time.Millisecond, 0 })
		for range 6000 {
			time.Sleep(10 * time.Millisecond)
			startTime := time.Now()
			if err := grant.Authorize(auth.ScopeAppend); err != nil || time.Since(startTime) != 0 {
				t.Fatalf("an append has error %v after %s, expected no error and no wait", err, time.Since(startTime))
			}
		}
		c.updateState(func() {
			if c.callCount > 35 {
				t.Errorf("callCount is %d after a minute, expected at most 35", c.callCount)
			}
		})
	})
}

func TestOnlyTokensThatAreSignedOfflineNeedNoListing(t *testing.T) {
	runWithSubscriber(t, func(t *testing.T, c *mockCluster) {
		for _, test := range []struct {
			name     string
			scope    auth.Scope
			expected error
		}{
			{"contractor", auth.ScopeAdmin, problem.Unauthenticated},
			{auth.InitialTokenName, auth.ScopeRead, problem.Unauthenticated},
			{auth.InitialTokenName, auth.ScopeAdmin, nil},
			{"token-key.pem", auth.ScopeKeyHolder, nil},
		} {
			_, err := c.authenticator.Authenticate(auth.SignToken(auth.Claims{ID: auth.NewTokenID(), Name: test.name, Scopes: []auth.Scope{test.scope}}, signingKey))
			requireError(t, "the unlisted token "+test.name, err, test.expected)
		}
	})
}
