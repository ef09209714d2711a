package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// blockConnection returns a client whose server reads nothing until resume, and whose window is
// full after the cancellation of an append. The log then gets that append, which is "blocking".
func blockConnection(t *testing.T, config client.Config) (cluster *client.Client, log *servicetest.Log, resume func()) {
	log = servicetest.NewLog()
	ctx, cancel := context.WithCancel(t.Context())
	resumed, startTime := make(chan struct{}), time.Now()
	server := startServer(t, replaceAppender(log, func(request event.Append, _ time.Time, callback service.AppendCallback) {
		if ctx.Err() == nil {
			time.Sleep(time.Since(startTime)) // The append then spends most of its time on the way.
			cancel()
		}
		<-resumed
		log.Append(request, time.Now().Add(time.Minute), callback)
	}))
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	config.SilenceTimeout = time.Minute
	cluster = newClient(t, config, server.address)
	_, err := cluster.Append(ctx, "blocking", client.Event{Data: make([]byte, 64<<10)})
	expectError(t, err, client.ErrOutcomeUnknown, context.Canceled)
	return cluster, log, resume
}

func TestCallsThatEndBehindAFullWindowAreNeverSent(t *testing.T) {
	cluster, log, resume := blockConnection(t, client.Config{})
	expiring, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := cluster.Append(expiring, "expired", scan)
	expectError(t, err, client.ErrRefused, context.DeadlineExceeded)
	cancellable, cancelCall := context.WithCancel(t.Context())
	time.AfterFunc(20*time.Millisecond, cancelCall)
	_, err = cluster.AppendAfterAny(cancellable, "cancelled", "blocking", scan)
	expectError(t, err, client.ErrRefused, context.Canceled)
	resume()
	_, err = cluster.Append(t.Context(), "last", scan)
	expectError(t, err, nil)
	expectRequestIDs(t, log, "blocking", "last")
}

func TestProducersOfOneClientSendInTurn(t *testing.T) {
	cluster, log, resume := blockConnection(t, client.Config{})
	producers := []*client.Producer{cluster.NewProducer(client.ProducerConfig{}), cluster.NewProducer(client.ProducerConfig{})}
	for index, producer := range producers {
		for number := range 3 {
			expectError(t, producer.Append(t.Context(), fmt.Sprint(index, "/", number), nil, scan), nil)
		}
	}
	resume()
	expectError(t, errors.Join(producers[0].Close(t.Context()), producers[1].Close(t.Context())), nil)
	expectRequestIDs(t, log, "blocking", "0/0", "1/0", "0/1", "1/1", "0/2", "1/2")
}

func TestCallsBeyondTheSendQueueWaitWithoutARefusal(t *testing.T) {
	const callCount = 12
	events := slices.Repeat([]client.Event{{Data: make([]byte, client.MaxEventBytes)}}, 4)
	server := startServer(t, replaceAppender(servicetest.NewLog(), func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{Count: len(events)}, nil)
	}))
	cluster := newClient(t, client.Config{FailFast: true, Timeout: 5 * time.Minute, SilenceTimeout: time.Minute}, server.address)
	results := make(chan error, callCount)
	for number := range callCount {
		go func() {
			_, err := cluster.Append(t.Context(), strconv.Itoa(number), events...)
			results <- err
		}()
	}
	for range callCount {
		expectError(t, <-results, nil)
	}
}

func TestAppendThatIsTooLargeOnlyWithItsTopicsIsRefused(t *testing.T) {
	log, data := servicetest.NewLog(), make([]byte, 400)
	events := slices.Repeat([]client.Event{{Topic: strings.Repeat("a", 30), Data: data}, {Topic: strings.Repeat("b", 30), Data: data}}, 5000)
	_, err := newClient(t, client.Config{}, startServer(t, log.NewBackend()).address).Append(t.Context(), "a", events...)
	expectError(t, err, client.ErrRefused, client.ErrTooLarge)
	expectRequestIDs(t, log)
}

func TestCloseEndsQueuedAppendsAsRefused(t *testing.T) {
	cluster, _, _ := blockConnection(t, client.Config{})
	waitForErrors := startAppends(t, cluster, 10, false)
	producer := cluster.NewProducer(client.ProducerConfig{})
	expectError(t, producer.Append(t.Context(), "a", nil, scan), nil)
	cluster.Close()
	for _, err := range append(waitForErrors(), producer.Flush(t.Context())) {
		expectError(t, err, client.ErrRefused, client.ErrClosed)
	}
}

func TestCancelledDependentsBlockNoCall(t *testing.T) {
	t.Parallel()
	const dependentCount = 200
	log, deferred := servicetest.NewLog(), make(chan service.AppendCallback)
	server := startServer(t, replaceAppender(log, func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		if request.After == "" {
			log.Append(request, deadline, callback)
		} else {
			deferred <- callback
		}
	}))
	cluster := newClient(t, client.Config{FailFast: true, SilenceTimeout: time.Minute}, server.address)
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	for number := range dependentCount {
		calls.Go(func() {
			_, _ = cluster.AppendAfterAny(ctx, strconv.Itoa(number), "missing", client.Event{Data: []byte(strings.Repeat("x", 1000))})
		})
		callback := <-deferred
		t.Cleanup(func() { callback(event.Receipt{}, client.ErrPredecessorMissing) })
	}
	cancel()
	calls.Wait()
	_, err := cluster.Append(t.Context(), "other", scan)
	expectError(t, err, nil)
}

func BenchmarkConcurrentAppends(b *testing.B) {
	server := startServer(b, replaceAppender(servicetest.NewLog(), func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{Count: 1}, nil)
	}))
	cluster, payload := newClient(b, client.Config{}, server.address), client.Event{Data: make([]byte, 522)}
	var lastNumber atomic.Int64
	b.SetParallelism(500)
	b.ReportAllocs()
	b.RunParallel(func(calls *testing.PB) {
		for calls.Next() {
			if _, err := cluster.Append(context.Background(), strconv.FormatInt(lastNumber.Add(1), 10), payload); err != nil {
				b.Error(err)
			}
		}
	})
}
