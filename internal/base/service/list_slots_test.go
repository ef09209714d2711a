package service

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/budget"
)

func TestWaitingLargeListsShareACallThatStartsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, buildDuration = 300, 300 * time.Millisecond
		type list struct {
			key      string
			readTime time.Time
		}
		backend := Backend{Resources: budget.NewResources(budget.Limits{ClientBytes: 16 << 20})}
		var requests sync.WaitGroup
		for index := range requestCount {
			time.Sleep(7 * time.Millisecond)
			requests.Go(func() {
				key, startTime, isAbandoned := fmt.Sprint(index%2), time.Now(), index%3 == 0
				ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{false: DefaultTimeout, true: time.Millisecond}[isAbandoned])
				defer cancel()
				result, err := backend.RunList(ctx, key, func(ctx context.Context) (any, error) {
					if GetListLimit(ctx) > 0 {
						return nil, ErrLargeList
					}
					built := list{key, time.Now()}
					time.Sleep(buildDuration)
					return built, ctx.Err()
				})
				if built, _ := result.(list); !isAbandoned && (err != nil || built.key != key || built.readTime.Before(startTime)) {
					t.Errorf("the request for key %s at %s got %v and error %v", key, startTime, built, err)
				}
			})
		}
		requests.Wait()
		time.Sleep(DefaultTimeout)
		if heldCount := backend.Resources.ListMemory.CountLists(budget.MediumList) + backend.Resources.SmallListMemory.CountLists(budget.SmallList); heldCount != 0 {
			t.Errorf("%d slots are held, expected 0", heldCount)
		}
	})
}

func TestTokensWithDifferentCursorPrefixesShareNoList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		authenticator := auth.NewAuthenticator([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)})
		backend := Backend{Resources: budget.NewResources(budget.Limits{ClientBytes: 16 << 20})}
		backend.Resources.ListMemory.Acquire(t.Context(), budget.LargeList)
		var requests sync.WaitGroup
		for _, prefix := range []string{"", "billing", "depot"} {
			claims := auth.Claims{Scopes: []auth.Scope{auth.ScopeRead}}
			claims.CursorPrefix = prefix
			grant, err := authenticator.Authenticate(auth.SignToken(claims, key))
			if err != nil {
				t.Fatal(err)
			}
			requests.Go(func() {
				result, err := backend.RunList(auth.WithGrant(t.Context(), grant), "key", func(ctx context.Context) (any, error) {
					if GetListLimit(ctx) > 0 {
						return nil, ErrLargeList
					}
					return auth.GetGrant(ctx).GetCursorPrefix(), nil
				})
				if err != nil || result != prefix {
					t.Errorf("the token with prefix %q got the list of %q and error %v", prefix, result, err)
				}
			})
		}
		synctest.Wait()
		backend.Resources.ListMemory.Release(budget.LargeList)
		requests.Wait()
	})
}
