package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// failingOffsetReader fails the reads of failingOffset with the error of getError, unless that is nil.
type failingOffsetReader struct {
	service.Reader
	getError func() error
}

const failingOffset = 1

func (r failingOffsetReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if request.From == failingOffset {
		if err := r.getError(); err != nil {
			return service.Page{}, err
		}
	}
	return r.Reader.Read(ctx, request)
}

func getArchiveFailure() error { return problem.NewArchiveFailure("the bucket is down") }

func newRecoveringArchive(isReadable *atomic.Bool) (getError func() error) {
	return func() error {
		if isReadable.Load() {
			return nil
		}
		return getArchiveFailure()
	}
}

// startMovedClient returns a client that has read the appends "first" and "second" with request,
// and whose only remaining server has storedIDs and a failingOffsetReader.
func startMovedClient(t *testing.T, request client.ReadRequest, getError func() error, storedIDs ...string) *client.Client {
	t.Helper()
	firstLog, secondLog := servicetest.NewLog(), servicetest.NewLog()
	appendDirectly(t, firstLog, "first")
	appendDirectly(t, firstLog, "second")
	for _, requestID := range append(storedIDs, "later", "recent") {
		appendDirectly(t, secondLog, requestID)
	}
	backend := secondLog.NewBackend()
	backend.Reader = failingOffsetReader{backend.Reader, getError}
	second := startServerWithOrigin(t, backend, firstOrigin)
	backend = firstLog.NewBackend()
	status := backend.GetStatus()
	status.Origin = firstOrigin
	backend.Inspector = servicetest.Member{Status: status}
	first := startServerWithVersions(t, event.ClusterID{1}, wire.SupportedVersions, advertiseServer(backend, second))
	cluster := newClient(t, client.Config{}, first.address)
	_, err := cluster.Read(t.Context(), request)
	expectError(t, err, nil)
	first.stop()
	return cluster
}

func TestUnreadableLogPositionIsCheckedByItsRequestID(t *testing.T) {
	for storedID, expected := range map[string]error{"second": nil, "other": client.ErrHistoryMismatch} {
		t.Run(storedID, func(t *testing.T) {
			t.Parallel()
			cluster := startMovedClient(t, client.ReadRequest{}, getArchiveFailure, "first", storedID)
			_, err := cluster.Read(t.Context(), client.ReadRequest{From: 2})
			expectError(t, err, expected)
			_, err = cluster.Append(t.Context(), "new", scan)
			if expected == nil {
				expectError(t, err, nil)
			} else {
				expectError(t, err, client.ErrRefused, expected)
			}
		})
	}
}

func TestUnreadableLogPositionOfAFilteredPageIsCheckedByItsRequestID(t *testing.T) {
	for storedID, expected := range map[string]error{"second": nil, "other": client.ErrHistoryMismatch} {
		t.Run(storedID, func(t *testing.T) {
			t.Parallel()
			cluster := startMovedClient(t, client.ReadRequest{Filter: client.Filter{Topic: "orders"}}, getArchiveFailure, "first", storedID)
			_, err := cluster.Append(t.Context(), "new", scan)
			expectError(t, err, expected)
		})
	}
}

func TestTimeoutIsNoArchiveFailure(t *testing.T) {
	t.Parallel()
	var readCount atomic.Int32
	cluster := startMovedClient(t, client.ReadRequest{}, func() error {
		if readCount.Add(1) > 1 {
			return nil
		}
		return problem.Errorf(problem.Lagging, "this member has not caught up")
	}, "other", "second")
	_, err := cluster.Append(t.Context(), "new", scan)
	expectError(t, err, client.ErrRefused, client.ErrHistoryMismatch)
}

func TestUnreadableLogPositionIsComparedOnceItIsReadable(t *testing.T) {
	t.Parallel()
	var isReadable atomic.Bool
	cluster := startMovedClient(t, client.ReadRequest{}, newRecoveringArchive(&isReadable), "other", "second")
	_, err := cluster.Read(t.Context(), client.ReadRequest{From: 3})
	expectError(t, err, nil)
	isReadable.Store(true)
	for deadline := time.Now().Add(30 * time.Second); !errors.Is(err, client.ErrHistoryMismatch); time.Sleep(20 * time.Millisecond) {
		if _, err = cluster.Read(t.Context(), client.ReadRequest{From: 3}); time.Now().After(deadline) {
			t.Fatalf("the read returned %v, expected ErrHistoryMismatch", err)
		}
	}
}

func TestTailEndsOnceUnreadableLogPositionIsRefuted(t *testing.T) {
	t.Parallel()
	var isReadable atomic.Bool
	cluster := startMovedClient(t, client.ReadRequest{}, newRecoveringArchive(&isReadable), "other", "second")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var err error
	for _, err = range cluster.Tail(ctx, 3) {
		isReadable.Store(true)
	}
	if !isReadable.Load() {
		t.Fatal("the tail yielded nothing")
	}
	expectError(t, err, client.ErrHistoryMismatch)
}
