package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// partitionedReader ends each tail with problem.Lagging until outageDuration after the first.
type partitionedReader struct {
	service.Reader
	sendsIdlePage  bool
	outageDuration time.Duration
	startTime      atomic.Pointer[time.Time]
}

func (r *partitionedReader) Tail(ctx context.Context, from client.Offset, deliver func(service.Page) error) error {
	now := time.Now()
	if r.startTime.CompareAndSwap(nil, &now); time.Since(*r.startTime.Load()) > r.outageDuration {
		return r.Reader.Tail(ctx, from, deliver)
	}
	if r.sendsIdlePage {
		if err := deliver(service.Page{From: from, NextOffset: from}); err != nil {
			return err
		}
	}
	return problem.Errorf(problem.Lagging, "this member has no leader")
}

func TestTailOutlastsItsTimeoutWhileAMemberHasNoLeader(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	for name, sendsIdlePage := range map[string]bool{"running member": true, "restarted member": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backend := servicetest.FillLog(t, 1, 1, 1).NewBackend()
			backend.Reader = &partitionedReader{Reader: backend.Reader, sendsIdlePage: sendsIdlePage, outageDuration: timeout + time.Second}
			cluster := newClient(t, client.Config{Timeout: timeout}, startServerWithOrigin(t, backend, nil).address)
			for _, err := range cluster.Tail(t.Context(), 0) {
				expectError(t, err, nil)
				break
			}
		})
	}
}
