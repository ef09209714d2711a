package member

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/uplink"
)

func TestDrainWaitsForAQuorumOnlyDuringTheGracePeriod(t *testing.T) {
	for cause, expected := range map[error]time.Duration{service.ErrRestarting: 100 * time.Millisecond, context.Canceled: 1500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			identity := new(transport.Identity)
			host, startTime := &Host{Identity: identity, Uplink: uplink.NewClient(uplink.ClientConfig{Dialer: transport.Dialer{Identity: identity}})}, time.Now()
			var appendError error
			host.Uplink.Append(event.Append{}, startTime.Add(time.Minute), func(_ event.Receipt, err error) { appendError = err })
			serving, stopServing := context.WithCancelCause(t.Context())
			stopServing(cause)
			host.failBlockedRequests(serving, t.Context())
			if elapsed := time.Since(startTime); !errors.Is(appendError, problem.NoQuorum) || elapsed != expected {
				t.Errorf("%v: the append got %v after %s, expected no_quorum after %s", cause, appendError, elapsed, expected)
			}
		})
	}
}
