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

func TestValidateRenewalChecksOtherTokensOfTheName(t *testing.T) {
	now := time.Now()
	expired, soon, later, never := now.Add(-time.Hour), now.Add(time.Hour), now.Add(2*time.Hour), time.Time{}
	for name, test := range map[string]struct {
		selectedExpiry, otherExpiry time.Time
		isOtherRevoked, isRefused   bool
		validity                    time.Duration
	}{
		"revoked successor of an expired token":           {expired, soon, true, true, time.Hour},
		"revoked permanent successor of an expired token": {expired, never, true, true, time.Hour},
		"revoked successor of a valid token":              {soon, later, true, true, time.Hour},
		"revoked successor without an extension":          {soon, later, true, false, 0},
		"revoked predecessor":                             {later, soon, true, false, time.Hour},
		"revoked predecessor of a permanent token":        {never, soon, true, false, time.Hour},
		"revoked permanent predecessor":                   {soon, never, true, false, time.Hour},
		"revoked token with an equal expiry":              {soon, soon, true, false, time.Hour},
		"different expiries":                              {never, soon, false, true, 0},
		"different expiries with a validity":              {later, expired, false, false, time.Hour},
		"equal expiries":                                  {never, never, false, false, 0},
	} {
		selected := tokenstore.Record{Claims: auth.Claims{ExpiresAt: test.selectedExpiry}}
		other := tokenstore.Record{Claims: auth.Claims{ExpiresAt: test.otherExpiry}, IsRevoked: test.isOtherRevoked}
		if err := validateRenewal(selected, []tokenstore.Record{selected, other}, test.validity, now); (err != nil) != test.isRefused {
			t.Errorf("%s: validateRenewal returned %v, expected isRefused = %t", name, err, test.isRefused)
		}
	}
}

func TestValidateKeyChangeChecksTokensOfTheSigningKey(t *testing.T) {
	now := time.Now()
	newRecord := func(keyID string, validity time.Duration, isRevoked bool) tokenstore.Record {
		return tokenstore.Record{Claims: auth.Claims{KeyID: keyID, ExpiresAt: now.Add(validity)}, IsRevoked: isRevoked}
	}
	former, current, revoked := newRecord("former", time.Hour, false), newRecord("current", time.Hour, false), newRecord("current", time.Hour, true)
	expired := newRecord("current", -time.Hour, false)
	for name, test := range map[string]struct {
		// The first record is the selected one.
		matches   []tokenstore.Record
		isRefused bool
	}{
		"first renewal or renewal by ID":     {[]tokenstore.Record{former}, false},
		"revoked token of the former key":    {[]tokenstore.Record{former, newRecord("former", time.Hour, true)}, false},
		"revoked token of the signing key":   {[]tokenstore.Record{former, revoked}, true},
		"valid replacement":                  {[]tokenstore.Record{former, revoked, current}, false},
		"expired predecessor":                {[]tokenstore.Record{former, revoked, expired}, true},
		"expired replacement":                {[]tokenstore.Record{former, newRecord("current", -2*time.Hour, true), expired}, false},
		"selected token has the signing key": {[]tokenstore.Record{expired, revoked}, false},
	} {
		if err := validateKeyChange(test.matches[0], test.matches, "current", now); (err != nil) != test.isRefused {
			t.Errorf("%s: validateKeyChange returned %v, expected isRefused = %t", name, err, test.isRefused)
		}
	}
}
