package cli

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
)

func newTokenRecord(creationIndex event.Index, isRevoked bool, expiresAt time.Time) tokenstore.Record {
	claims := auth.Claims{ID: auth.NewTokenID(), Name: "depot", Scopes: []auth.Scope{auth.ScopeRead}, ExpiresAt: expiresAt}
	return tokenstore.Record{Claims: claims, IsRevoked: isRevoked, CreationIndex: creationIndex}
}

func TestSelectNewestOrdersByCreation(t *testing.T) {
	soon, later, never := time.Now().Add(time.Hour), time.Now().Add(2*time.Hour), time.Time{}
	// The first record is the expected one.
	for name, records := range map[string][]tokenstore.Record{
		"successor with an earlier expiry": {newTokenRecord(9, false, soon), newTokenRecord(5, false, never)},
		"revoked successor":                {newTokenRecord(9, true, soon), newTokenRecord(5, false, never), newTokenRecord(7, false, later)},
		"revoked predecessor":              {newTokenRecord(9, false, soon), newTokenRecord(5, true, later)},
		"unknown order with a revocation":  {newTokenRecord(0, true, later), newTokenRecord(0, false, soon)},
		"unknown order":                    {newTokenRecord(0, false, soon), newTokenRecord(0, false, later), newTokenRecord(0, false, never)},
	} {
		expected := records[0]
		for range 2 {
			if selected, isUnambiguous := selectNewest(records); selected.ID != expected.ID || !isUnambiguous {
				t.Errorf("%s: selectNewest returned %+v and %t, expected %+v", name, selected, isUnambiguous, expected)
			}
			slices.Reverse(records)
		}
	}
}

func TestSelectNewestNeedsEqualPermissions(t *testing.T) {
	newest, admin, limited := newTokenRecord(9, false, time.Time{}), newTokenRecord(5, false, time.Time{}), newTokenRecord(5, false, time.Time{})
	admin.Scopes, limited.Topics = []auth.Scope{auth.ScopeAdmin}, []string{"payments"}
	throttled := newTokenRecord(5, false, time.Time{})
	throttled.MaxRate = 10
	for _, other := range []tokenstore.Record{admin, limited, throttled} {
		for _, other.IsRevoked = range []bool{false, true} {
			if _, isUnambiguous := selectNewest([]tokenstore.Record{newest, other}); isUnambiguous != other.IsRevoked {
				t.Errorf("beside %+v, isUnambiguous is %t, expected %t", other, isUnambiguous, other.IsRevoked)
			}
		}
	}
}
