package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// countingServer is a gateway that counts its appends.
type countingServer struct {
	testServer
	drain       *service.DrainState
	appendCount atomic.Int64
}

func startCountingServer(t *testing.T, log *servicetest.Log, members ...service.Member) *countingServer {
	server := &countingServer{drain: &service.DrainState{Timeout: time.Millisecond}}
	backend := replaceAppender(log, func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		server.appendCount.Add(1)
		log.Append(request, deadline, callback)
	})
	backend.Drain = server.drain
	backend.Inspector = servicetest.Member{Status: service.Status{Role: service.RoleGateway, Origin: &service.LeaderIdentity{}}, Members: members}
	server.testServer = startServer(t, backend)
	return server
}

// appendUntil appends until isDone returns true. Every append must succeed.
func appendUntil(t *testing.T, cluster *client.Client, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the condition is still false after 1 minute")
		}
		_, err := cluster.Append(t.Context(), fmt.Sprint(time.Now().UnixNano()), client.Event{Data: []byte("scan")})
		expectError(t, err, nil)
	}
}

func TestAppendsLeaveADrainingServerForOneThatStays(t *testing.T) {
	log := servicetest.NewLog()
	first, second, third := startCountingServer(t, log), startCountingServer(t, log), startCountingServer(t, log)
	cluster := newClient(t, client.Config{FailFast: true}, first.address)
	appendUntil(t, cluster, func() bool { return first.appendCount.Load() > 0 })
	// Without another server, the draining one is still used.
	first.drain.Announce()
	dialCount := cluster.GetStatistics().DialCount
	appendUntil(t, cluster, func() bool { return cluster.GetStatistics().DialCount >= dialCount+2 })
	if moveCount := cluster.GetStatistics().MoveCount; moveCount != 0 {
		t.Fatalf("the client moved %d times between connections to one draining server, expected 0", moveCount)
	}

	second.drain.Announce()
	cluster = newClient(t, client.Config{FailFast: true}, first.address, second.address, third.address)
	appendUntil(t, cluster, func() bool { return third.appendCount.Load() > 0 })
}

func TestTailLeavesADrainingServer(t *testing.T) {
	log := servicetest.NewLog()
	// If the client were given both addresses, the tail could start on the second server.
	first := startCountingServer(t, log, service.Member{Role: service.RoleGateway, State: service.Alive, Address: startCountingServer(t, log).address})
	cluster := newClient(t, client.Config{}, first.address)
	log.CommitBatch(servicetest.NewAppend(t, "0", nil))
	var expected client.Offset
	for record, err := range cluster.Tail(t.Context(), 0) {
		if expectError(t, err, nil); record.Offset != expected {
			t.Fatalf("the tail returned offset %d, expected %d", record.Offset, expected)
		}
		if first.drain.Announce(); cluster.GetStatistics().MoveCount > 0 && expected > 20 {
			return
		}
		if expected++; expected == 50_000 {
			t.Fatal("the tail has not moved")
		}
		time.Sleep(time.Millisecond)
		log.CommitBatch(servicetest.NewAppend(t, fmt.Sprint(expected), nil))
	}
}
