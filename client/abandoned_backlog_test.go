package client_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const abandonedCallCount = 200

// abandonBacklog cancels calls with the request IDs 0, 1 and so on, and waits until the client refuses another call for them.
// The server withholds their replies until answerBacklog, which returns when the client has read them. It answers any other append with problem.Forbidden.
func abandonBacklog(t *testing.T) (cluster *client.Client, answerBacklog func()) {
	log, replies := servicetest.NewLog(), make(chan func(), abandonedCallCount)
	var isBacklogComplete atomic.Bool
	server := startServer(t, replaceAppender(log, func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		if isBacklogComplete.Load() {
			callback(event.Receipt{}, problem.Forbidden)
			return
		}
		index, _ := strconv.Atoi(request.RequestID)
		replies <- func() { callback(event.Receipt{Offset: event.Offset(index), Count: 1}, nil) }
	}))
	cluster = newClient(t, client.Config{FailFast: true, SilenceTimeout: time.Minute}, server.address)
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	withheld := make([]func(), abandonedCallCount)
	for i := range withheld {
		calls.Go(func() { _, _ = cluster.Append(ctx, strconv.Itoa(i), scan) })
		withheld[i] = <-replies
	}
	isBacklogComplete.Store(true)
	cancel()
	calls.Wait()
	for deadline := time.Now().Add(4 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if _, err := cluster.Append(t.Context(), "other", scan); errors.Is(err, client.ErrOverloaded) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("an append behind %d cancelled ones returned %v, expected %v", abandonedCallCount, err, client.ErrOverloaded)
		}
	}
	return cluster, func() {
		for _, reply := range withheld {
			reply()
		}
		_, err := cluster.Append(context.Background(), "last", scan)
		expectError(t, err, client.ErrForbidden)
	}
}

func TestCancelledBacklogRefusesOnlyCallsThatCanBeCancelled(t *testing.T) {
	t.Parallel()
	cluster, answerBacklog := abandonBacklog(t)
	_, err := cluster.Append(context.Background(), "other", scan)
	expectError(t, err, client.ErrForbidden)
	answerBacklog()
	_, err = cluster.Append(t.Context(), "other", scan)
	expectError(t, err, client.ErrForbidden)
}

func TestLateReceiptAnswersOnlyOneIdenticalRetry(t *testing.T) {
	for name, retry := range map[string]struct {
		after string
		event client.Event
	}{"identical": {"", scan}, "other data": {"", client.Event{Data: []byte("other")}}, "other predecessor": {"other", scan}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, answerBacklog := abandonBacklog(t)
			answerBacklog()
			for round := range 2 {
				receiptCount := 0
				for i := range abandonedCallCount {
					receipt, err := cluster.AppendAfterAny(t.Context(), strconv.Itoa(i), retry.after, retry.event)
					if expected := (client.Receipt{Offset: client.Offset(i), Count: 1, Duplicate: true}); err != nil {
						expectError(t, err, client.ErrForbidden)
					} else if receiptCount++; receipt != expected {
						t.Fatalf("the retry returned %+v, expected %+v", receipt, expected)
					}
				}
				if (receiptCount > 0) != (name == "identical" && round == 0) {
					t.Errorf("%d retries of round %d got a receipt", receiptCount, round)
				}
			}
		})
	}
}

func TestCancelledDependentsRefuseNoCall(t *testing.T) {
	t.Parallel()
	held := make(chan func(), abandonedCallCount)
	server := startServer(t, replaceAppender(servicetest.NewLog(), func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		if reply := func() { callback(event.Receipt{}, problem.Forbidden) }; request.After == "" {
			reply()
		} else {
			held <- reply
		}
	}))
	cluster := newClient(t, client.Config{FailFast: true, SilenceTimeout: time.Minute}, server.address)
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	for i := range abandonedCallCount {
		calls.Go(func() { _, _ = cluster.AppendAfterAny(ctx, strconv.Itoa(i), "missing", scan) })
		t.Cleanup(<-held)
	}
	cancel()
	calls.Wait()
	// The interval is twice the age from which a cancelled attempt counts.
	for end := time.Now().Add(time.Second); time.Now().Before(end) && !t.Failed(); time.Sleep(10 * time.Millisecond) {
		_, err := cluster.Append(t.Context(), "other", scan)
		expectError(t, err, client.ErrForbidden)
	}
}
