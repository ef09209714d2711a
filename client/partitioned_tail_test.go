package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// partitionedReader ends each tail after one idle page.
type partitionedReader struct{ service.Reader }

func (partitionedReader) Tail(_ context.Context, from client.Offset, deliver func(service.Page) error) error {
	if err := deliver(service.Page{From: from, NextOffset: from}); err != nil {
		return err
	}
	return problem.Errorf(problem.Lagging, "this member has no leader")
}

func TestIdlePagesWithoutALeaderAreNoProgress(t *testing.T) {
	t.Parallel()
	backend := servicetest.NewLog().NewBackend()
	backend.Reader = partitionedReader{backend.Reader}
	cluster := newClient(t, client.Config{Timeout: time.Second}, startServerWithOrigin(t, backend, nil).address)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for _, err := range cluster.Tail(ctx, 0) {
		// On busy CPUs the timeout may expire during a handshake.
		if ctx.Err() != nil || !errors.Is(err, client.ErrLagging) && !errors.Is(err, client.ErrUnreachable) {
			t.Fatalf("the tail ended with %v, expected the last failure after Config.Timeout", err)
		}
	}
}
