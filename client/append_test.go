package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestNewRejectsInvalidAddresses(t *testing.T) {
	for _, servers := range [][]string{nil, {"localhost"}, {"http://localhost:1"}, {"localhost:99999"}} {
		if _, err := client.New(client.Config{Servers: servers}); err == nil {
			t.Errorf("servers %q were accepted", servers)
		}
	}
}

func TestConcurrentAppendsGetTheirOwnReceipts(t *testing.T) {
	cluster := newClient(t, client.Config{}, startServer(t, servicetest.NewLog().NewBackend()).address)
	const workerCount = 300 // As workers finish, the session passes from coalesced writes to immediate ones.
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for i := range 20 {
				requestID := fmt.Sprint(worker, "-", i)
				receipt, appendError := cluster.Append(t.Context(), requestID, scan, scan)
				found, findError := cluster.FindRequest(t.Context(), requestID)
				if appendError != nil || findError != nil || receipt != found || receipt.Count != 2 {
					t.Errorf("%s: receipt %+v, found %+v, errors %v and %v", requestID, receipt, found, appendError, findError)
				}
			}
		})
	}
	workers.Wait()
}

func TestPermanentErrorsMatchTheirCode(t *testing.T) {
	log := servicetest.NewLog()
	cluster := newClient(t, client.Config{}, startServer(t, log.NewBackend()).address)
	_, err := cluster.Append(t.Context(), "a", scan)
	expectError(t, err, nil)
	_, err = cluster.Append(t.Context(), "a", client.Event{})
	expectError(t, err, client.ErrRefused, client.ErrRequestIDConflict)
	_, err = cluster.Append(t.Context(), "", scan)
	expectError(t, err, client.ErrRefused, client.ErrInvalidRequest)
	_, err = cluster.Append(t.Context(), "b", client.Event{Data: make([]byte, client.MaxEventBytes+1)})
	expectError(t, err, client.ErrRefused, client.ErrTooLarge)
	_, err = cluster.AppendAfterAny(t.Context(), "b", "absent", scan)
	expectError(t, err, client.ErrRefused, client.ErrPredecessorMissing)
	_, err = cluster.FindRequest(t.Context(), "b")
	expectError(t, err, client.ErrNotFound)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = cluster.Append(cancelled, "b", scan)
	expectError(t, err, client.ErrRefused, context.Canceled)
	cluster.Close()
	_, err = cluster.Append(t.Context(), "b", scan)
	expectError(t, err, client.ErrRefused, client.ErrClosed)
	expectRequestIDs(t, log, "a")
}

func TestUnreachableServersFailBeforeTheTimeout(t *testing.T) {
	server := startServer(t, servicetest.NewLog().NewBackend())
	server.stop()
	cluster := newClient(t, client.Config{Timeout: time.Hour}, server.address)
	_, err := cluster.Append(t.Context(), "a", scan)
	expectError(t, err, client.ErrRefused, client.ErrUnreachable)
	_, err = cluster.Read(t.Context(), client.ReadRequest{})
	expectError(t, err, client.ErrUnreachable)
	for _, err := range cluster.Tail(t.Context(), 0) {
		expectError(t, err, client.ErrUnreachable)
	}
	producer := cluster.NewProducer(client.ProducerConfig{})
	expectError(t, producer.Append(t.Context(), "a", nil, scan), nil)
	expectError(t, producer.Flush(t.Context()), client.ErrRefused, client.ErrUnreachable)
}

func TestRefusalAfterAnUnknownAttemptIsUnknown(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		first, later problem.Code
		expected     []error
	}{
		{problem.Overloaded, problem.NoQuorum, []error{client.ErrRefused, client.ErrNoQuorum, context.DeadlineExceeded}},
		{problem.OutcomeUnknown, problem.NoQuorum, []error{client.ErrOutcomeUnknown, context.DeadlineExceeded}},
		{problem.OutcomeUnknown, problem.StorageFull, []error{client.ErrOutcomeUnknown}},
	} {
		t.Run(string(test.first+" then "+test.later), func(t *testing.T) {
			t.Parallel()
			var attempted sync.Map
			server := startServer(t, replaceAppender(servicetest.NewLog(), func(request event.Append, _ time.Time, callback service.AppendCallback) {
				code := test.first
				if _, isRetry := attempted.Swap(request.RequestID, nil); isRetry {
					code = test.later
				}
				callback(event.Receipt{}, code)
			}))
			cluster := newClient(t, client.Config{Timeout: expiringTimeout}, server.address)
			_, appendError := cluster.Append(t.Context(), "a", scan)
			producer := cluster.NewProducer(client.ProducerConfig{})
			expectError(t, producer.Append(t.Context(), "b", nil, scan), nil)
			for _, err := range []error{appendError, producer.Close(t.Context())} {
				expectError(t, err, test.expected...)
				if test.first == problem.OutcomeUnknown && errors.Is(err, test.later) {
					t.Fatalf("error %v matches the code of a refusal", err)
				}
			}
		})
	}
}

func TestAppendFailsOverFromAPausedServer(t *testing.T) {
	log := servicetest.NewLog()
	paused := startProxy(t, startServer(t, log.NewBackend()).address, 0)
	addresses := []string{paused.address, startServer(t, log.NewBackend()).address}
	cluster := newClient(t, client.Config{SilenceTimeout: 400 * time.Millisecond}, addresses...)
	_, err := cluster.Append(t.Context(), "before", scan)
	expectError(t, err, nil)
	paused.isPaused.Store(true)
	_, err = cluster.Append(t.Context(), "connected", scan)
	expectError(t, err, nil)
	_, err = newClient(t, client.Config{}, addresses...).Append(t.Context(), "connecting", scan)
	expectError(t, err, nil)
	_, err = newClient(t, client.Config{Timeout: 100 * time.Millisecond}, paused.address).Append(t.Context(), "unsent", scan)
	expectError(t, err, client.ErrRefused, client.ErrUnreachable)
	expectRequestIDs(t, log, "before", "connected", "connecting")
}

func TestAppendFailsOverFromAServerThatAnswersOnlyPings(t *testing.T) {
	t.Parallel()
	log := servicetest.NewLog()
	hung := startServer(t, replaceAppender(log, func(request event.Append, deadline time.Time, _ service.AppendCallback) {
		log.Append(request, deadline, func(event.Receipt, error) {})
	}))
	_, err := newClient(t, client.Config{}, hung.address, startServer(t, log.NewBackend()).address).Append(t.Context(), "a", scan)
	expectError(t, err, nil)
	expectRequestIDs(t, log, "a")
}

func TestCancellingASentAppendIsUnknown(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := startServer(t, replaceAppender(servicetest.NewLog(), func(event.Append, time.Time, service.AppendCallback) { cancel() }))
	_, err := newClient(t, client.Config{}, server.address).Append(ctx, "a", scan)
	expectError(t, err, client.ErrOutcomeUnknown, context.Canceled)
}

func TestSlowLinkIsNotMistakenForSilence(t *testing.T) {
	t.Parallel()
	link := startProxy(t, startServer(t, servicetest.NewLog().NewBackend()).address, 10*time.Millisecond)
	cluster := newClient(t, client.Config{SilenceTimeout: time.Second}, link.address)
	_, err := cluster.Append(t.Context(), "a", slices.Repeat([]client.Event{{Data: make([]byte, client.MaxEventBytes)}}, 4)...)
	expectError(t, err, nil)
	_, err = cluster.Read(t.Context(), client.ReadRequest{})
	expectError(t, err, nil)
	if count := link.connectionCount.Load(); count != 2 {
		t.Fatalf("the client opened %d connections, expected one for appends and one for reads", count)
	}
}

func TestAppendsReachAGatewayGivenOnlyAFollower(t *testing.T) {
	log := servicetest.NewLog()
	gateway := startServer(t, log.NewBackend())
	backend := replaceAppender(log, func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{}, problem.InvalidRequest)
	})
	backend.Inspector = servicetest.Member{
		Status:  service.Status{Role: service.RoleFollower},
		Members: []service.Member{{Role: service.RoleGateway, State: service.Alive, Address: gateway.address}},
	}
	follower := startServer(t, backend)
	_, err := newClient(t, client.Config{}, follower.address).Append(t.Context(), "a", scan)
	expectError(t, err, nil)
	_, err = newClient(t, client.Config{DisableDiscovery: true, Timeout: time.Second}, follower.address).Append(t.Context(), "b", scan)
	expectError(t, err, client.ErrRefused, client.ErrUnreachable)

	gateway.stop()
	_, err = newClient(t, client.Config{Timeout: time.Second}, gateway.address, follower.address).Append(t.Context(), "b", scan)
	expectError(t, err, client.ErrRefused, client.ErrUnreachable)
}

func TestClusterIDIsPinned(t *testing.T) {
	t.Parallel()
	otherLog := servicetest.NewLog()
	unjoined := startClusterServer(t, event.ClusterID{}, otherLog.NewBackend())
	_, err := newClient(t, client.Config{Timeout: expiringTimeout}, unjoined.address).Append(t.Context(), "a", scan)
	expectError(t, err, client.ErrRefused, client.ErrNoQuorum)

	other := startClusterServer(t, event.ClusterID{2}, otherLog.NewBackend())
	first := startServer(t, advertiseServer(servicetest.NewLog().NewBackend(), other))
	cluster := newClient(t, client.Config{}, first.address)
	_, err = cluster.Append(t.Context(), "a", scan)
	expectError(t, err, nil)
	first.stop()
	_, err = cluster.Append(t.Context(), "b", scan)
	expectError(t, err, client.ErrHistoryMismatch)
	_, err = cluster.Read(t.Context(), client.ReadRequest{})
	expectError(t, err, client.ErrHistoryMismatch)
	expectRequestIDs(t, otherLog)
}

func TestInspectionAddressesOneMember(t *testing.T) {
	member := servicetest.Member{Status: service.Status{Name: "voter-2", AcceptedAttestation: client.AttestNotRestored}, Members: []service.Member{{Name: "voter-2"}}}
	waiting := startClusterServer(t, event.ClusterID{}, service.Backend{Inspector: member, Recoverer: member, Resources: budget.NewResources(budget.Limits{})})
	cluster := newClient(t, client.Config{}, startServer(t, servicetest.NewLog().NewBackend()).address)
	for address, expected := range map[string]string{"": "gateway-1", waiting.address: "voter-2"} {
		if status, err := cluster.GetStatus(t.Context(), address); err != nil || status.Name != expected {
			t.Fatalf("status is %+v, expected that of %s, error %v", status, expected, err)
		}
	}
	if members, err := cluster.ListMembers(t.Context(), waiting.address); err != nil || len(members) != 1 {
		t.Fatalf("members are %+v, error %v", members, err)
	}
	expectError(t, cluster.Attest(t.Context(), waiting.address, client.AttestNotRestored), nil)
	expectError(t, cluster.Attest(t.Context(), waiting.address, "takeover"), client.ErrInvalidRequest)
}

func TestAppendLeavesAGatewayThatStaysOverloaded(t *testing.T) {
	t.Parallel()
	log := servicetest.NewLog()
	overloaded := replaceAppender(log, func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{}, problem.Overloaded)
	})
	cluster := newClient(t, client.Config{}, startServer(t, advertiseServer(overloaded, startServer(t, log.NewBackend()))).address)
	_, err := cluster.Append(t.Context(), "a", scan)
	expectError(t, err, nil)
	expectRequestIDs(t, log, "a")
}

func TestRefusalsWithoutAQuorumCauseFewConnections(t *testing.T) {
	t.Parallel()
	server := startServer(t, replaceAppender(servicetest.NewLog(), func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{}, problem.NoQuorum)
	}))
	counter := startProxy(t, server.address, 0)
	cluster, startTime := newClient(t, client.Config{Timeout: time.Second}, counter.address), time.Now()
	var appends sync.WaitGroup
	for number := range 100 {
		appends.Go(func() {
			if _, err := cluster.Append(t.Context(), fmt.Sprint(number), scan); err == nil {
				t.Error("an append succeeded without a quorum")
			}
		})
	}
	appends.Wait()
	if count, limit := counter.connectionCount.Load(), 2+int64(time.Since(startTime)/(100*time.Millisecond)); count > limit {
		t.Errorf("the client opened %d connections, expected at most %d", count, limit)
	}
}
