package uplink

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestPipelinedAppendsKeepTheirOrder(t *testing.T) {
	t.Parallel()
	// Appends without After keep their order only on one route, and the first route may lead through another voter.
	client := newTestCluster(t).startGateway(t.Context())
	var results []<-chan appendResult
	for i := range 2000 {
		request := makeAppend(strconv.Itoa(i+1), i*10)
		request.WaitsForCapacity = true // On a slow machine, these 20 MB would otherwise be refused as an overload.
		results = append(results, startRequest(client, request))
	}
	for i, result := range results {
		requireOffset(t, result, event.Offset(i+1))
	}
	if receipt, err := client.FindRequest(t.Context(), "17"); err != nil || receipt.Offset != 17 {
		t.Errorf("FindRequest(17) = %+v, %v; expected offset 17", receipt, err)
	}
	if _, err := client.FindRequest(t.Context(), "absent"); !errors.Is(err, problem.NotFound) {
		t.Errorf("FindRequest(absent) returned %v, expected not_found", err)
	}
	if clusterID := client.config.Dialer.Identity.ClusterID(); clusterID != testClusterID || client.GetEndOffset() != 2001 {
		t.Errorf("cluster ID is %s and end offset %d, expected %s and 2001", clusterID, client.GetEndOffset(), testClusterID)
	}
}

func TestAppendsSurviveTheLeadersDeath(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	client, leader := cluster.startGateway(t.Context()), cluster.voters["a"]
	leader.pause.Lock()
	defer leader.pause.Unlock()
	sent := startAppend(client, "sent")
	leader.stop()
	held := startAppend(client, "held")
	cluster.electLeader("b")
	requireOffset(t, sent, 1)
	requireOffset(t, held, 2)

	cluster.startVoter("a", testClusterID)
	cluster.electLeader("a")
	requireOffset(t, startAppend(client, "at the new address"), 3)
}

func TestLeaderPauseCausesNoResendOrRedial(t *testing.T) {
	cluster := newTestCluster(t)
	client, leader := cluster.startGateway(t.Context()), cluster.voters["a"]
	conn := leader.gatewayConn.Load()
	leader.pause.Lock()
	startTime := time.Now()
	time.AfterFunc(900*time.Millisecond, leader.pause.Unlock)
	requireOffset(t, startAppend(client, "paused"), 1)
	if duration := time.Since(startTime); duration > 1150*time.Millisecond {
		t.Skipf("a busy machine has extended the pause to %s, and a redial is right after 1.2 s", duration)
	}
	if copyCount := leader.copyCount.Load(); copyCount != 2 || conn.Context().Err() != nil {
		t.Errorf("%d copies arrived and the connection's error is %v, expected 2 and nil", copyCount, conn.Context().Err())
	}
}

func TestCutLinkUsesAnotherVoterUntilItHeals(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	client, leader := cluster.startGateway(t.Context()), cluster.voters["a"]
	leader.cutGatewayLink()
	requireOffset(t, startAppend(client, "indirect"), 1)
	if logPosition, err := client.ConfirmCommit(t.Context()); err != nil || logPosition.EndOffset != 2 {
		t.Errorf("ConfirmCommit = %+v, %v; expected end offset 2", logPosition, err)
	}
	leader.isGatewayBlocked.Store(false)
	cluster.voters["b"].stop()
	cluster.voters["c"].stop()
	requireOffset(t, startAppend(client, "direct"), 2)
}

func TestIdleMemberDetectsAPartition(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	client := cluster.startGateway(t.Context())
	for _, voter := range cluster.voters {
		voter.cutGatewayLink()
	}
	waitUntil(t, "HasQuorum is false", func() bool { return !client.GetLeadership().HasQuorum })
	time.Sleep(1600 * time.Millisecond) // Detection takes 1.5 s of forward.NoQuorumTimeout.
	select {
	case result := <-startAppend(client, "refused"):
		if !errors.Is(result.err, problem.NoQuorum) {
			t.Errorf("append returned %v, expected no_quorum", result.err)
		}
	default:
		t.Error("the append is held, expected an immediate no_quorum")
	}
	cluster.voters["a"].isGatewayBlocked.Store(false)
	waitUntil(t, "HasQuorum is true", func() bool { return client.GetLeadership().HasQuorum })
	requireOffset(t, startAppend(client, "accepted"), 1)
}

func TestConfirmationsShareRoundsButNeverOneInFlight(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	client, leader := cluster.startGateway(t.Context()), cluster.voters["a"]
	var calls sync.WaitGroup
	startConfirmation := func(expected event.Offset) {
		calls.Go(func() {
			if logPosition, err := client.ConfirmCommit(t.Context()); err != nil || logPosition.EndOffset != expected {
				t.Errorf("ConfirmCommit = %+v, %v; expected end offset %d", logPosition, err, expected)
			}
		})
	}
	leader.confirmationGate.Lock()
	unlockGate := sync.OnceFunc(leader.confirmationGate.Unlock)
	defer unlockGate()
	startConfirmation(1)
	waitUntil(t, "the first round is in flight", func() bool { return leader.confirmationCount.Load() == 1 })
	requireOffset(t, startAppend(client, "second"), 1)
	for range 100 {
		startConfirmation(2)
	}
	expiring, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := client.ConfirmCommit(expiring); !errors.Is(err, problem.NoQuorum) || leader.confirmationCount.Load() != 1 {
		t.Errorf("an expired call returned %v with %d rounds sent, expected no_quorum and 1", err, leader.confirmationCount.Load())
	}
	unlockGate()
	calls.Wait()
}

func TestVoterThatJoinsAnotherClusterGetsNoAppend(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.voters["c"].stop()
	cluster.startVoter("c", event.ClusterID{})
	ctx, stopClient := context.WithCancel(t.Context())
	defer stopClient()
	client, foreign := cluster.startGateway(ctx), cluster.voters["c"]
	waitUntil(t, "the gateway is connected", func() bool { return foreign.gatewayConn.Load() != nil })
	_ = foreign.identity.AdoptClusterID(event.ClusterID{2})
	cluster.electLeader("c")
	result := startAppend(client, "held")
	waitUntil(t, "the gateway has disconnected", func() bool { return foreign.gatewayConn.Load().Context().Err() != nil })
	stopClient()
	if err := (<-result).err; err == nil || foreign.copyCount.Load() != 0 {
		t.Errorf("append returned %v and the other cluster got %d copies, expected an error and 0", err, foreign.copyCount.Load())
	}
}

func TestShutdownEndsPendingAppendsAsUnknown(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	ctx, stopClient := context.WithCancel(t.Context())
	client := cluster.startGateway(ctx)
	cluster.voters["a"].pause.Lock()
	defer cluster.voters["a"].pause.Unlock()
	result := startAppend(client, "sent")
	waitUntil(t, "the leader has the append", func() bool { return cluster.voters["a"].copyCount.Load() >= 2 })
	stopClient()
	if err := (<-result).err; !errors.Is(err, problem.OutcomeUnknown) {
		t.Errorf("the pending append returned %v, expected outcome_unknown", err)
	}
	if err := (<-startAppend(client, "late")).err; !errors.Is(err, problem.NoQuorum) {
		t.Errorf("the late append returned %v, expected no_quorum", err)
	}
}

// BenchmarkAppend times an append and its reply over loopback, with an in-memory leader.
func BenchmarkAppend(b *testing.B) {
	for _, burstSize := range []int{1, 256} {
		b.Run("burst="+strconv.Itoa(burstSize), func(b *testing.B) {
			client, request := newTestCluster(b).startGateway(b.Context()), makeAppend("benchmark", 500)
			var replies sync.WaitGroup
			callback := func(_ event.Receipt, err error) {
				if err != nil {
					b.Error(err)
				}
				replies.Done()
			}
			b.ReportAllocs()
			for i := 1; b.Loop(); i++ {
				replies.Add(1)
				client.Append(request, time.Now().Add(testTimeout), callback)
				if i%burstSize == 0 {
					replies.Wait()
				}
			}
			replies.Wait()
		})
	}
}
