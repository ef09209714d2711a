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

// startAppends makes callCount appends, either concurrently or on one Producer, and returns a function that waits for their errors.
func startAppends(t *testing.T, cluster *client.Client, callCount int, usesProducer bool) (waitForErrors func() []error) {
	results, producer := make([]error, callCount), cluster.NewProducer(client.ProducerConfig{})
	var calls sync.WaitGroup
	for i := range results {
		if !usesProducer {
			calls.Go(func() { _, results[i] = cluster.Append(t.Context(), strconv.Itoa(i), scan) })
		} else if err := producer.Append(t.Context(), strconv.Itoa(i), func(_ client.Receipt, err error) { results[i] = err }, scan); err != nil {
			results[i] = err
		}
	}
	return func() []error {
		calls.Wait()
		_ = producer.Close(t.Context()) // The callbacks report the errors.
		return results
	}
}

func TestCallsWithoutAQuorumShareTheirRetries(t *testing.T) {
	const callCount, refusedRetryCount = 1000, 20
	for name, usesProducer := range map[string]bool{"Append": false, "Producer": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, startTime := servicetest.NewLog(), time.Now()
			var requestCount, retryCount, outageDuration atomic.Int64
			var refused sync.Map
			server := startServer(t, replaceAppender(log, func(request event.Append, deadline time.Time, callback service.AppendCallback) {
				if retryCount.Load() >= refusedRetryCount {
					outageDuration.CompareAndSwap(0, int64(time.Since(startTime)))
					log.Append(request, deadline, callback)
					return
				}
				if _, isRetry := refused.Swap(request.RequestID, nil); isRetry {
					retryCount.Add(1)
				}
				requestCount.Add(1)
				callback(event.Receipt{}, problem.NoQuorum)
			}))
			cluster := newClient(t, client.Config{Timeout: time.Minute}, server.address)
			expectError(t, errors.Join(startAppends(t, cluster, callCount, usesProducer)()...), nil)
			// The budget has 10 retries at first, and 10 more each second.
			if duration := time.Duration(outageDuration.Load()); duration < 900*time.Millisecond {
				t.Errorf("%d calls sent %d requests in %s, expected that to take 1s", callCount, requestCount.Load(), duration)
			}
		})
	}
}

func TestCallsThatWaitForTheRetryBudgetEndAsRefused(t *testing.T) {
	t.Parallel()
	server := startServer(t, replaceAppender(servicetest.NewLog(), func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{}, problem.NoQuorum)
	}))
	for _, err := range startAppends(t, newClient(t, client.Config{Timeout: expiringTimeout}, server.address), 100, false)() {
		expectError(t, err, client.ErrRefused, client.ErrNoQuorum, context.DeadlineExceeded)
	}
}

func TestFailFastReturnsOnlyARefusalAtOnce(t *testing.T) {
	for _, usesProducer := range []bool{false, true} {
		for _, codes := range [][]problem.Code{{problem.NoQuorum}, {problem.Overloaded}, {problem.OutcomeUnknown, problem.NoQuorum}} {
			log := servicetest.NewLog()
			var requestCount atomic.Int64
			server := startServer(t, replaceAppender(log, func(request event.Append, deadline time.Time, callback service.AppendCallback) {
				if index := int(requestCount.Add(1)) - 1; index < len(codes) {
					callback(event.Receipt{}, codes[index])
				} else {
					log.Append(request, deadline, callback)
				}
			}))
			err := startAppends(t, newClient(t, client.Config{FailFast: true}, server.address), 1, usesProducer)()[0]
			if codes[0] == problem.OutcomeUnknown {
				expectError(t, err, nil)
			} else {
				expectError(t, err, client.ErrRefused, codes[0])
			}
		}
	}
}
