package client_test

import (
	"iter"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// connectToLogs returns a client that prefers to read from a follower with followerLog and origin, and appends to a gateway with gatewayLog.
func connectToLogs(t *testing.T, followerLog, gatewayLog *servicetest.Log, origin *service.LeaderIdentity) *client.Client {
	backend := followerLog.NewBackend()
	backend.Inspector = servicetest.Member{Status: service.Status{Role: service.RoleFollower, Origin: origin}}
	follower, gateway := startServer(t, backend), startServerWithOrigin(t, gatewayLog.NewBackend(), firstOrigin)
	return newClient(t, client.Config{DisableDiscovery: true}, follower.address, gateway.address)
}

func TestReadAfterAnAppendReturnsNoEventOfACopy(t *testing.T) {
	for name, test := range map[string]struct {
		origin *service.LeaderIdentity
		// priorConsistency, unless it is the default, is that of a read which leaves an idle session to the copy.
		priorConsistency client.Consistency
	}{
		"without a leader":              {},
		"with the same leader endpoint": {origin: firstOrigin},
		"on an idle session":            {priorConsistency: client.ConsistencyFollower},
		"on an idle leader session":     {priorConsistency: client.ConsistencyLeader},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			copyLog := servicetest.NewLog()
			cluster := connectToLogs(t, copyLog, servicetest.NewLog(), test.origin)
			if test.priorConsistency != client.ConsistencyDefault {
				_, err := cluster.Read(t.Context(), client.ReadRequest{Consistency: test.priorConsistency})
				expectError(t, err, nil)
			}
			appendDirectly(t, copyLog, "load-test")
			_, err := cluster.Append(t.Context(), "payment", scan)
			expectError(t, err, nil)
			page, err := cluster.Read(t.Context(), client.ReadRequest{Consistency: test.priorConsistency})
			if err != nil || len(page.Records) != 1 || page.Records[0].RequestID != "payment" {
				t.Errorf("Read returned %+v and error %v, expected the append payment", page.Records, err)
			}
		})
	}
}

func TestRunningTailReturnsNoEventOfACopyAtTheOffsetOfAReceipt(t *testing.T) {
	t.Parallel()
	copyLog, log := servicetest.FillLog(t, 1, 1, 1), servicetest.FillLog(t, 1, 1, 1)
	cluster := connectToLogs(t, copyLog, log, nil)
	readNext, stop := iter.Pull2(cluster.Tail(t.Context(), 0))
	defer stop()
	_, err, _ := readNext()
	expectError(t, err, nil)
	_, err = cluster.Append(t.Context(), "payment", scan)
	expectError(t, err, nil)
	appendDirectly(t, copyLog, "load-test")
	_, err, _ = readNext()
	expectError(t, err, client.ErrHistoryMismatch)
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
