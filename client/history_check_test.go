package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

var firstOrigin = &service.LeaderIdentity{Leader: service.Endpoint{Name: "voter-1", Address: "127.0.0.1:7400"}}

// electingFinder refuses lookups with refusal until hasLeader is set.
type electingFinder struct {
	*servicetest.Log
	refusal   error
	hasLeader atomic.Bool
}

func (f *electingFinder) FindRequest(ctx context.Context, requestID string) (event.Receipt, error) {
	if !f.hasLeader.Load() {
		return event.Receipt{}, f.refusal
	}
	return f.Log.FindRequest(ctx, requestID)
}

func startServerWithOrigin(t *testing.T, backend service.Backend, origin *service.LeaderIdentity, members ...service.Member) testServer {
	status := backend.GetStatus()
	status.Origin = origin
	backend.Inspector = servicetest.Member{Status: status, Members: members}
	return startServer(t, backend)
}

// connectAndStopServer returns a FailFast client that has appended "first" to log through a server
// that has since stopped. Its only other server has finder and origin.
func connectAndStopServer(t *testing.T, log *servicetest.Log, finder *electingFinder, origin *service.LeaderIdentity) *client.Client {
	backend := finder.NewBackend()
	backend.RequestFinder = finder
	second := startServerWithOrigin(t, backend, origin)
	first := startServerWithOrigin(t, log.NewBackend(), firstOrigin, service.Member{Role: service.RoleGateway, State: service.Alive, Address: second.address})
	cluster := newClient(t, client.Config{FailFast: true}, first.address)
	_, err := cluster.Append(t.Context(), "first", scan)
	expectError(t, err, nil)
	first.stop()
	return cluster
}

func TestCopyGetsNoAppendOrLookup(t *testing.T) {
	for name, origin := range map[string]*service.LeaderIdentity{"without a leader": nil, "with the same leader endpoint": firstOrigin} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			finder := &electingFinder{Log: servicetest.FillLog(t, 3, 1, 1), refusal: problem.Errorf(problem.NoQuorum, "no leader")}
			expected := finder.ListRequestIDs()
			cluster := connectAndStopServer(t, servicetest.NewLog(), finder, origin)
			_, err := cluster.GetClusterID(t.Context()) // Leaves an idle session that the lookup must verify.
			expectError(t, err, nil)
			_, err = cluster.Append(t.Context(), "a", scan)
			expectError(t, err, client.ErrRefused, client.ErrNoQuorum)

			finder.hasLeader.Store(true)
			_, err = cluster.FindRequest(t.Context(), expected[0])
			expectError(t, err, client.ErrHistoryMismatch)
			_, err = cluster.SaveCursor(t.Context(), "billing", 0)
			expectError(t, err, client.ErrRefused, client.ErrHistoryMismatch)
			_, err = cluster.Read(t.Context(), client.ReadRequest{Consistency: client.ConsistencyLeader})
			expectError(t, err, client.ErrHistoryMismatch)
			_, err = cluster.Append(t.Context(), "a", scan)
			expectError(t, err, client.ErrRefused, client.ErrHistoryMismatch)
			producer := cluster.NewProducer(client.ProducerConfig{})
			expectError(t, producer.Append(t.Context(), "b", nil, scan), nil)
			expectError(t, producer.Close(t.Context()), client.ErrRefused, client.ErrHistoryMismatch)
			expectRequestIDs(t, finder.Log, expected...)
		})
	}
}

func TestRefusedVerificationIsRepeatedOnTheSameSession(t *testing.T) {
	t.Parallel()
	finder := &electingFinder{Log: servicetest.NewLog(), refusal: problem.Errorf(problem.Overloaded, "too many lookups")}
	cluster := connectAndStopServer(t, finder.Log, finder, nil)
	_, err := cluster.Read(t.Context(), client.ReadRequest{Consistency: client.ConsistencyFollower})
	expectError(t, err, nil)
	_, err = cluster.Append(t.Context(), "a", scan)
	expectError(t, err, client.ErrRefused, client.ErrOverloaded)

	dialCount := cluster.GetStatistics().DialCount
	finder.hasLeader.Store(true)
	_, err = cluster.Append(t.Context(), "a", scan)
	expectError(t, err, nil)
	expectRequestIDs(t, finder.Log, "first", "a")
	if actual := cluster.GetStatistics().DialCount; actual != dialCount {
		t.Errorf("the dial count is %d, expected it to stay at %d", actual, dialCount)
	}
}
