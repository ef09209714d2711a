package loadgen

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// appendConn is a producer's connection. Only its shard's goroutine uses it, and no method blocks.
type appendConn interface {
	// queueAppend does not retain events. After a failure, receiveReply fails too.
	queueAppend(id clientproto.CorrelationID, requestID string, events []event.Event, buffers *connBuffers)
	flush()
	// receiveReply returns syscall.EAGAIN until another reply is complete.
	receiveReply() (appendReply, error)
	getSocket() *polledSocket
}

// connBuffers is temporary memory. The connections of a shard share it, so it stays in the CPU's cache.
type connBuffers struct {
	events           eventBuffer
	payload, request []byte
	replies          []appendReply
	// stepTime is the start of the attempts that are being queued.
	stepTime clock.Instant
	// attemptNumber belongs to the attempt that is being queued.
	attemptNumber uint32
}

type appendReply struct {
	id      clientproto.CorrelationID
	receipt event.Receipt
	// err is a *problem.Error, or nil with a receipt.
	err error
}

// appendProtocol is what producers need to know about a Protocol.
type appendProtocol struct {
	dial func(context.Context, *dialer, service.Member) (appendConn, error)
	// maxInFlight bounds the unanswered attempts of one connection.
	maxInFlight int
	// serverTimeout is the time within which a server answers an attempt.
	serverTimeout time.Duration
}

func newNativeProtocol(timeout time.Duration) appendProtocol {
	dial := func(ctx context.Context, dialer *dialer, server service.Member) (appendConn, error) {
		conn, err := dialer.dialNative(ctx, server.Address)
		if err != nil {
			return nil, err
		}
		dialed := &nativeConn{conn: conn, timeout: timeout}
		return dialed, conn.DetachSocket(dialed.socket.adoptSocket)
	}
	return appendProtocol{dial: dial, maxInFlight: 4096, serverTimeout: timeout}
}

type nativeConn struct {
	conn    *transport.Conn
	socket  polledSocket
	timeout time.Duration
}

func (c *nativeConn) queueAppend(id clientproto.CorrelationID, requestID string, events []event.Event, buffers *connBuffers) {
	buffers.payload = event.AppendPayload(buffers.payload[:0], events)
	encoded := event.Append{RequestID: requestID, EventCount: len(events), Payload: buffers.payload, AttemptNumber: buffers.attemptNumber}
	request := clientproto.Request{Kind: clientproto.KindAppend, ID: id, Timeout: c.timeout, Append: encoded, SendTime: buffers.stepTime}
	buffers.request = request.Encode(buffers.request[:0])
	if c.conn.Queue(request.Kind, buffers.request) != nil {
		c.socket.shutDown()
	}
	if !transport.IsCopied(buffers.request) {
		buffers.request = nil
	}
}

func (c *nativeConn) flush()                   { c.conn.Flush() }
func (c *nativeConn) getSocket() *polledSocket { return &c.socket }

func (c *nativeConn) receiveReply() (appendReply, error) {
	frame, err := c.conn.Receive()
	if err != nil {
		return appendReply{}, err
	}
	reply, err := clientproto.DecodeReply(frame)
	return appendReply{id: reply.ID, receipt: reply.Receipt, err: reply.Err()}, err
}
