package nativeapi

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestFloodedConnectionGetsRefusalsForItsStaleAppends(t *testing.T) {
	expectRefusalsOfFlood(t, 500)
}

func TestRefusalsOfOneReadMayExceedTheReplyQueue(t *testing.T) {
	expectRefusalsOfFlood(t, 1)
}

func expectRefusalsOfFlood(t *testing.T, eventBytes int) {
	const floodCount = 20_000
	var storedCount atomic.Int64
	backend := servicetest.NewLog().NewBackend()
	backend.Appender = servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		if storedCount.Add(1) == 1 {
			time.Sleep(time.Second)
		}
		callback(event.Receipt{Count: 1}, nil)
	})
	_, address := startServer(t, backend)
	conn := dialServer(t, address)
	for id := range clientproto.CorrelationID(floodCount) {
		conn.sendRequest(clientproto.Request{Kind: clientproto.KindAppend, ID: id, Timeout: time.Second, SendTime: clock.Now(), Append: servicetest.NewAppend(t, "a", make([]byte, eventBytes))})
	}
	var receiptCount int64
	for id := range clientproto.CorrelationID(floodCount) {
		frame, receiveErr := conn.Receive()
		reply, err := clientproto.DecodeReply(frame)
		if err = errors.Join(receiveErr, err); err != nil || reply.ID != id || reply.Err() != nil && !errors.Is(reply.Err(), problem.Overloaded) {
			t.Fatalf("reply %d is %+v with error %v", id, reply, err)
		}
		if reply.Err() == nil {
			receiptCount++
		}
	}
	if receiptCount != storedCount.Load() || receiptCount == 0 || receiptCount == floodCount {
		t.Fatalf("%d of %d appends were stored and %d acknowledged, expected the same proper subset", storedCount.Load(), floodCount, receiptCount)
	}
	conn.sendAppend(floodCount)
	conn.expectReply(floodCount, nil)
}

func TestLateAppendKeepsNoOtherAppendOfItsReadInMemory(t *testing.T) {
	const appendCount = 100
	payloads := make(chan []byte, appendCount)
	backend := servicetest.NewLog().NewBackend()
	backend.Appender = servicetest.AppenderFunc(func(request event.Append, _ time.Time, callback service.AppendCallback) {
		payloads <- request.Payload
		callback(event.Receipt{Count: 1}, nil)
	})
	_, address := startServer(t, backend)
	conn := dialServer(t, address)
	for id := range clientproto.CorrelationID(appendCount) {
		request := clientproto.Request{Kind: clientproto.KindAppend, ID: id, Timeout: time.Minute, SendTime: clock.Now(), Append: servicetest.NewAppend(t, "a", make([]byte, 100))}
		if id == 0 {
			request.SendTime = request.SendTime.Add(10 * time.Second) // All others are late by comparison.
		}
		if err := conn.Queue(request.Kind, request.Encode(nil)); err != nil {
			t.Fatal(err)
		}
	}
	conn.Flush()
	var retained []byte
	var neighbor weak.Pointer[byte]
	for id := range clientproto.CorrelationID(appendCount) {
		conn.expectReply(id, nil)
		if payload := <-payloads; id == 1 {
			retained = payload
		} else if id == 2 {
			neighbor = weak.Make(&payload[0])
		}
	}
	for deadline := time.Now().Add(time.Minute); neighbor.Value() != nil; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatal("the payload of append 1 keeps that of append 2 in memory")
		}
	}
	runtime.KeepAlive(retained)
}

func TestQueueDelayIgnoresTheClientsClockOffset(t *testing.T) {
	var meter queueDelayMeter
	for index, sample := range []struct{ sendTime, now, expected time.Duration }{
		{time.Hour, 5, 0}, {time.Hour + 10, 12, 0}, {time.Hour + 20, 29, 7},
		// The client's clock stops for one window.
		{time.Hour + 20, transitWindow + 22, transitWindow}, {time.Hour + transitWindow + 20, 2*transitWindow + 22, 0},
	} {
		if delay := meter.measureDelay(clock.Instant(sample.sendTime), clock.Instant(sample.now)); delay != sample.expected {
			t.Errorf("sample %d has delay %v, expected %v", index, delay, sample.expected)
		}
	}
}

func TestQueueDelayIgnoresTheDriftOfAnIdleConnection(t *testing.T) {
	var meter queueDelayMeter
	meter.measureDelay(1, 1)
	if delay := meter.measureDelay(clock.Instant(time.Hour), clock.Instant(time.Hour+time.Second)); delay != 0 {
		t.Errorf("the delay is %v, expected 0", delay)
	}
}

func TestBurstIsServedAfterTheClientsClockHasStopped(t *testing.T) {
	const burstCount = 1000
	backend := servicetest.NewLog().NewBackend()
	backend.Appender = servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{Count: 1}, nil)
	})
	_, address := startServer(t, backend)
	conn := dialServer(t, address)
	expectReceipts := func(count clientproto.CorrelationID, clockOffset time.Duration) {
		for id := range count {
			request := clientproto.Request{Kind: clientproto.KindAppend, ID: id, Timeout: 10 * time.Second, SendTime: clock.Now().Add(clockOffset), Append: servicetest.NewAppend(t, "a", []byte("x"))}
			if err := conn.Queue(request.Kind, request.Encode(nil)); err != nil {
				t.Fatal(err)
			}
		}
		conn.Flush()
		for id := range count {
			conn.expectReply(id, nil)
		}
	}
	expectReceipts(1, time.Hour)
	expectReceipts(1, time.Minute)
	expectReceipts(burstCount, time.Minute)
}
