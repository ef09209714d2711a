package loadgen

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
)

// appendConn is a producer's connection. One goroutine sends, and another receives.
type appendConn interface {
	// queueAppend does not block or retain events. A failure closes the connection.
	queueAppend(id native.CorrelationID, requestID string, events []event.Event)
	flush()
	// receiveReplies blocks, and appends all replies that have arrived to replies.
	receiveReplies(replies []appendReply) ([]appendReply, error)
	close()
}

type appendReply struct {
	id      native.CorrelationID
	receipt event.Receipt
	// err is a *problem.Error, or nil with a receipt.
	err error
}

// appendProtocol is what producers need to know about a Protocol.
type appendProtocol struct {
	dial func(context.Context, service.Member) (appendConn, error)
	// maxInFlight bounds the unanswered attempts of one connection.
	maxInFlight int
	// serverTimeout is the time within which a server answers an attempt.
	serverTimeout time.Duration
}

func newNativeProtocol(timeout time.Duration) appendProtocol {
	dial := func(ctx context.Context, server service.Member) (appendConn, error) {
		conn, err := dialNative(ctx, server.Address)
		return &nativeConn{conn: conn, timeout: timeout}, err
	}
	return appendProtocol{dial: dial, maxInFlight: 4096, serverTimeout: timeout}
}

type nativeConn struct {
	conn            *transport.Conn
	timeout         time.Duration
	payload, buffer []byte
}

func (c *nativeConn) queueAppend(id native.CorrelationID, requestID string, events []event.Event) {
	c.payload = event.AppendPayload(c.payload[:0], events)
	encoded := event.Append{RequestID: requestID, EventCount: len(events), Payload: c.payload}
	request := native.Request{Kind: native.KindAppend, ID: id, Timeout: c.timeout, Append: encoded}
	c.buffer = request.Encode(c.buffer[:0])
	if c.conn.Queue(request.Kind, c.buffer) != nil {
		c.close()
	}
	if !transport.IsCopied(c.buffer) {
		c.buffer = nil
	}
}

func (c *nativeConn) flush() { c.conn.Flush() }
func (c *nativeConn) close() { c.conn.Close() }

func (c *nativeConn) receiveReplies(replies []appendReply) ([]appendReply, error) {
	for {
		frame, err := c.conn.Receive()
		if err != nil {
			return replies, err
		}
		reply, err := native.DecodeReply(frame)
		if err != nil {
			return replies, err
		}
		replies = append(replies, appendReply{id: reply.ID, receipt: reply.Receipt, err: reply.Err()})
		if !c.conn.HasBufferedFrame() {
			return replies, nil
		}
	}
}
