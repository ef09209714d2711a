package nativeapi

import (
	"errors"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// dialStoringServer returns a connection to a server whose backend ignores chains, and so acknowledges whatever reaches it.
func dialStoringServer(t *testing.T) testConn {
	backend := servicetest.NewLog().NewBackend()
	backend.Appender = servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{Count: 1}, nil)
	})
	_, address := startServer(t, backend)
	return dialServer(t, address)
}

// hang-3104
func TestSuccessorsOfARefusedAppendAreRefusedUntilItReturns(t *testing.T) {
	for name, modify := range map[string]func(*event.Append){
		"decoding":      func(request *event.Append) { request.RequestID = event.KafkaIDPrefix + "a" },
		"authorization": func(request *event.Append) { request.After = event.KafkaBatchIDPrefix + "1/0/scans/0/" },
	} {
		t.Run(name, func(t *testing.T) {
			conn, valid := dialStoringServer(t), servicetest.NewAppend(t, "a", nil)
			expectResult := func(request event.Append, position chain.Position, expected error) {
				t.Helper()
				conn.sendRequest(clientproto.Request{Kind: clientproto.KindAppend, ID: 1, Append: request, ChainPosition: position})
				conn.expectReply(1, expected)
			}
			invalid := valid
			modify(&invalid)
			expectResult(invalid, chain.Position{ChainID: 1, Sequence: 1}, problem.InvalidRequest)
			expectResult(invalid, chain.Position{ChainID: 2}, problem.InvalidRequest)
			expectResult(valid, chain.Position{ChainID: 1, Sequence: 2}, problem.PredecessorMissing)
			expectResult(valid, chain.Position{ChainID: 2, Sequence: 1}, problem.PredecessorMissing)
			for _, position := range []chain.Position{{}, {ChainID: 1}, {ChainID: 1, Sequence: 1}, {ChainID: 1, Sequence: 2}, {ChainID: 2, Sequence: 1, SettledCount: 1}} {
				expectResult(valid, position, nil)
			}
		})
	}
}

func TestSuccessorsOfAStaleAppendAreRefused(t *testing.T) {
	const appendCount = 20_000
	conn, refusedCount := dialStoringServer(t), 0
	for sequence := range uint64(appendCount) {
		request := clientproto.Request{
			Kind: clientproto.KindAppend, ID: clientproto.CorrelationID(sequence), Timeout: time.Second, SendTime: clock.Now(),
			Append: servicetest.NewAppend(t, "a", nil), ChainPosition: chain.Position{ChainID: 1, Sequence: sequence},
		}
		if sequence == 0 {
			request.SendTime = request.SendTime.Add(10 * time.Second) // All others are late by comparison.
		}
		if err := conn.Queue(request.Kind, request.Encode(nil)); err != nil {
			t.Fatal(err)
		}
	}
	conn.Flush()
	for sequence := range appendCount {
		frame, receiveErr := conn.Receive()
		reply, err := clientproto.DecodeReply(frame)
		if err = errors.Join(receiveErr, err); err != nil || reply.Err() == nil && refusedCount > 0 {
			t.Fatalf("append %d reached the backend after %d refusals, or its reply failed with %v", sequence, refusedCount, err)
		}
		if reply.Err() != nil {
			refusedCount++
		}
	}
	if refusedCount == 0 {
		t.Fatal("no append was refused as stale")
	}
}
