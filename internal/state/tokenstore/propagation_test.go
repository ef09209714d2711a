package tokenstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/net/transport"
)

func TestPropagationWaitsForARenewalOnlyAfterAFailedDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer, startTime := transport.Dialer{Identity: &transport.Identity{}, Resolver: &transport.Resolver{}}, time.Now()
		WaitUntilPropagated(t.Context(), dialer, nil)
		if elapsed := time.Since(startTime); elapsed != 0 {
			t.Fatalf("without a failed dial the wait took %s, expected 0", elapsed)
		}
		WaitUntilPropagated(t.Context(), dialer, []string{"address-without-port"})
		if elapsed := time.Since(startTime); elapsed <= renewalInterval {
			t.Fatalf("after a failed dial the wait took %s, expected more than %s", elapsed, renewalInterval)
		}
	})
}
