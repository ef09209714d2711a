package cli

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
)

func TestMergeRenewalsNeedsEqualPermissions(t *testing.T) {
	newRecord := func(expiresAt time.Time, scope auth.Scope, topics ...string) tokenstore.Record {
		return tokenstore.Record{Claims: auth.Claims{
			ID: auth.NewTokenID(), Name: "depot", Scopes: []auth.Scope{scope}, ExpiresAt: expiresAt, Limits: auth.Limits{Topics: topics},
		}}
	}
	now := time.Now()
	first, second, permanent := newRecord(now, auth.ScopeRead), newRecord(now.Add(time.Hour), auth.ScopeRead), newRecord(time.Time{}, auth.ScopeRead)
	for _, pair := range [][2]tokenstore.Record{{first, second}, {second, permanent}} {
		for _, records := range [][]tokenstore.Record{{pair[0], pair[1]}, {pair[1], pair[0]}} {
			if merged := mergeRenewals(records); len(merged) != 1 || merged[0].ID != pair[1].ID {
				t.Errorf("mergeRenewals returned %v, expected only %v", merged, pair[1])
			}
		}
	}
	for _, other := range []tokenstore.Record{newRecord(now, auth.ScopeAdmin), newRecord(now, auth.ScopeRead, "payments")} {
		if merged := mergeRenewals([]tokenstore.Record{first, second, other}); len(merged) != 3 {
			t.Errorf("mergeRenewals returned %v, expected all 3 records", merged)
		}
	}
}
