package auth

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusalsAreCountedAndReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator, reportCount := newConfirmedAuthenticator(), 0
		authenticator.SetRefusalObserver(func(Refusal) { reportCount++ })
		revoked := Claims{ID: NewTokenID(), Name: "leaked"}
		authenticator.AddRevocations([]TokenID{revoked.ID})
		for reason, token := range map[RefusalReason]string{
			RefusalMissing: "",
			RefusalInvalid: SignToken(Claims{Name: "forged", ExpiresAt: time.Now()}, otherKey),
			RefusalExpired: SignToken(Claims{ID: NewTokenID(), Name: "depot-7", ExpiresAt: time.Now()}, trustedKey),
			RefusalRevoked: SignToken(revoked, trustedKey),
		} {
			for range 3 {
				_, _ = authenticator.Authenticate(token)
			}
			if count := authenticator.CountRefusals(reason); count != 3 {
				t.Errorf("%d refusals have the reason %s, expected 3", count, reason)
			}
		}
		warnings := authenticator.ListWarnings(time.Now())
		if reportCount != 2 || len(warnings) != 1 || !strings.Contains(warnings[0], `expired: "depot-7" at 2000-01-01T00:00:00Z;`) {
			t.Errorf("got %d reports and the warnings %q, expected 2 reports and a warning about depot-7 alone", reportCount, warnings)
		}
		if warnings := authenticator.ListWarnings(time.Now().Add(refusalReportPeriod)); len(warnings) > 0 {
			t.Errorf("the warnings %q outlast the refusals", warnings)
		}
	})
}

func TestExpiryNoticeEndsWhenTheClientUsesASuccessor(t *testing.T) {
	for validity, notice := range map[time.Duration]time.Duration{2160 * time.Hour: maxExpiryNotice, time.Hour: 15 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			authenticator := newConfirmedAuthenticator()
			requireExpiringCount := func(expected int) {
				t.Helper()
				if expiring := authenticator.ListExpiringTokens(time.Now()); len(expiring) != expected {
					t.Errorf("with a validity of %s, the expiring tokens are %v, expected %d", validity, expiring, expected)
				}
			}
			first := Claims{ID: NewTokenID(), Name: "depot-7", ExpiresAt: time.Now().Add(validity)}
			requireGrant(t, authenticator, first)
			requireGrant(t, authenticator, Claims{ID: NewTokenID(), Name: "permanent"})
			time.Sleep(validity - notice - time.Second)
			requireExpiringCount(0)
			time.Sleep(time.Second)
			requireExpiringCount(1)
			requireGrant(t, authenticator, Claims{ID: NewTokenID(), Name: "depot-7"})
			requireExpiringCount(0)
			time.Sleep(time.Second)
			requireGrant(t, authenticator, first)
			requireExpiringCount(1)
		})
	}
}
