package client_test

import (
	"context"
	"sync/atomic"
	"testing"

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

func TestComparisonThatNeedsAnUnreadableArchiveIsSkipped(t *testing.T) {
	t.Parallel()
	for _, request := range []client.ReadRequest{{}, {Filter: client.Filter{Topic: "orders"}}} {
		cluster := startMovedClient(t, request, getArchiveFailure, "first", "second")
		_, err := cluster.Read(t.Context(), client.ReadRequest{From: 2})
		expectError(t, err, nil)
		_, err = cluster.Append(t.Context(), "new", scan)
		expectError(t, err, nil)
	}
}

func TestFollowerReadAfterAnAppendNeedsNoLeader(t *testing.T) {
	t.Parallel()
	finder := &electingFinder{Log: servicetest.NewLog(), refusal: problem.Errorf(problem.NoQuorum, "no leader")}
	page, err := connectAndStopServer(t, finder.Log, finder, nil).Read(t.Context(), client.ReadRequest{Consistency: client.ConsistencyFollower})
	if err != nil || len(page.Records) != 1 {
		t.Errorf("Read returned %+v and error %v, expected one record", page.Records, err)
	}
}

func appendDirectly(t *testing.T, log *servicetest.Log, requestID string) {
	_, err := newClient(t, client.Config{}, startServer(t, log.NewBackend()).address).Append(t.Context(), requestID, scan)
	expectError(t, err, nil)
}
