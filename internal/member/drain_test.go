package member

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
	"github.com/quorlog/quorlog/internal/uplink"
)

func TestDrainWaitsForAQuorumOnlyDuringTheGracePeriod(t *testing.T) {
	for cause, expected := range map[error]time.Duration{service.ErrRestarting: 100 * time.Millisecond, context.Canceled: 1500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			host, startTime := &Host{Identity: &transport.Identity{}, Uplink: uplink.NewClient(uplink.ClientConfig{})}, time.Now()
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

func TestRestartInterruptsAReadThatWaitsForACatchUp(t *testing.T) {
	config, reader := makeVoterConfig(), blockedReader{started: make(chan struct{}), causes: make(chan error, 1)}
	config.Voters = config.Voters[1:2]
	host := openHost(t, config)
	serving, stopServing := context.WithCancelCause(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stopServing(nil)
	group.Go(func() {
		if err := host.Serve(serving, Role{Reader: reader, GetStatus: host.GetBaseStatus}); err != nil {
			t.Error(err)
		}
	})
	go func() {
		<-reader.started
		stopServing(service.ErrRestarting)
	}()
	if response, err := http.Get(host.HTTPURL + "/v1/events"); err == nil {
		response.Body.Close()
	}
	if cause := <-reader.causes; !errors.Is(cause, context.Canceled) {
		t.Errorf("the read ended with %v, expected a cancellation before its deadline", cause)
	}
}

// blockedReader serves one read, which lasts until its context ends.
type blockedReader struct {
	service.Reader
	started chan struct{}
	causes  chan error
}

func (r blockedReader) Read(ctx context.Context, _ service.ReadRequest) (service.Page, error) {
	close(r.started)
	<-ctx.Done()
	r.causes <- ctx.Err()
	return service.Page{}, ctx.Err()
}
