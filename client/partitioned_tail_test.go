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

func (r *partitionedReader) OpenTail(ctx context.Context, from client.Offset) service.Tail {
	now := time.Now()
	if r.startTime.CompareAndSwap(nil, &now); time.Since(*r.startTime.Load()) > r.outageDuration {
		return r.Reader.OpenTail(ctx, from)
	}
	var pages []service.Page
	if r.sendsIdlePage {
		pages = append(pages, service.Page{From: from, NextOffset: from})
	}
	return servicetest.NewFailingTail(problem.Errorf(problem.Lagging, "this member has no leader"), pages...)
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

// archiveFailureReader ends each tail with a failure of the archive.
type archiveFailureReader struct{ service.Reader }

func (archiveFailureReader) OpenTail(context.Context, client.Offset) service.Tail {
	return servicetest.NewFailingTail(problem.NewArchiveFailure("the archive is down"))
}

func TestMemberWithoutALeaderDoesNotHideAnArchiveFailure(t *testing.T) {
	t.Parallel()
	log := servicetest.FillLog(t, 1, 1, 1)
	partitioned, connected := log.NewBackend(), log.NewBackend()
	partitioned.Reader = &partitionedReader{Reader: log, sendsIdlePage: true, outageDuration: time.Hour}
	connected.Reader = archiveFailureReader{log}
	cluster := newClient(t, client.Config{Timeout: 3 * time.Second},
		startServerWithOrigin(t, partitioned, nil).address, startServerWithOrigin(t, connected, &service.LeaderIdentity{}).address)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for _, err := range cluster.Tail(ctx, 0) {
		if err == nil || ctx.Err() != nil {
			t.Fatalf("the tail yielded error %v with context error %v, expected it to end after Config.Timeout", err, ctx.Err())
		}
	}
}

// failingPageReader fails each read with err until endTime.
type failingPageReader struct {
	service.Reader
	err     error
	endTime time.Time
}

func (r failingPageReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if time.Now().Before(r.endTime) {
		return service.Page{}, r.err
	}
	return r.Reader.Read(ctx, request)
}

func TestWaitForOffsetOutlastsOnlyTheLackOfALeader(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	noLeader := problem.Errorf(problem.Lagging, "this member has no leader")
	for name, test := range map[string]struct {
		readError      error
		origin         *service.LeaderIdentity
		outageDuration time.Duration
		expected       error
	}{
		"no leader":             {noLeader, nil, service.DefaultTimeout + 2*timeout, nil},
		"lagging with a leader": {noLeader, &service.LeaderIdentity{}, time.Hour, context.DeadlineExceeded},
		"archive failure":       {problem.NewArchiveFailure("the archive is down"), nil, time.Hour, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backend := servicetest.FillLog(t, 1, 1, 1).NewBackend()
			backend.Reader = failingPageReader{backend.Reader, test.readError, time.Now().Add(test.outageDuration)}
			cluster := newClient(t, client.Config{Timeout: timeout}, startServerWithOrigin(t, backend, test.origin).address)
			_, err := cluster.WaitForOffset(t.Context(), time.Unix(1, 0))
			expectError(t, err, test.expected)
		})
	}
}

func TestTailThatRequiresProgressTimesOutWhileAMemberHasNoLeader(t *testing.T) {
	t.Parallel()
	for _, sendsIdlePage := range []bool{true, false} {
		backend := servicetest.FillLog(t, 1, 1, 1).NewBackend()
		backend.Reader = &partitionedReader{Reader: backend.Reader, sendsIdlePage: sendsIdlePage, outageDuration: time.Hour}
		cluster := newClient(t, client.Config{Timeout: time.Second}, startServerWithOrigin(t, backend, nil).address)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for _, err := range cluster.TailRange(ctx, client.TailRequest{RequiresProgress: true}) {
			if err == nil || ctx.Err() != nil {
				t.Fatalf("with sendsIdlePage %t, the tail yielded error %v with context error %v, expected it to end after Config.Timeout", sendsIdlePage, err, ctx.Err())
			}
		}
	}
}

// blockedReader answers no read before endTime, whatever the read's deadline.
type blockedReader struct {
	service.Reader
	endTime time.Time
}

func (r blockedReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	time.Sleep(time.Until(r.endTime))
	return r.Reader.Read(ctx, request)
}

func TestWaitForOffsetRepeatsAReadThatTimedOutWithoutARetry(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	backend := servicetest.FillLog(t, 1, 1, 1).NewBackend()
	backend.Reader = blockedReader{backend.Reader, time.Now().Add(service.DefaultTimeout + 2*timeout)}
	cluster := newClient(t, client.Config{Timeout: timeout}, startServerWithOrigin(t, backend, &service.LeaderIdentity{}).address)
	_, err := cluster.WaitForOffset(t.Context(), time.Unix(1, 0))
	expectError(t, err, nil)
}
