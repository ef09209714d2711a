package tokenstore

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/auth"
)

func TestOneClockCannotMakeARevocationObsolete(t *testing.T) {
	expiry := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	record := Record{Claims: auth.Claims{ExpiresAt: expiry}, IsRevoked: true}
	early, late := expiry.Add(expiredRetention-time.Second), expiry.Add(expiredRetention)
	for _, test := range []struct {
		wallTime, logTime time.Time
		isExpected        bool
	}{{late, early, false}, {early, late, false}, {late, late, true}} {
		if actual := record.hasExceededRetention(test.wallTime, test.logTime); actual != test.isExpected {
			t.Errorf("at wall time %s and log time %s the result is %t, expected %t", test.wallTime, test.logTime, actual, test.isExpected)
		}
	}
}
