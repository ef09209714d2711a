package client_test

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestProducerKeepsOrderThroughFaults(t *testing.T) {
	t.Parallel()
	const appendCount = 1500
	log := servicetest.NewLog()
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	backend := replaceAppender(log, func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		mutex.Lock()
		fault := random.IntN(200)
		mutex.Unlock()
		switch fault {
		case 0:
			callback(event.Receipt{}, problem.Overloaded)
		case 1:
			callback(event.Receipt{}, problem.NoQuorum)
		case 2:
			callback(event.Receipt{}, problem.OutcomeUnknown)
			go log.Append(request, deadline, func(event.Receipt, error) {})
		case 3:
			go log.Append(request, deadline, callback)
		default:
			log.Append(request, deadline, callback)
		}
	})
	first := startServer(t, backend)
	cluster := newClient(t, client.Config{}, first.address, startServer(t, backend).address, startServer(t, backend).address)
	producer := cluster.NewProducer(client.ProducerConfig{MaxPendingBytes: 32 << 10})
	var expected []string
	callbackCount := 0
	for i := range appendCount {
		if i == appendCount/2 {
			first.stop()
		}
		expected = append(expected, strconv.Itoa(i))
		expectError(t, producer.Append(t.Context(), expected[i], func(receipt client.Receipt, err error) {
			if err != nil || receipt.Offset != client.Offset(i) || callbackCount != i {
				t.Errorf("append %d: callback %d has receipt %+v, error %v", i, callbackCount, receipt, err)
			}
			callbackCount++
		}, scan), nil)
	}
	expectError(t, producer.Close(t.Context()), nil)
	if expectRequestIDs(t, log, expected...); callbackCount != appendCount {
		t.Fatalf("%d callbacks ran, expected %d", callbackCount, appendCount)
	}
	expectError(t, producer.Append(t.Context(), "late", nil, scan), client.ErrRefused, client.ErrClosed)
}

func TestPermanentFailureStopsTheProducer(t *testing.T) {
	log := servicetest.NewLog()
	failing := make(chan service.AppendCallback, 1)
	server := startServer(t, replaceAppender(log, func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		if request.RequestID == "b" {
			failing <- callback
			return
		}
		log.Append(request, deadline, callback)
	}))
	producer := newClient(t, client.Config{}, server.address).NewProducer(client.ProducerConfig{})
	var results []error
	for _, requestID := range []string{"a", "b", "c"} {
		expectError(t, producer.Append(t.Context(), requestID, func(_ client.Receipt, err error) { results = append(results, err) }, scan), nil)
		expectError(t, producer.Append(t.Context(), requestID, nil, scan), client.ErrRefused, client.ErrInvalidRequest)
	}
	(<-failing)(event.Receipt{}, problem.StorageFull)
	expectError(t, producer.Flush(t.Context()), client.ErrRefused, client.ErrStorageFull)
	expectError(t, results[0], nil)
	expectError(t, results[1], client.ErrRefused, client.ErrStorageFull)
	expectError(t, results[2], client.ErrRefused, client.ErrProducerFailed)
	expectError(t, producer.Append(t.Context(), "d", nil, scan), client.ErrRefused, client.ErrProducerFailed)
	expectRequestIDs(t, log, "a")
}

func TestProducerFailsWhenItsPredecessorIsMissing(t *testing.T) {
	cluster := newClient(t, client.Config{Timeout: time.Hour}, startServer(t, servicetest.NewLog().NewBackend()).address)
	producer := cluster.NewProducer(client.ProducerConfig{AfterAny: "absent"})
	expectError(t, producer.Append(t.Context(), "a", nil, scan), nil)
	expectError(t, producer.Close(t.Context()), client.ErrRefused, client.ErrPredecessorMissing)
}

func TestProducerBlocksAtItsBoundAndCloseReportsUnknown(t *testing.T) {
	received := make(chan struct{}, 1)
	server := startServer(t, replaceAppender(servicetest.NewLog(), func(event.Append, time.Time, service.AppendCallback) { received <- struct{}{} }))
	producer := newClient(t, client.Config{}, server.address).NewProducer(client.ProducerConfig{MaxPendingBytes: 1})
	var result error
	expectError(t, producer.Append(t.Context(), "a", func(_ client.Receipt, err error) { result = err }, scan), nil)
	<-received
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	expectError(t, producer.Append(ctx, "b", nil, scan), client.ErrRefused, context.DeadlineExceeded)
	expectError(t, producer.Close(ctx), client.ErrOutcomeUnknown, client.ErrClosed)
	expectError(t, result, client.ErrOutcomeUnknown, client.ErrClosed)
}

func BenchmarkProducer(b *testing.B) {
	server := startServer(b, replaceAppender(servicetest.NewLog(), func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{Count: 1}, nil)
	}))
	producer := newClient(b, client.Config{}, server.address).NewProducer(client.ProducerConfig{})
	payload := client.Event{Data: make([]byte, 522)}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if err := producer.Append(b.Context(), strconv.Itoa(i), nil, payload); err != nil {
			b.Fatal(err)
		}
	}
	expectError(b, producer.Close(b.Context()), nil)
}
